# One merge on many cores and nodes

**Problem.** On 0.5.0, 8 cores merged 2.1 times as fast as one, and five nodes no faster than one.
The tree's lower tasks only unite their input until it exceeds the capacity, so one task ran the whole
farthest-first selection: thousands of small, dependent steps, each with its own index. The repair and
the shard bases then ran on the merger alone.

Unless stated, figures are single runs on a shared Xeon, in CPU seconds, which varied by about 20% with
its load. "Real" rows are ResNet-50 features of augmented tile images.

## The two candidates

480,000 real rows into an empty bank of 200,000, on one thread, without the shard bases
(`python -m experiments.partitioned_merge`):

| Design | Steps, core-s | In all | Radius |
| --- | --- | --- | --- |
| A partition into 20 cells, each reduced to a common radius | partition 1.1, cells 30.1, boundaries 6.9, repair 7.5 | 45.6 | 1.7390 |
| **One driver, whose searches are divided** | | 24.1 | 1.7289 |

The cells divide without loss, but real features form one connected mass: 15% of the cells' rows had a
row of another cell within the radius. Finding those takes a search of the whole union, and their
orphans need the repair. These two steps alone are 60% of the other design, and need its divided
searches too. On five nodes the partition would save at most about a second of this case, by calculation.
It gives nothing for a later version, whose cost is scoring and swaps. I did not build it across nodes.

Within the second design, every node indexes all rows of a search and takes a share of the queries.
The alternative gives each node a region of the rows, and all queries. It would divide the builds, but
each node then pays each query's fixed cost. Microseconds, for real rows:

| Index | Build, a row | A query under a tight bound | A query that is pruned at once |
| --- | --- | --- | --- |
| 16,000 x 256 | 8 | 10 | 2 |
| 256,000 x 256 | 11 | 22 | 5 |
| 64,000 x 1,536 | 60 | 17 | 10 |

With five nodes both came to the same estimate, so I chose the one in which any node can take any task.

## What each change gained

| Change | Case | Before | After |
| --- | --- | --- | --- |
| Batches by self-search in place of the exact order, and only the farthest bounds are rescored | 1M real rows into 700,000 | 192 | 125 |
| | 720,000 `overlapping` into 500,000 | 130 | 82 |
| | 500,000 more real rows into 700,000 | 125 | 125 |
| A batch's survivors are searched in its first index, with the others masked | The repair of 60,000 x 1,536 more into 98,000 | 25.7 | 19.1 |
| Wide rows need more queries before a temporary index looks for components | The repair of 140,000 x 1,536 into 98,000 | 32.7 | 22.4 |
| Bases are built side by side, and each thread reads and sorts its own queries | Not timed by itself | | |
| Subtasks on the group | See the results | | |

A round of the fill takes as candidates the vectors beyond a distance at which they would all fit the
free rows. No pair that is farther apart is ever evicted, so the bank is full after about ten rounds and
needs few swaps. On uniform and Gaussian data of 1 to 16 dimensions, 48 runs with 1.5 to 333 rows for
each bank row gave 0.981 to 1.020 times the greedy radius; only the line exceeded 1.006. Those runs came
before the number of candidates adapted to copies. Afterwards, eight runs in the plane gave 0.977 to 1.001,
and 1.044 once at a capacity of 300, which the product gives to the tree's exact reduction.

**A large tree merge no longer reduces.** The root must score every vector against the final bank in
any case, and its fill does little more than that. So an earlier reduction only adds its own cost:
0.5.0 reduced 1.024M rows to 1M, and then 1.416M to 1M. Merges of up to 2^24 values still reduce exactly.

## Results

`python -m benchmarks.merging.scaling`, on 32 virtual EPYC cores. These are single runs, and other
benchmarks used the remaining cores and the same disk, so every time is inflated. Seconds from the last
acknowledgement to a scoreable version; each shape gave the same radius.

| Real rows | 0.5.0's merge, 1 core | 1 core | 8 cores | 5 nodes of 1 core |
| --- | --- | --- | --- | --- |
| 720,000 x 256 into 500,000 | 234 | 145 | 32.5 (4.5 times) | 63.5 (2.3 times) |
| 360,000 more | | | 37.0 | |
| 140,000 x 1,536 into 98,000 | 146 | 89 | 31.9 (2.8 times) | |
| 60,000 more | 94 | 100 | | |

The targets were 5 and 3 times. Against 0.5.0's one core, the gains are 7.2 and 3.7 times. These runs
preceded the masked searches, and the search's new cells. With both, the later version at 1,536
dimensions took 51 core-s on one thread, as on 0.5.0 beside it.

**2,400 x 4,000 rows on five nodes of 4 cores missed its 300 s by far.** After about 370 s, one version
with 3.2M of the 9.6M `overlapping` rows was published. All nodes shared one disk, which took about
7 uploads a second, and 31 s for the bases. Admission then counted a speedup for the group. The merge started after a minute with 1.8M rows, which fitted
the bank unreduced (62 s). Its second round had to swap out much of that bank (31 s of scoring and 151 s).

**A bank of 10M rows** was not built at 256 dimensions: the run ended at its time limit. At 8 dimensions,
a version of 4,000 rows took 3.5 to 4.7 s, nearly all of it passes over the 10M slots, and the process
peaked at 4.1 GB. Above 2.7 GB of rows, a worker keeps only the codes, 30% of the rows' size.

**Scoring beside a merge is not settled.** On three nodes of 2 cores that other programs also used, at 8
parts a second, the p99 rose from 73 to 92 ms during a later version on 0.5.0, and from 134 to 180 ms and
91 to 340 ms in two runs now (`--parts-per-second`). Without idle cores the division also gained nothing:
41 s and 108 core-s, against 35 s and 70.

## What limits it now

- **Training is serial, and every node repeats it.** Temporary indexes were a third of a repair on
  real rows, and over half at 1,536 dimensions. Encoding them in the cells of one trained index is the next step.
- **The router's training** runs on the merger alone: 3 s, but 17 of 54 s at 1,536 dimensions, where its
  search for components finds none.
- **Bases divide only by shard,** and a bank below 1.5 GB has two.
- **A round that another will follow still writes bases,** because the next one loads its bank from them.

## Wrong guesses and failures

- I expected searches to dominate. With pruning, a query costs only two to three times a row's build.
- With a fixed number of candidates, 100 copies of each of 60 vectors took 59 rounds, because the
  farthest candidates were all copies of one. The number now follows the share that was selected.
- That number could then reach the whole input, and the round inserted a random sample. Such early rows
  cover many vectors, and evicting 500 of them rescored 410,000. The candidates now stay below 90%.
- Cancelling a late subtask kills its worker with all its indexes. It now runs on, and its node takes no
  other until it ends. The idle merger waits no 3 s before it repeats one, since most take under a second.
- The benchmark first held merges after the lease. They counted as late, so all five nodes started one
  and refused each other's subtasks.
- The large runs showed that admission's search for the entering share failed an assertion on any node
  that had the bank loaded, as in 0.5.0. Its tests had replaced the scoring service.

## Admission

The estimate was 3.1 times the CPU time of a first version of noise, and 1.5 to 2.8 times that of later
ones. A row now counts 79 microseconds in place of 110, and the selection 1.2 passes in place of 1.4.
The estimate stays that of one node. For a while it counted a speedup of 1.6 for the group, which
admitted 636 s of one node's work. With busy nodes, the loss of the merger near the end would then have
exceeded 15 minutes. The limit of 4 GiB stays too, because the disks' reserve is sized for it.
