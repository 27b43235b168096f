# Thousands of part types

## The problem

Each camera view is a part type, so a large fleet has thousands. With 1,000, release 0.5.0 used 0.67
cores on an idle node, took 4.6 s for a status, reported a false loss of quorum, and published 700
single uploads in 903 s, which broke P5. Profiles showed one cause in many places: each reaction to a
commit, and each of about 15 loops, visited every part type, and several did so once for each part type.

## Reading the catalog's changes from the store

Each commit read the whole catalog twice, and every node then decoded, signed and saved all of it.

| Option | Why not |
| --- | --- |
| etcd's `min_mod_revision` on `catalog/` | etcd still loads every key of the range, and the second member that confirms revisions does so again. It also cannot see a rollback: a lost head returns to an older revision, which a filter omits |
| An etcd watch | SQLite has none, and its events would bypass the check of revisions against a second member |
| Writes conditional on the last write | All nodes would contend for one key, and a node on a slow link could starve |
| **A log of the last 256 writes** | Chosen. It needs trimming, and a rule for writers that do not log |

These were compared by reading, not built. The catalog names its last log entry, so one condition
proves that the store continues this node's history, and replaces the first of the two whole reads.
A node of 0.5.0 logs nothing, but it overwrites a marker that each logged write requires; the next
entry then records a gap. So the log needs no feature level, and is exact in a mixed cluster.

The signature hashed the whole catalog. It now covers a tree of 256 buckets, of which a change rehashes
one. The file is appended to, except for a revocation, so that a damaged last change cannot lose one.

Mappings are copied when they change, not changed in place. That is linear, but a copy of 3,000 entries
is a `memcpy`, and code that iterates across an `await` or on a thread stays correct.

## Placement

The plan must be a pure function of the nodes' common view, since no quorum decides it. An incremental
planner with state would let two nodes disagree for good. So the function stays, without its two
quadratic scans, and a plan of over 64 part types runs on a thread, at most 3% of the time or every 8 s.
That is within the 13 s after which a node stops advertising a surplus shard. A new part type is placed
by itself meanwhile, and the next plan keeps what is loaded. A plan for another set of nodes is never
applied: one that was computed while this node was cut off would load every bank.

## The fixed cost of a version

With the loops fixed, the profile was flat, so I counted operations. For one upload and its version, on
all three nodes together:

| | Turns on a thread | Requests between nodes | etcd requests | Event loops' CPU |
| --- | --- | --- | --- | --- |
| After the loops followed changes | 299 | 34 | 25 | 154 ms |
| With the changes below, and uploads that share requests | 138 | 19 | 17 | 117 ms |

- A small draft's seven blobs travel in one request: 12 fewer requests and about 80 fewer turns.
- Maintenance joins its small steps, and small banks share 2 garbage collections a second: about 55 fewer
  turns and 6 fewer reads.
- A node starts up to 6 small merges at once, where the poll had allowed 2 a second.

Leases and reads of concurrent merges share transactions. Commits do not: a commit is one of 17 requests,
and at 10 a second on a node they seldom overlap, so a shared one would mostly add its wait.

A merge starts when the copy of a tail entry arrives, and an idle bank's lone upload waits for no second
one. A first version still waits for a pause, or an import would be split after its first upload.

## Results

`benchmarks/control/part_types.py`, as the changes landed. All processes shared 4 cores of a busy
machine, so the CPU times say more than the wall times. Each row is one run.

| Code | Part types | Creation, first; last | Versions/s | Nodes' CPU for a version | Idle node |
| --- | --- | --- | --- | --- | --- |
| 0.5.0 | 300 | 53; 382 ms | 2.2 | 819 ms | 0.236 cores |
| Catalog and heartbeats as deltas | 60 | 58; 63 ms | 3.6 | 331 ms | 0.053 |
| Loops on changes | 400 | 84; 85 ms | 5.7 | 190 ms | 0.049 |
| Lower fixed cost | 300 | 37; 39 ms | 10.4 | 183 ms | 0.070 |
| The same, at a load average of up to 260 | 3,000 | 41; 118 ms | 7.7 | 188 ms | 0.071 |

A second run under load created the first part types in 61 ms and the last of 3,000 in 88 ms. A version's
CPU time is the same at 300 and 3,000. **The targets of 150 s for 3,000 versions and 50 ms for a
creation are not shown.** The one run of 3,000 on nodes of 4 cores each exceeded its time limit, and its
output was lost. It ran beside the alternating runs of [the manual](runs-before-0.6.md#many-part-types), of
which the third of the new code was cut off too. A node's event loop needs about 39 ms for each version,
so 3,000 take at least 117 s on this processor, whatever the cores. The next gain is the repair after each
version, which every node of the group runs: 2 reads and 12 turns on a thread.

A plan of 3,000 part types takes 0.2 s. On a thread, it made every other thread wait 6 to 8 ms for each turn
with the interpreter lock. With a pause after every 16 part types, the median wait is 0.1 ms.

## What still grows with the count

- etcd's verification reads every key each 30 s. It is a safety check, so its interval stays.
- A backup follower rewrites its index in each pass, and pauses 10 ms for each part type. Decisions do not
  wait for a pass. Its start no longer asks for each part type.
- A new scoring node receives the whole catalog, about 1 kB for each part type, in one response.
- Every bank has two loaded replicas, also an unused one. Loading on demand would put a disk read and a
  placement decision into a live part's 100 ms.

The limit is 5,000 part types, which leaves room above the 3,100 of the largest planned fleet.

## Wrong guesses

- I expected etcd or the merge workers to limit the burst. The nodes' event loops did.
- I took checks of a microsecond for each archive to be free. At 3,000 part types, six of them were half of
  an idle node's profile, so they now have a bounded rate or follow an event.
- The first version sent the whole catalog after a deletion, as before. That is megabytes within a
  heartbeat's timeout of 2.5 s, which a plant's link may not carry.
- A new credential read all earlier ones only to compare the case of its subject. One key for each
  subject existed already, but not for restored or recovered credentials, so the first creation fills it.

## A run on quieter cores

With 4 cores for each node and 256 real rows, 3,000 part types were all published after 165 s, of which
the uploads took 131. Creation took 50 ms, the status 0.11 s, and an idle node 0.06 cores. The uploads,
16 at a time, now set most of that time.
