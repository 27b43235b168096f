# A retraction by time missed the uploads of a node with a wrong clock

**Found by.** An independent tester (T2).

**How it showed.** With one of three clocks two hours behind, `retract --since` left 2 to 4 of 8 uploads, and exited 0.

**Cause.** The receiving node's clock dated each upload, and nothing compared the clocks.

**Fix.** Heartbeat replies carry the time. A node dates uploads, holds and removals by the median of the storage nodes'
clocks, and reports `clock_offset` unless a majority agrees with it. The samples follow the monotonic clock, so a step
of the own clock is corrected at once, also while a peer is down.

**What remains.** If most clocks are wrong together, or the only node's is, no node can tell.

**Cost.** About 30 bytes in each heartbeat reply.

**Tests.** tests/server/test_cluster_clock.py.
