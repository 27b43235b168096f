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

I checked that again on a three-node cluster with two shards of 1M rows, on 8 loaded cores. A new
base adds about 15 s on clustered and 28 s on diffuse, the slowest profile, so those versions took
at most 33 s of the allowed 60 and 64 s of the allowed 300. A new router is the exception: one
version of 4,000 clustered rows took 55 s (draft 41, replication 7, loading 6), so with 24
contributions it would take about 65 s. On diffuse I did not reach one; the whole first draft with
its distribution, which includes the same work, took 101 s. A background compactor would remove
that overrun in one version of 20, and I left it unbuilt.

**Checkpoints.** A full snapshot every 16 versions would write 96 MB. Instead, the newest change sets
are combined back to the first one that they outweigh, so the snapshot is rewritten only when the
changes are as large as it is. That version wrote 1.78 times its changed rows.
[coreset-state.md](coreset-state.md) covers the vectors outside the bank.
