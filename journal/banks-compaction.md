# When a shard gets a new base

**Problem.** A delta costs 0.56 times the changed rows to write, and a new base for one of four
shards costs 600 MB on every replica. But deltas slow scoring, which is the main job.

`python benchmarks/storage.py compaction`: 500,000 rows, CPU time with deltas over that with a new
base of the same rows, medians of 15 parts timed alternately, one run on a loaded machine.

| Rows added or removed / base | 2.5% | 10% | 25% | 50% | 100% |
| --- | --- | --- | --- | --- | --- |
| clustered | 1.13 | 1.21 | 1.34 | 1.44 | 1.46 |
| overlapping | 0.89 | 1.09 | 1.15 | 1.22 | 1.45 |

I expected a cost proportional to the changes. On clustered, over a third of the cost at 25% comes
with the first delta, so compacting early gains little. Removals alone cost 0 to 6%.

**Threshold: 25%.** At 10% I estimate scoring 7% faster on average, for 2.5 times the compaction
traffic. For an average part type with 3% changes an hour, that saves about 55 core-seconds an hour
and costs 7 to 29 with five replicas, but more than it saves once plants hold replicas behind WAN
links. I did not run the two thresholds against each other on a cluster.

**One shard per version.** Shards age at the same rate and would all be due in the same version, so
only the worst one gets a new base, unless another passes 100%.

**Compaction stays in the draft.** I had planned a background compactor, when an index of 2M rows
cost 200 core-seconds. One shard now builds in 2.5 core-seconds, and the version takes 7.3 to 8.8 s
instead of 5.5 to 6.8 s. A background base would need its own protection from garbage collection and
a handover between mergers, to save 2 s.

**Checkpoints.** A full snapshot every 16 versions would write 17 bytes for every vector ever
acknowledged. Instead, the newest change sets are combined back to the first one that they outweigh,
so the snapshot is rewritten only when the changes are as large as it is.

**Miss.** Merge memory and time still grow with the acknowledged input: 1.9 GiB and 2.6 s at 30
million vectors. Repair keeps the coverage state in flat arrays and scans them for the vectors of an
evicted row. Bounding that needs the state on disk, grouped by covering row; I did not build it.
