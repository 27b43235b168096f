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

**Threshold: first 25%.** At 10% I estimate scoring 7% faster on average, for 2.5 times the compaction
traffic. For an average part type with 3% changes an hour, that saves about 55 core-seconds an hour
and costs 7 to 29 with five replicas, but more than it saves once plants hold replicas behind WAN
links. I did not run the two thresholds against each other on a cluster.

**In the draft, at first.** One shard built in 2.5 core-seconds, so a background compactor seemed to
save 2 s. On a three-node cluster with 2M rows, a new base added about 15 s on clustered and 28 s on
diffuse, and a new router about 50 s, which breaks the 60 s target in one version of 20.

| Option | Outcome |
| --- | --- |
| Publish the new layout as a version without contributions | Not built. Uploads wait for its staging and commit, every station recalibrates, and version numbers no longer follow contributions. |
| Each replica compacts its own copy | Not built. It ships nothing, but costs every scoring node the indexing, and a router must be the same on all. |
| Record the prepared layout in etcd, under a lease | Not built. It survives a restart, which saves 40 s of work, but adds a stored format and a second lease. |
| Prepare and ship it, remember it in memory, and let the next draft adopt it | Chosen. The commit protocol is unchanged, and losing the record only repeats work. |

Three things needed care. Collection protects a blob for one version, but a compaction spans several,
so the writing node pauses collection and each receiver reserves the blobs. After a disaster recovery
a vector ID can name another vector, so a draft adopts only the compaction of one of its ancestors.
And a publication discards the compaction that it tried, so one that cannot be loaded delays one
attempt and not all.

The version with a new router now takes 19 s for 96,000 rows, where it took 55 s for 4,000.

**The price** is that bases arrive one version later and start with a delta. I lowered the threshold
to 20% so that the mean share of changes stays about the same at 3% a version. A draft that changes
over a quarter of the bank still writes its own bases: every replica would otherwise index a delta of
that size on one thread.

**A false alarm.** With a later search, the first table showed 1.67 for a 2.5% delta on clustered. The
updated index had deferred work to its first queries; after a warm-up it is 1.08.

**Checkpoints.** A full snapshot every 16 versions would write 96 MB. Instead, the newest change sets
are combined back to the first one that they outweigh, so the snapshot is rewritten only when the
changes are as large as it is. That version wrote 1.78 times its changed rows.
[coreset-state.md](coreset-state.md) covers the vectors outside the bank.
