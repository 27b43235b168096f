# Returning nodes

Figures: AMD EPYC Zen 5 virtual machine, 4 cores shared with other jobs (load 25 to 50 on 32
cores), etcd 3.4.23, the reduced nodes of `tests/metadata/conftest.py` on loopback, no blobs.

## Problem

Raft assumes that a disk never forgets. With the staleness check replaced by a no-op, the scenario
of `test_restored_member_and_lagging_peer_lose_no_committed_write` keeps **0 of 20** committed
writes. With the check it keeps 20. At the same time, exactly 3 of 5 nodes must resume unaided, so
"always rejoin through the others" is not an option.

## Detecting an old disk

| Option | Verdict |
| --- | --- |
| A counter that peers record | Not enough. A restored node that runs without the peer that holds the evidence counts past it. |
| Record etcd's `raftIndex` | Rejected by reasoning, not tried: a leader can commit before its own fsync, so a power loss could make a healthy node look stale, and 3 of 5 would deadlock. |
| Counter plus a random ID for each boot | Chosen. Histories that fork differ for good; a property test checks it. |

- The boot is recorded by a majority before etcd starts, so a copy of a stopped node is always
  provably old. A copy of a running node is provably old after 0.5 s.
- Peers forward each other's records, so that a rejoined node regains the evidence that it held.
- When all nodes start together, a stale node and two lagging ones may be a majority some hundred
  milliseconds before the peer with the evidence listens. A bare majority therefore waits 4 s for
  silent peers. That is nearly all of the cost in the last row below.
- Stale nodes count as recorders of a boot. Excluding them looked safer, but a single node that
  restarts while its second member is joining would deadlock, and etcd needs its own majority anyway.

| From start to admission, 5 voters | Three runs |
| --- | --- |
| One node restarts | 1.08, 0.31, 1.38 s |
| One node with an empty disk | 0.67, 0.78, 0.78 s |
| All 5 after SIGKILL | 1.53, 1.08, 1.13 s |
| Exactly 3 of 5 after SIGKILL | 4.72, 4.99, 5.54 s |

## Order of a rejoin

The starting design was remove, add learner, catch up, repair blobs, promote. etcd 3.4 admits one
learner at a time, so hours of blob repair would block every other rejoin, with etcd's
configuration shrunk meanwhile. Blobs are now repaired first, through the other members, and the
three etcd steps take under a second. The node still votes only after the repair. The old etcd
directory is deleted only after its member is removed: until then it may be the best copy left.

## Silent corruption

etcd's database file has no checksums, and a damaged length field in its log looks like an
interrupted write.

| Option | Verdict |
| --- | --- |
| `--experimental-initial-corrupt-check` | Not tried. It passes when peers are down or compacted differently, and stops the healthy member when the peer is the corrupt one. |
| Rebuild the database from the log at each start | Needs the whole log forever. |
| A checksum in each value | Kept, as it covers flips while running. It cannot see a missing key or a wrong revision. |
| Compare a digest of all keys with a majority, before serving | Chosen. etcd must run for this, so it listens on a private port and the node opens a TCP proxy afterwards. Restarting etcd on the public port instead would cost a second election. |
| Checksum the fsynced prefix of the log in the progress file | Chosen. It needs only the 8-byte frame headers, and also detects a deleted or restored `etcd/` beside a current progress file. |

A throwaway fuzzer flipped 1 or 5 bits in nonzero bytes of a stopped member, 70 times, and read
through that node until it was admitted. No read was wrong.

| File | Member replaced | Admitted unchanged, with a matching digest | Slowest return |
| --- | --- | --- | --- |
| Database | 46 | 10 | 7.4 s |
| Log | 14 | 0 | 6.5 s |

## Mistakes

- **A shared failure would have made every node stale.** The first supervisor gave up a member
  whose verification had failed for 30 s while "the others" answered. With one corrupt member among
  three running ones, no digest has a majority, all three fail, and each is part of the quorum that
  the others see. Now a suspicion stops etcd and tries to remove the member; only a committed
  removal makes the disk stale. An inconclusive comparison is no failure at all.
- **A pause counted as a failure.** The 30 s were elapsed time, so SIGSTOP triggered a replacement.
  It now also takes four failed checks in a row. A test found it when its event loop stalled.
- **Corrupt logs could accumulate.** A running etcd never rereads its log, so flips on three nodes
  over a year would have surfaced together at a power loss. The log is now scrubbed every 30 s.
- **Two simultaneous rejoins.** A learner exits unless its `--initial-cluster` equals the current
  list, which the other node was changing. It recovered after three exits and a second blob repair.
  The list is now read just before the start.
- **A learner with the wrong ID** (found by the fault campaign on separate machines). A new etcd
  takes its ID from whichever peer answers, and that peer had not yet applied the removal. The
  supervisor matched members by URL and gave learners no deadline, so the node stayed out. It now
  compares the ID in the log's header, and a learner's deadline starts at 30 s and doubles.
- **Membership calls skipped the node's own member,** so a cluster of one could not finish a removal.

## Idle cost

For each of 5 voters: 0.018 cores for the exchange and verification (one run), and for etcd:

| Heartbeat, `GOMAXPROCS` | Cores, three runs | Median write |
| --- | --- | --- |
| 100 ms, 2 (chosen) | 0.018, 0.019, 0.020 | 5.1 to 6.5 ms |
| 200 ms, 2 | 0.016, 0.016, 0.016 | 6.0 to 6.4 ms |
| 100 ms, 1 | 0.015, 0.016, 0.019 | 6.3 to 12.6 ms |
| 200 ms, 1 | 0.014, 0.014, 0.016 | 7.9 to 10.1 ms |

I expected heartbeats to dominate. Halving them saves 0.003 cores, which does not pay for half the
tolerance to lost heartbeats. An earlier run of the first row, just after restarts, showed 0.035.
