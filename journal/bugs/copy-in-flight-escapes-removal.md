# An upload in flight escaped both the screen and the list of copies

**Found by.** An independent tester (C2).

**How it showed.** A node was paused for 3 s between screening an upload and acknowledging it. A withdrawal was published
meanwhile. The upload's copy of that defect was neither held nor listed.

**Cause.** The retry after the head's change kept its screening result.

**Fix.** The result holds only for the head's `retracted_version`. An unpublished removal needs nothing: the upload
joins that removal's version, whose copies are listed.

**Cost.** One more screening in that case.

**Test.** `test_an_upload_is_screened_again_after_a_removal_is_published`.
