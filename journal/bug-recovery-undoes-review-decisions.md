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

**Limit.** Decisions that no reachable store has are still lost, also with an old SQLite file. A voter that returns
later does not repeat them.

**Cost.** One read for each running voter, and the internal endpoint `/internal/store-snapshot`.

**Tests.** `test_recovery_on_a_lagging_node_keeps_the_metadata_of_a_running_survivor`, `test_surviving_stores.py`.
