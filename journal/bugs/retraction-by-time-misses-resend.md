# A retraction by time missed an upload that was resent without its receipt (K14)

**Found by.** Listed as known; an independent tester reproduced it on processes.

**How it showed.** After a restore, `refbank contribute` sent a defective file again. `contributions retract
--since --until` exited with 0, did not name it, and the defect passed.

**Cause.** Such a resend gets the current time, and nothing distinguishes it from a new upload.

**Fix.** The command reads the gaps in the chain of versions. If the range overlaps the time that a gap has lost, it
names each later upload that may be a resend: all without approvals, and those of a `Station` up to its first new one.

**Alternatives.** Retracting them would remove healthy uploads for good. A station's approval times alone depend on
its clock, and an import has none.

**Cost.** One request for each part type, and after a disaster a listing and a few requests for each station.

**Test.** `test_a_retraction_by_time_names_the_uploads_whose_time_is_unknown` in tests/station/test_copy_waits.py.
