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

**Recoveries** keep the cluster's ID. The list of reviews, which a station reads from a quorum before
each upload, now names the recovery's epoch, and the station stores it with the ID. It names none while
a rollback refuses all uploads, since no upload can be held then. The cost is the same as after a
restore. An attempt through a node of 0.4.0 records no epoch.
Test: `test_an_unanswered_rejected_upload_is_refused_after_a_recovery`.

**What remains.** An unmarked resend, as from a station before 0.5.0, is only screened again (expected
failure `test_an_unmarked_resend_of_a_rejected_upload_is_refused_after_a_restore`). No node can fix that
case. Take two runs with one backup. In the first, the lost cluster holds and rejects the upload. In the
second, the upload is healthy and never reaches that cluster. The restored cluster has the same state and
gets the same request in both, so it can hold the first only by holding every first upload after a restore.

Two signals were considered, and not built:

- A station of 0.3.0 or 0.4.0 that knows of the hold asks for the contribution before it resends. Nodes
  could store each unknown ID that is asked for. A read would then write, without a bound, and a cluster
  that was ever restored would hold the healthy uploads of any program that looks before it sends.
- An approval time before the restore. Every summary from the outage has one too.

**Test.** `test_a_rejected_upload_is_held_again_after_a_restore` in `tests/station/test_restores.py`.
The lost response has
`test_a_rejected_upload_stays_unpublished_after_a_restore_if_its_response_was_lost`.
