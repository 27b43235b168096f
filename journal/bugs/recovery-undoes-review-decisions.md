# A recovery on a lagging node undid rejections and withdrawals

**Found by** an independent tester of the operator's tools, on real processes. A rejected upload was held again, and
after its approval the rejected rows and a withdrawn row scored 0, although a running survivor had both decisions.

**Cause.** A recovery asked survivors for their catalogs and entry copies, but read everything else from its own
store: held and rejected uploads, their withdrawals, withdrawn approvals, cancelled sequences, screening state, the
list of credentials and the order of the tails. It did not read the first version number of a restore at all.

**Fix.** With etcd, it reads the store of every running voter and starts from the newest. A voter that restarted
without a quorum runs no etcd, so its node reads a copy of its directory. Stores can have diverged, so the rejections,
held uploads' withdrawals, withdrawn approvals, unmatched retractions and credentials of the others are added. A
running voter whose store cannot be read, such as a restarted one of release 0.4.0, is named in the report.

A voter that missed the recovery reads its old etcd directory before it replaces it, and repeats the rejections, held
uploads' withdrawals and unmatched retractions that the cluster lacks. `orphans restore` refuses a rejected upload.

**Gaps in that fix**, found by a second independent tester on real processes, with the same effect:

- The read of a running voter's etcd required a leader, so it failed without a quorum. The fallback to the node's copy
  hid that, except on a survivor of 0.4.0. The read now needs no leader.
- A returning voter skipped the part types that the recovery had lost. It now skips only deleted and replaced ones.
- A returning voter with 30 MB free could not copy its directory, took it for corrupt, and erased it. It now waits for
  the directory's size plus 128 MiB, and logs that.

**Limit.** Decisions that no surviving store has are lost, also with an old SQLite file. Later fixes cover a
late voter's [held uploads](returning-voter-loses-held-uploads.md) and
[corrupt values](returning-voter-erases-readable-store.md). A survivor of 0.4.0 that restarted without a quorum cannot be read, and erases its store unless it is
upgraded before the recovered node starts.

**Cost.** One read for each running voter, one for each stale voter of a recovered cluster, and the internal endpoint `/internal/store-snapshot`.

**Tests.** `test_recovery_on_a_lagging_node_keeps_the_metadata_of_a_survivor`,
`test_a_rejected_orphan_is_not_restored`, `test_surviving_stores.py`, `test_lost_decisions.py`,
`test_a_survivor_without_a_leader_is_read_through_its_etcd_member`.
