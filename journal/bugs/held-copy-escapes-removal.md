# An upload that was held for another reason brought a removed defect back

**Found by.** An independent tester (C1).

**How it showed.** An upload was held for new lighting. A defect of which it had a copy was then withdrawn. The approval
published the copy, and no reason, list or problem named it.

**Cause.** An approval skipped the screen for copies, and only contributions up to a removal's version are listed.

**Fix.** An approval screens for copies. If it finds any that the hold did not cover, it adds them to the reason and
is refused once. Its audit entry is now in the acknowledgement's transaction, so a refused one has none.

**Rejected.** Listing those rows with the acknowledgement: stations could get the version before the list.

**Cost.** A second approval in that case.

**Test.** `test_an_approval_asks_again_if_the_held_upload_has_a_copy_of_a_later_removal`.
