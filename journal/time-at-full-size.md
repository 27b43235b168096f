# Where the time goes at full size

## The question

Does the design hold the target fleet: 7,200 stations, 14,400 parts/s of `clustered` features, 100 banks
of 2M rows and 3,000 small ones, with merges, TLS and etcd? Where does the time go, and what breaks first
beyond that?

One machine cannot answer it. 20 of its 32 cores served 1,500 parts/s, a tenth of the rate, and the banks
need 500 GB of memory for two copies. The largest earlier runs had either today's traffic, or 200 nodes
with almost none. The placement of 3,100 part types, 7,200 stations' routes, and 35 replicas of one bank
have never run together.

## The smallest cluster that answers it

The virtual machines have 4 GiB for each core, and a disk of 24 GB. **Their traffic goes through software
tunnels on their own cores, and their processors differ:** the first three were Zen 4 and the large runs
had Zen 5, whose hosts stole from nothing to half of a machine's time. Every figure is from one run.

I first planned 48 scoring machines of 8 cores, 48 load machines, and storage machines of 2 cores. A run
on three machines refuted that for 3 core-hours. A tunnel carries 270 MB/s to one machine, and at 300 parts/s
it dropped packets until half of the parts timed out. 8 GB of memory never finished a merge of 2M rows.

| Role | Arithmetic | Machines |
| --- | --- | --- |
| Scoring | At most 150 parts/s for each tunnel. 14,400 x 12 ms with the tunnel is 173 busy cores, and a machine holds 100 ms below half of its cores | 96 of 4 cores |
| Storage | 100 banks x 4.7 GB x 3 copies = 1.4 TB, so a group of three holds 4 banks | 72 of 4 cores, and 6 of 8 for the busiest banks and the five voters |
| Load | At most 100 parts/s for each tunnel | 72 of 2 cores, and the 72 smaller storage machines |

A bank of 10M rows needs 23 GB on one disk, so it is left out. One bank of real features has 496,000 rows,
rounded to float16 for the transfer, and 24 parts/s.

## The first run

`benchmarks/scenarios/target-fleet.toml` with the product of ecfd8deb, reported by `benchmarks.fleet.report`. Busy
part types had their replicas configured, 293 in all. **It had only 556 of the 3,000 small part types, 129
of them with rows and none with traffic:** creating them ran at 4 a second, and I stopped it. Six of the
144 load machines had not finished checking their answers at the end, so latencies cover 96% of the parts.
None of 11,379 patches differed from a float64 scan, and each part's repeated answers were identical.

The limits take the tunnel as the hardware. Shares are of the machines' core time, up to the 90% mark.

| Phase | Result | Limit, and how it is counted | Half; 90%; last | Computing; sending; disk; waiting | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| Start of 174 nodes | 12 s | About 3 s: imports and cached kernels | 5; 6; 12 s, by machine | Not sampled | Not examined |
| Upload of 100 x 2M rows; the second 50 start at 60 s | 366 s | 31 s: a storage node receives 8.2 GB | 126; 189; 366 s, by bank | Storage machines, for this and the next two: 36%; 16%; under 1%; 42% idle, for other steps of the same bank, and 7% stolen | Its group merged it twice at once, and filled a disk |
| Merge | A median of 75 s for a bank | 6 s: 23 core-seconds of indexing on 4 cores | 222; 322; 385 s | Merge workers waited 1.1 s for a core for each 0.8 s that they ran | 91 banks restarted a step at a higher priority, and 21 had duplicate merges |
| Distribution and loading | All published after 389 s; medians of 32 s to the group and 59 s to the replicas | 80 s for the whole fill: a storage node sends 21 GB | 284; 339; 389 s | Scoring machines: 9%; 7%; under 1%; 79% idle, for the storage nodes' blobs | Waiting for the merge |
| Scoring, 14,400 parts/s, with 1.3 versions a second | **p50 28 ms, p99 142 ms** (target 100); 1 of 1.1M refused | 10 ms: 3 to send 819 kB, a round trip of 2, and 5.4 of search | A typical part; the slowest 1% have a mean of 497 ms | Scoring machines: 28%; 20%; under 1%; 46% idle, and 5% stolen | A host stole over 15% of the sender's or the node's second: 19% of the parts, and 72% of the late ones. The others have a p99 of 95 ms |
| The highest rate | 22,500 parts/s served of 28,800 | 31,700: 96 tunnels | | 77% busy, 7% stolen | Nodes' rates range from a third to 1.7 times the mean |
| 7,200 uploads of 1,000 rows at once | All published after 170 s | 64 s: three nodes sent 74 GB to 44 replicas, at their tunnels' limit | Acknowledged 8; 17; 54 s. Published 30; 50; 170 s | The busiest groups: 53% idle | The busiest bank has 1,390 uploads: 106 s to a replicated draft, merged twice at once, and 64 s to its replicas |

| Where a part's time went, ms | Load process | Client's probes and earlier attempts | Network, with TLS | Node's queue and search |
| --- | --- | --- | --- | --- |
| Typical | 1.2 | 1.5 | 15.7 | 9.4 |
| Slowest 1% | 75 | 102 | 292 | 28 |

A scoring machine spends 12.8 ms on a part: 5.5 in the search, 1.3 to decrypt and answer, 0.7 in the rest of the
node, and 5.3 in the tunnel and the kernel. So the steady state is the tunnel's and the hosts', not refbank's.

| Beyond it, in the same run | p99, ms | Refused |
| --- | --- | --- |
| A scoring node and a voter are killed, and a scoring node is paused for 15 s | 178; 223 in the worst 10 s | 188, all from one load machine |
| All 7,200 stations restart, and resume after 5 s | 180 | 0 |
| The storm of uploads | 187 | 247, from two load machines that were also storage machines |
| 21,600 parts/s | Refusals; p50 78 | 6% |
| 28,800 parts/s | Refusals; p50 320 | 22%; 10 s after its end, the p99 was 230 again |
| An idle bank with 2 replicas gets 1,440 parts/s for 70 s | Timeouts | **92%, and it never got a third replica** |
| The real bank, in the steady state | 125; p50 46 | 0 |

## What broke, and what changed

**A bank that suddenly became busy got no replica.** Demand was the search time of the served parts. The two
nodes' links were saturated, so they searched 110 parts/s, which is too little for a third replica. Refusals
could not be counted instead: a part's header follows its body, and most bodies never arrived. What did
show it was the number of parts in transit to a node, 172 and 184 against at most 4.1 on the 94 others.
A node with 200 now counts as fully busy. I rejected a threshold on the time in transit, because a slow
link to a plant would then add replicas without end; the sum of those times does not grow with the replicas.
A cluster now also adds one replica for each 8 nodes at once, instead of 4 in all, gathers the loads of 96 nodes
every 5 s instead of 13, and waits 10 s for each instead of 2.

**Creating part types collapsed to 4 a second.** Each creation was conditional on all others, so of 144
callers one succeeded in each round, and each failure was announced to all 174 nodes. A small bank's creation
now depends only on similar names. A backoff would have been simpler, but a caller that has just succeeded
has none, and would starve the others until their timeout.

**The status reported no quorum** while 12,000 pending uploads took over 4 s to read. It now asks the quorum first.

**A merge worker ended with a RecursionError** in NumPy's lazy import of `numpy.ma`, which two threads had reached
together. 65 attempts did not reproduce it. The module is now imported before any thread starts.

The duplicate merges, the restarts at a higher priority and seven workers that ran out of memory led to
changes in the merge's scheduling.

## Two narrower questions

Do 174 nodes now create 3,000 small part types in a few minutes? That depends on the number of nodes, not on
the banks, but 174 nodes with their workers do not fit on one machine. 24 machines of 4 cores held them.

Creation ran at 20 to 27 a second, and **planning took about 70% of all CPU time**, since every node plans
every bank. A plan visited each node for each bank several times. It now starts from each bank's holders,
and keeps the rankings. 2,500 random plans are identical to the earlier ones. CPU seconds for 3,100 banks on
96 nodes, in three alternations on one core:

| | Before | After |
| --- | --- | --- |
| The first plan | 0.95, 0.93, 0.91 | 0.26, 0.32, 0.25 |
| Later ones | 0.38 to 0.51 | 0.07 to 0.14 |

Does one part type's merge scale over a network? **Not in this run** of `benchmarks.merging.burst --capacity 500000
--upload-counts 600 1` at 91c760c5, on machines of 4 Zen 4 cores. The hosts stole 2% of the single machine
and 6 to 34% of the five, so it shows no gain, and not the size of a loss.

| Nodes | Acknowledged, s | Repair | Indexes | Copies and loading | Published | Cores that the workers used |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 20 | 70 | 14 | 2 | 111 | 2.3 |
| 5 | 53 | 78 | 25 | 11 | 166 | 1.3 on the merger, and 0.4 to 1.0 on each other node |

## The second run

The first run lacked most of the small part types, so the full size is still unmeasured. Does it hold with
all 3,000 and their traffic? And do the changes to the demand and to the merges work among 100 large banks?
It needs the same machines, for half as long a load.

It ran a1448c5d with a new seed. The small part types had 2,000 rows and one station each, at 150 parts/s in all,
and were filled beside the large ones. Latencies again cover 138 of the 144 load machines. None of 12,100
patches differed from a float64 scan. Two large banks stayed 48,000 rows short of 2M, because their group's
disks filled.

| Phase | Result | Limit | Half; 90%; last | Computing; sending; disk; waiting | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| Start of 174 nodes | 13 s | About 3 s | 4; 5; 13 s, by machine | Not sampled | Not examined |
| Creating 3,000 part types | About 100 a second, instead of 4 | Not counted | 26; 41; 60 s, from 10 s on | Within the next rows | Not examined |
| Their first versions | 403 s, with 2 s for a typical merge | 5 s: 0.35 core-seconds each, on 336 cores, and 2 s | 132; 299; 403 s | Within the next rows | Their uploads were acknowledged late, at 88; 295; 399 s, beside 200 GB of others |
| Upload of 100 x 2M rows | 504 s | 31 s | 224; 427; 504 s, by bank | Storage machines, for this and the next two: 28%; 14%; under 1%; 52% idle, and 5% stolen | Banks were published in pieces, 202 versions instead of 105, and uploads probably waited for their locks |
| Merge | A median of 71 s for a bank | 6 s | 300; 434; 501 s | Merge workers waited as long for a core as they ran | Waiting for uploads. 24 banks still had duplicate merges |
| Distribution and loading | Published after **503 s**; medians of 39 s to the group and 68 s to the replicas | 80 s for the whole fill | 332; 449; 503 s | Scoring machines: 9%; 7%; under 1%; 80% idle | The busiest bank waited 179 s for its 35 replicas, which share three sources |
| Scoring, 14,400 parts/s, with 1.4 versions a second | **p50 33 ms, p99 142 ms** (target 100); none of 828,000 refused | 10 ms | A typical part; the slowest 1% have a mean of 209 ms | Scoring machines: 32%; 21%; under 1%; 40% idle, and 7% stolen | A host stole over 15% of the sender's or the node's second: 20% of the parts, and 65% of the late ones. The others have a p99 of 106 ms |

| Where a part's time went, ms | Load process | Client's probes and earlier attempts | Network, with TLS | Node's queue and search |
| --- | --- | --- | --- | --- |
| Typical | 1.3 | 1.7 | 19.0 | 10.8 |
| Slowest 1% | 17 | 58 | 99 | 35 |

| Beyond it, in the same run | Result |
| --- | --- |
| The small banks' parts, from 101 load machines | p50 32 ms, p99 138. They need almost no search, so this is the floor |
| The real bank | p50 65 ms, p99 196; none refused. Why it was slower than in the first run was not established |
| Within 6 s, a scoring node and a voter are killed and a scoring node is paused | p99 133 ms; none refused |
| An idle bank with 2 replicas gets 1,440 parts/s | Downloads began after 25 s. It had 3 replicas after 64 s, 11 after 95 s, and 28 in the end. **90% were refused for a minute**, and 5% from 90 to 100 s. One other bank lost 493 parts |
| 7,200 uploads of 1,000 rows at once | 5,614 were acknowledged, by bank after 7; 14; 65 s, and published after 30; 56 s, with one bank unfinished at the end. **The busiest group's disks were full, so it refused its uploads.** Scoring had a p99 of 194 ms and no refusal. One merge ran out of memory |
| The status of 174 nodes and 3,102 part types | 0.6 s under the load, and at most 6 s; never a false loss of quorum |

The voters' verification of etcd failed 15 times during the two bursts of uploads, and found no stale member.
I infer that the peers' scans exceeded the fixed 5 s. That timeout now grows with the member's own scan; this was
not run at full size.

## What stands in the way

- **The p99.** Banks of 2,000 rows have the same p99 as those of 2M, and the network is 19 of a typical
  part's 33 ms. The tunnel also takes 40% of a scoring machine's busy time. These machines cannot show
  whether 384 cores hold 100 ms on a real network. 22,500 parts/s is within twice their limit.
- **Every replica downloads from the storage group.** Three tunnels bound a busy bank's large version (74 GB
  in 64 s), its first one, and the relief of a suddenly busy bank, while the scoring machines send nothing.
  Replicas that pass blobs on would divide that by their number. Twelve downloads at once also finish
  later than the first four would; I did not compare the two limits. It was not built for 0.6.0: at first, a
  suddenly busy bank's only replicas are the overloaded ones, so they would add little to the three sources.
- **A saturated link has no backpressure.** Its node serves a third of what the link carries, because the
  other parts time out in transit, and clients then send them again through gateways.
- **The fill takes six times its limit, and the second was slower than the first.** The storage machines are half
  idle: a bank's upload, merge, copy and loading run one after another. The second run differs in the small
  part types, in the merge's scheduling and in its hosts, so I cannot attribute the difference.
- **Configured replicas are placed without regard to load,** so nodes served from 36 to 237 parts/s.
- **Every node still plans every bank,** at up to 3% of a core.
