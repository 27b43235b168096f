# Bounding a merge on any data

**Problem.** Admission allowed five minutes of the row rate of an earlier merge, and an empty backlog
admitted anything. On 0.2.0, three uploads of 16,384 rows at gain 1,000 into a clustered bank of 1.9M
rows left the next healthy upload unpublished after 1,200 s (one node, 3 cores; I stopped there).

All runs are single runs on cores of a Zen 5 virtual machine whose load average was 35 to 90 on 32
cores. Core-seconds are more reliable than the times.

## Where the time went

The time of one row against one other row, in an index of 65,536 rows with 256 queries:

| Queries | clustered | overlapping | diffuse | isotropic | noise | gain 1,000, on 0.2.0 |
| --- | --- | --- | --- | --- | --- | --- |
| ns a pair | 0.13 | 0.13 | 0.24 | 0.10 | 0.87 | 37 to 47 |

So the search was the cause, at 45 times a scan that prunes nothing. I expected the repair, the greedy
selection and the certificate to have slow cases of their own. On the 12 kinds of rows in
`benchmarks/merge_cost.py` I found none beyond the search's. Core-seconds to merge 49,152 rows, with a
bank of 200,000, after the search's far-data change:

| Rows | Empty | Filling | Full | Retraction from the full bank, s |
| --- | --- | --- | --- | --- |
| Healthy (before that change) | 3 | 1 | 11 | 3.6 |
| Noise (before that change) | 4 | 10 | 21 | 6.9 |
| Noise into a bank of noise (before that change) | 4 | 11 | 29 | 5.6 |
| Gain 1,000 | 4 | 6 | 15 | 6.2 |
| Gain 1e12 | 4 | 7 | 19 | 4.9 |
| Gain 0.001 | 4 | 6 | 5 | 0.6 |
| Offset 10,000 | 4 | 8 | 15 | 4.6 |
| Row gains from 1e-10 to 1e10 | 6 | 6 | 12 | 3.4 |
| Zeros | 0 | 4 | 5 | 1.8 |
| Near-duplicates (before the search gave them parts of their own) | 24 | 2 | 0 | 0.2 |
| Gain 1e-30 | 81 | 112 | 4 | 1.5 |

Rows below 1e-14 are still compared with each other in float64. Admission bounds that case.

A retraction scored every retracted row against the new bank, only to take the largest distance. It now
uses the search's verdict mode, which drops a row as soon as it cannot be the farthest. I did not time
that change by itself.

## Admission

| Option | Result |
| --- | --- |
| The rate of an earlier merge | Says nothing about other data. A costly merge also shrank the next version's room for healthy uploads |
| The worst case alone | Calculated: it refuses a first build at about 1.4M rows on 6 cores, and an upload times out after 60 s |
| Search the loaded bank at each upload | Not built: a storage node need not hold the bank, and a first build has none |
| Sample the upload against itself | Not built: 4,000 clustered rows have too few neighbors to look prunable, and far rows look healthy |
| **The worst case for a small backlog, a timed sample for a large one** | Chosen. An hour's 24 x 4,000 rows are never sampled on 8 cores |

Each node samples for itself, in a worker process, so no stored format carries an estimate and nodes of
0.2.0 can stay in the group. The old rate also adapted to busy nodes. The head's `merge_slowdown` keeps
that: it is the last merge's duration over its estimate, and so does not depend on the data.

The pass counts come from noise. 300,000 rows into an empty bank of capacity 200,000 took 40 s on 3
cores, where one pass predicted 26 s; hence 1.4 passes and 85% thread efficiency. 49,152 rows into a full
bank took 29 core-seconds, which 2.5 passes over the bank predict.

My first sampler was wrong in four ways:

- **One index of the bank and the uploads together.** A far row then finds a neighbor in its own upload
  and prunes the bank, which the merge cannot. They are now searched apart.
- **Duplicates in the sample.** Zeros were estimated at 107 s and took 1.6 s, because the sample refined
  a tie between all copies, and a merge indexes one. The sample now omits copies: 5.5 s.
- **A cached sample without the later uploads** did not see their cost against each other. Each upload
  now extends it, and it is drawn again when it has doubled.
- **"Prunes nothing" is not the worst case.** Tiny rows cost 25 times more. Sampling therefore also
  starts once the unsampled rows would be slow against each other at that cost.

A wait for a sample looked like a pause in the uploads, which starts a merge and could split a first
build. The scheduler now ignores it. I found this and the first and third errors by reading.

The sample overestimates data that can be pruned, and rows that a full bank drops as covered. That only
delays the station that sends a great deal.

## One station

A station may have 300 of the 420 s. The acknowledgement hold was a second way to block the others: after
150 s, a retry held all uploads and retractions while it merged whatever had arrived. It now does not
hold for more than 30 s of one station's work. Rounds still end, because each unheld one uses that much
of the backlog's limit, and uploads count until the commit.

## Retractions

A contribution that is retracted in the round that would merge it gets its vector IDs and no task. A
running round is cancelled if the retracted share of its estimate exceeds the time that it has run, so
that the version cannot get later. I first had only that rule, but it never fires when the estimate is
far too low, which was the original fault. A round is therefore also cancelled, three times at most, if
at least half of it is retracted and the rest is under a minute. Retracted uploads keep counting toward
the backlog. Otherwise a stream of uploads and retractions could waste rounds without limit.

## Results

One node with 3 cores and the clustered bank of 1.9M rows:

| | 0.2.0 | Now | Now, with healthy rows in place of the far ones |
| --- | --- | --- | --- |
| A healthy upload after three at gain 1,000, s | over 1,200 | 19 | 12 |
| Node CPU for a normal part before the uploads, ms | 4.9 to 5.2 | 6.3 to 6.9 | 5.4 to 6.4 |
| After the next compaction, ms | not reached | 8.4 to 9.1 | 6.7 to 7.8 |
| After the retraction, ms | not reached | 7.5 to 11.9 | 7.5 to 8.2 |
| The retraction's publication, s | not reached | 11 | 8 |

The machine's load rose between the first column and the others. The later rows also have deltas of up
to a third of a shard, so compare them with the last column.

- Twelve far uploads, retracted 10 s later: the merge was cancelled, and the healthy upload was published
  5 s after the retractions.
- A station that sent noise without pause got 13 uploads acknowledged. Healthy uploads were meanwhile
  acknowledged within 0.2 s, and the version took 54 s for an estimate of about 300 s.
- 360 x 16,384 clustered rows into an empty bank on 6 cores: 410 s, in two versions of 256 and 104
  uploads. Only the limit on bytes refused any. I did not run all 720, or 0.2.0 under the same load.
- Noise from 90 stations into an empty bank on 6 cores: 85 uploads filled the limit of 420 s, and their
  version took 327 s.
- `benchmarks/cluster_merging.py` on 6 cores: the first version took 200 s and 603 core-seconds in five
  levels (documented for 0.2.0: 557), and an hour's uploads 15 and 19 core-seconds (12 to 18).
- One upload of 256 MiB into a full bank of 2M rows on 6 cores was acknowledged after 5 s, including its
  sample, and published after 25 s. At gain 1,000 it took 6 s and 95 s.

## Not covered

- The estimate omits the history that evicted rows covered. Only `merge_slowdown` reacts to it, one
  version later. [Removals and other part types](bugs/publication-deadline-not-enforced.md) count since 0.5.0.
- Nodes see each other's acknowledgements about half a second late, so each can admit into the same room.
