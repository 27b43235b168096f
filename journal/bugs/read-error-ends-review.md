# A transient read error ended a review, and deleted the held upload

**Found by** an independent tester, by reading. Reproduced on three nodes whose copies were marked as
unreadable: the approval answered that no node has the vectors, and the upload was no longer held.

**Cause.** A file that fails with EIO counts as absent, so that the repair fetches it. An approval took
that answer from every node as proof of a loss, ended the review and deleted the files. A station sends
such an upload again, but another program may not have kept it.

**Fix.** An approval asks only for blobs that have no file. Otherwise it fails with `UnavailableError`, and
the upload stays held. The other callers of that request delete nothing, and still count unreadable files.

**Cost.** One optional parameter of an internal request. If every copy stays unreadable, the operator must
delete those files before the station sends the upload again.

**Test.** `test_unreadable_copies_keep_the_upload_held` in `tests/server/test_reviews.py`.
