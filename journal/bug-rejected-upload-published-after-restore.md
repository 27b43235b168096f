# A rejected upload was published after a restore

**Found by** reading the code: a backup has no held or rejected uploads.

**How it showed.** An administrator rejected a held upload, and the cluster was restored before the
station's next sync. The station resent the upload, and got a receipt.

**Cause.** The resend was screened again, but the restored cluster lacked what had caused the hold,
such as a later retraction or the station's sum of outliers.

**Fix.** A station marks the resend of an upload that it knew as held, and the cluster holds it again.
The response that names the hold can be lost, so the station stores the cluster's ID before it sends,
and also marks an upload that another cluster has not answered.

**Cost.** One header, which older nodes ignore. An upload that had been approved without the
station's knowledge needs a second approval. One more write at the station for each upload. A healthy
upload that was in flight when the cluster was lost awaits a review, and so do that station's later
ones: the station cannot tell it from a rejected one.

**What remains.** A recovery keeps the cluster's ID, so an unanswered upload whose rejection a recovery
has lost is only screened again. So is that of a station before 0.5.0. Both have expected failures.

**Test.** `test_a_rejected_upload_is_held_again_after_a_restore` in `tests/station/test_restores.py`.
The lost response has
`test_a_rejected_upload_stays_unpublished_after_a_restore_if_its_response_was_lost`.
