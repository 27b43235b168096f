# A resumed witness made the cluster delete the blobs of its own head

**Found by** an independent tester of the membership fixes. A and B publish while C is down. B is
paused, A returns to an unmarked snapshot, and A and C publish. Then B resumes. In two of three further
runs, every merge failed on a missing blob, and the status listed only `orphaned_data`.

**Causes and fixes.**

| Cause | Fix |
| --- | --- |
| B's catalog had the higher revision, so A and C adopted it and indexed B's chain. Garbage collection then deleted the version that etcd still named as the head, on every node | Nothing is collected while the history index is not the chain of the store's head |
| Only a catalog write reported `metadata_outdated`, and the merges failed before theirs. Voters also kept confirming a catalog that lacked the store's versions | The periodic confirmation compares the positions, reports the problem and confirms nothing |
| Unlike a restarted node, B still counted as admitted, so its etcd member [was not replaced](late-witness-blocks-etcd.md). With an equal term, Raft took the two logs for one, and members served different databases for up to 30 s. With a higher one, B won an election and could commit nothing | A names the voters that resumed with it. If they are a majority of B's own list, B stops its etcd, and A replaces it |
| A made one attempt to remove both members. If B's higher term had caused an election, or B's first heartbeat had crashed A's etcd, C was left without a quorum | A starts etcd again, retries, and runs until another member answers after the removal, for at most 30 s |
| Both histories ended at the same revision, so B kept its catalog, reported nothing, and its numbers were reused | At an equal position, the store's records replace a node's |

**Failed attempt:** A replaced B's member without B's consent. That alone selects the case in which the
first cause strikes, loses the race against B's election, and would let a fork remove a healthy voter.

The outcome is now the documented one: orphans, or `metadata_outdated` and a recovery. Publishing does
not resume by itself then, because either history may lack a retraction.

**Cost.** One optional field in the exchange of progress, which older nodes ignore.

**Tests.** `tests/server/test_diverged_histories.py` and
`test_paused_member_whose_log_an_old_majority_has_overwritten_is_replaced`.
