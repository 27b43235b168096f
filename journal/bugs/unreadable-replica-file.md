# A replica's unreadable file was never downloaded again

**Found.** An independent tester of the dependencies: after one flipped bit on btrfs, a station had
no replica through two restarts.

**Cause.** Loading a shard read the file directly, and took EIO for a failure of the whole disk.
Assembling a segment from local rows, and resuming a download, would have read it again.

**Fix.** Loading has the blob store check the file, which then counts as absent until a verified
copy replaces it. Assembling skips such files, and an unreadable partial download starts again.

**Cost.** None.

**Test.** `test_unreadable_blob_is_downloaded_again_at_a_start` in
tests/station/test_replica_files.py.
