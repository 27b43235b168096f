# Slow or failing nodes kept the merge lease from a healthy majority

**Found by** an independent tester of the core. In both cases nothing was published for over 15 minutes.

| Trigger | Cause | Fix |
| --- | --- | --- |
| The preferred merger's link had 2 Mbit/s | It renewed the lease while it fetched the uploads | A node fetches the tail's and the head's blobs before it takes the lease. A node that has them takes it at its own turn |
| As above, but the uploads arrived during its merge of a small one (a second tester) | A commit needs them too, so it fetched them under the lease | A node's first attempt at a version fails if such a fetch takes over 60 s, and longer than the merge so far. Later attempts have no timeout, so a group of slow nodes still publishes |
| Two of five nodes had too little disk space for the draft | Each one's backoff elapsed during the other's failing merge, and its rank then won | Each failure moves a node behind all nodes with fewer failures, up to 10 |

**Rejected:** a deadline for a merge's transfers. With slow links everywhere, it would discard every draft.

**Left:** a slow node that already has all inputs still replicates its draft over its link.
`test_node_gives_up_the_lease_if_it_cannot_replicate_its_draft_in_time` is expected to fail.

**Cost.** A merger checks the tail's blobs every 5 s, and a timeout discards its draft.
One more check of the inputs' presence for each version. If every node fails, a retry waits
2 s more for each node and failure.

**Tests.** `tests/server/test_merge_scheduler.py`.
