# Evaluation, and the gate's computation

## The problem

In a trial with seven stations, one plant approved 20 defective parts, and detections at five others fell
from 106 to 32 of 326. A known defect could only stop its own line. Nothing measured detection.
[Channels](channels.md) decide when the gate runs; this entry is about what it computes. It runs for each
version, so it must be cheap with 2,400 stations on a part type, and must not need the candidate's shards.

## What was built

A patch's distance to the candidate is the smaller of two: to `stable` without its removed rows, from the
ordinary scoring path, and to the added rows, from permanent blobs. The alternatives were not built.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Score the candidate itself? | No | Under `manual` its shards may be collected, and a rebuild takes minutes. The price is that evicted rows still count, which can only block more |
| Which patches of a known defect? | Those beyond the threshold, at most the 64 farthest | The station's sample of 8 blocks once those are covered, although the part still fails. All 800 are 16 GB for 20,000 defects |
| What is searched for each version? | Each defect's farthest patch, against the added rows. A node keeps a lower bound on its distance, which only added rows can lower. Only a defect whose bound reaches the cap is scored in full | All patches cost up to 64 times as much, and those near the threshold always have a normal row nearby |
| A defect between the threshold and the cap? | It is judged under the threshold | Under the cap it "passes" on `stable`, so it would be unprotected, and would still stop its line |
| The evaluation set's threshold? | Each version's own | With that of `stable` for both, a growing bank lowers all scores and blocks although `evaluate_version` shows no loss. A test compares the two on random sets |
| Do removed rows among the added ones count? | Yes | The guard would hide them, but the station's own check sees them and stops the line. The next version lacks them |
| Which contributions are named? | The nearest rows', repeatedly without those, until the defect fails | With only the nearest, a reviewer finds a second copy one version later |
| One record for a station, or for each defect? | For each defect, and a station ends only what its disk has known | A replacement PC or an old disk would drop the station's other defects without a trace |
| When is a station revoked? | When all its credentials are | With the registering credential alone, each rotation leaves up to an hour unprotected |

## Measurements

`python -m benchmarks.verdicts.promotion_gate`: three nodes on two to ten cores of a busy Xeon, ResNet-50
features of the tiles, split by physical tile. Each run once; [the benchmarks](runs-before-0.6.md#the-gate)
have the times.

On 494 good and 392 defective images, the AUROC (0.8707294), the threshold, both counts and all five
classes' recalls equal those of a float64 scan and scikit-learn 1.9.1. Only 14 defects were detected at 1%,
at a threshold of 7.72: unlike a station's calibration, the evaluation sets no outliers aside. One of 12
healthy versions was blocked by one of these 14.

Seven stations registered 3 real defects each, on a bank of 60,000 rows:

| Seed | Healthy versions that were blocked, of 12 | Defects named after 20 defective approvals | Registered defects that still fail, and good parts uninspected |
| --- | --- | --- | --- |
| 0 | 1 | 13 | 21 of 21; 0 |
| 1 | 0 | 17 | 21 of 21; 0 |
| 2 | 1 | 14 | 20 of 21; 5 of 35 |

In each run the gate named only the defective contribution, and `stable` moved on after its retraction.
The benchmark promotes past a blocked healthy version. With seed 0 that was harmless: the defect had only
crossed its cap. With seed 2 it did pass, and its station stopped, so the gate had been right. The misses
of that row come from this promotion.

## Wrong guesses

- **An override could not end a registration.** An override ends once its defect fails, and while the gate
  blocks, the defect does fail on `stable`. It now survives on the version that was held.
- **Every change reran the gate,** which fails the running promotion. Most versions move each station's
  threshold a little, so 2,400 stations could have starved a gate that takes seconds. A station now renews
  only after 1%, and a renewal reruns it only if the cap has risen or the gate blocks.
- **Additions were serialized in the last tenth of a limit.** With 64 concurrent stations, calls then timed
  out after 18,000 defects. It is now the last 64, and a node runs 8 updates of a part type at a time.
- A station that takes images named no extractor in its registrations, so all were refused.

## Registering in groups

Three nodes on two to six busy cores registered only 20 to 40 defects a second for one part type. With
`python -m benchmarks.verdicts.fleet defects`, three nodes, their etcd and 150 to 400 stations of 8 defects share
two Zen 5 cores:

| Change | Defects a second |
| --- | --- |
| Up to 36 changes in one transaction, and no scan of all defects for each | 27 to 38, in six runs |
| Also one read of the tail for concurrent readers, patches inside batched store requests, and no second rerun of the gate after another node's; not measured apart | 140, once, with the files in memory |
| Before and after all of it, alternating on a disk, while other programs overloaded those cores | 24 and 44; 15 and 19; the third pair timed out |

The wrong guess was that the transaction is the cost. Batches held only 8 changes, since most stations waited for
a rerun of the gate. The three nodes failed each other's reruns, and each attempt read some 300 records from etcd.
Each batch and rerun still reads the whole tail, and each defect is six synced files.

## Open

- The rate of registrations has no quiet, alternating measurement, and none on separate machines.
- The evaluation set's defective parts are scored on `stable` for each version, and its good parts too once
  any of those scores has fallen. Neither this nor the rest was measured on a bank of 2M rows.
