# Slow or failing nodes kept the merge lease from a healthy majority

**Found by** an independent tester of the core. In both cases nothing was published for over 15 minutes.

| Trigger | Cause | Fix |
| --- | --- | --- |
| The preferred merger's link had 2 Mbit/s | It renewed the lease while it fetched the uploads | A node fetches the tail's and the head's blobs before it takes the lease. A node that has them takes it at its own turn |
| As above, but the uploads arrived during its merge of a small one (a second tester) | A commit needs them too, so it fetched them under the lease | A node's first attempt at a version fails if such a fetch takes over 60 s, and longer than the merge so far. Later attempts have no timeout, so a group of slow nodes still publishes |
| Two of five nodes had too little disk space for the draft | Each one's backoff elapsed during the other's failing merge, and its rank then won | Each failure moves a node behind all nodes with fewer failures, up to 10 |
| A slow node already had all inputs (that tester, by reading) | It replicated its draft under the lease | Its first attempt fails after 180 s, and twice the merge's time. That applies only while the nodes that have not held the version's lease are a majority |
| Its successor's draft has equal blobs (by reading) | A peer would wait for its running fetch from the slow node | A request that names another source starts a second fetch |
| An `OSError` while fetching the inputs (that tester, by reading) | It got no backoff, and took the node's one merge start of each poll | It counts as a failed merge |

**Rejected:** a deadline for every merge's transfers. With slow links everywhere, it would discard every draft.

**Left:** a fetch that names no source stays with a slow one. It holds no lease, so any node that has the
inputs publishes meanwhile.

**Measured.** With 2 Mbit/s out of the preferred merger of three, six uploads were still unpublished when the
run ended after 330 s. With the replication timeout, they were published after 221 s. One run each.

**Cost.** If all links are that slow, a group of three discards one draft for a version, and one of five
two. A merger checks the tail's blobs every 5 s, and a timeout discards its draft.
One more check of the inputs' presence for each version. If every node fails, a retry waits
2 s more for each node and failure.

**Tests.** `tests/server/test_merge_scheduler.py`.
