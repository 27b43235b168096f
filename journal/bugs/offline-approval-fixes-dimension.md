# One channel-first approval made a state directory unusable

**Found by.** An independent tester of the clients.

**How it showed.** A new station without a cluster accepted the shape (C, H, W), refused correct
parts, and did not open once a node answered.

**Cause.** The first array's last axis became the dimension for good.

**Fix.** A dimension is only inferred until a node names it. Until then any dimension is accepted,
and no summary is made while they differ. Batches of another dimension are then quarantined.
Similarly, `extractor_id=50` or a clock that returns NaN stored properties that could not be
decoded: they are now refused, and the migration repairs stored ones.

**Cost.** A new, offline station no longer refuses a second array of another dimension, since it
cannot know which is right.

**Tests.** `test_offline_approval_of_another_dimension_is_quarantined` and
`test_a_value_that_cannot_be_decoded_is_not_stored` in tests/station/test_approvals.py.
