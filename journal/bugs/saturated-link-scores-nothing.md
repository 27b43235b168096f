# A node behind a saturated link scored almost nothing (K49)

**Found by** a run at full size; listed as known.

**How it showed.** At ten times its link's rate, a node scored 1 to 2% of what the link carries.

**Cause.** All bodies shared the link until each timed out, and clients sent them again through gateways. The node
could refuse a part only after its body.

**Fix.** [Credits, announcements and grants](../part-admission.md). Refused and dropped parts count as demand.

**Cost.** Version 3 of the frame protocol; both releases still work with each other. A part without a credit takes one
more round trip. On a saturated link, a body without a grant can be refused early, and its connection reset.

**Test.** `test_overloaded_link_stays_full_and_recovers`, and `tests/server/test_announcements.py`.
