# Uploads of all-zero rows were held after each approval

**Found by** reading the code. The manual says that similar uploads pass after an approval.

**Cause.** The reference drops duplicate rows, so any number of approved zero rows counted as one, and
never lowered the norm below which a row is blank.

**Fix.** No row is blank for an approved station if over 1% of its recent accepted rows are. It costs nothing.

**Test.** `test_blank_uploads_pass_after_the_approval_of_one` in `tests/server/test_screening.py`.
