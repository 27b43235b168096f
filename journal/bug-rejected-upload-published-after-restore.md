# A rejected upload was published after a restore

**Found by** reading the code: a backup has no held or rejected uploads.

**How it showed.** An administrator rejected a held upload, and the cluster was restored before the
station's next sync. The station resent the upload, and got a receipt.

**Cause.** The resend was screened again, but the restored cluster lacked what had caused the hold,
such as a later retraction or the station's sum of outliers.

**Fix.** A station marks the resend of an upload that it knew as held, and the cluster holds it again.

**Cost.** One header, which older nodes ignore. An upload that had been approved without the
station's knowledge needs a second approval. A station that never learned of the hold cannot mark it.

**Test.** `test_a_rejected_upload_is_held_again_after_a_restore` in `tests/station/test_restores.py`.
The open case has the expected failure
`test_a_rejected_upload_stays_unpublished_after_a_restore_if_its_response_was_lost`.
