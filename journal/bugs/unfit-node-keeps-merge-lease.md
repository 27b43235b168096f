# Slow or failing nodes kept the merge lease from a healthy majority

**Found by** an independent tester of the core. In both cases nothing was published for over 15 minutes.

| Trigger | Cause | Fix |
| --- | --- | --- |
| The preferred merger's link had 2 Mbit/s | It renewed the lease while it fetched the uploads | A node fetches the tail's and the head's blobs before it takes the lease. A node that has them takes it at its own turn |
| As above, but the uploads arrived during its merge of a small one (a second tester) | A commit needs them too, so it fetched them under the lease | A node's attempt at a version fails if such a fetch takes over 60 s, and longer than the merge so far. Its later attempts have no timeout, so a group of slow nodes still publishes |
| As above, after that node had failed for another reason (a tester, by reading; reproduced in one process) | Any failure disabled the timeout | Only an earlier timeout of that fetch disables it |
| Two of five nodes had too little disk space for the draft | Each one's backoff elapsed during the other's failing merge, and its rank then won | Each failure moves a node behind all nodes with fewer failures, up to 10 |
| A slow node already had all inputs (that tester, by reading) | It replicated its draft under the lease | It gives up after 180 s, and twice the merge's time, once for a version |
| As above, after a healthy merger was restarted (a tester of merging) | The first fix took every earlier lease holder for a slow one, and then set no timeout. It also counted stopped nodes as alternatives | A node records its timeout in the metadata store. A draft is given up only while the other writable nodes without such a record are a majority |
| As above, with a base of over 256 MiB (the same tester) | A peer's one download worker for the part type was still reading from the slow node, so the successor could not replicate either | Each source has its own workers |
| Its successor's draft has equal blobs (by reading) | A peer would wait for its running fetch from the slow node | A request that names another source starts a second fetch |
| An `OSError` while fetching the inputs (that tester, by reading) | It got no backoff, and took the node's one merge start of each poll | It counts as a failed merge |

**Rejected:** a deadline for every merge's transfers. With slow links everywhere, it would discard every draft.

**Left:** a fetch that names no source stays with a slow one. It holds no lease, so any node that has the
inputs publishes meanwhile.

**Open: a slow link and a long merge.** A merge of M seconds, its replication timeout and its repetition
take 4 M, which exceeds 15 minutes from M = 225. The timeout of a fetch adds up to M likewise. A cap of
840 - 2 M on the timeout was worked through and rejected. If all links need 300 s for a draft with M = 300,
the version is published after 600 s today, and would be after 1,140 s with the cap. A fixed time cannot tell
these cases apart; that needs the transfers' rates, or a second merge beside the first.

**Open: a scoring-only node's slow source.** In the storage site, such a node chooses a source by the blob's
digest and stays with it, and its other bases of over 256 MiB wait for that download. A draft's staging then
waits, if every replica of a shard is affected. This is reproduced for the downloader alone. One queue for
each source would leave the slow download itself, and a share of the later ones. A minimum rate would restart
every download behind a shared slow link. Neither was built.

**Measured.** With 2 Mbit/s out of the preferred merger of three, six uploads were still unpublished when the
run ended after 330 s. With the replication timeout, they were published after 221 s. One run each.
With 3 Mbit/s, the restart and the large base were still unpublished after 928 s and 540 s with the first fix,
and published after 236 s and 312 s with the second. One run each. The large base blocks only if another
upload arrives meanwhile, since the slow node otherwise has its successor's base already.

**Cost.** If all links are that slow, a group of three discards one draft for a version, and one of five
two. A merger checks the tail's blobs every 5 s, and a timeout discards its draft.
A node keeps idle download workers for each source of large blobs, for 10 minutes.
One more check of the inputs' presence for each version. If every node fails, a retry waits
2 s more for each node and failure.

**Tests.** `tests/server/test_merge_scheduler.py` and `test_downloader.py`. Each has an expected failure for one
of the open cases.
