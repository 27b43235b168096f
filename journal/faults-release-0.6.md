# The independent check of release 0.6.0

A reader who had written none of the code listed the promises, recorded requests while nodes failed, and tried
pairs of the new features. The machine's load was up to 19 times its 32 cores, so no duration here is a
measurement. The scripts of the scenarios are not kept.

## The promises, and what checked each

| Promise | Checked by |
| --- | --- |
| P1. An acknowledged contribution is listed once in every later version, and a resend gets its receipt | Campaigns, moves, divided merges |
| P2. One number has one digest, and no client or station goes back, also after a restore or an upgrade | Campaigns, moves, mixed releases |
| P3. A score is exact, and is refused without a shard | Campaigns (`hide_shard`); exactness in moves, divided merges and mixed releases too |
| P4. The certificate is true, and within 2.05 of a greedy coreset | Campaigns; the radius in divided merges; `verify` in moves |
| P5. A majority publishes, and scoring needs no quorum | Campaigns, with a limit of 180 s |
| A held upload enters the ledger only after an approval | Campaigns |
| A replica judges through an outage, on its version's threshold | Campaigns |
| From 5 s after a removal, no part passes because of its rows | Campaigns, moves |
| `stable` only moves forward, under `manual` only by a promotion or a revert, and never past the gate | Campaigns, moves |
| A move loses nothing, and a pinned version and `stable` stay exact | Moves, campaign 9702 |
| A restore keeps each decision that was reported as backed up, `stable`, pins, records and the extractor | Moves, on a directory and on S3; disasters |
| After a disaster, resent rows do not reach `stable` if a backup or a station knows the protection | Disasters: **findings 1, 2, 5 and 6** |
| Verdict counts and lists are complete, or name the missing stations | Moves 1 and 2, mixed releases; disasters: **finding 3** |
| With a node of 0.5.0, new features are refused; its stations keep inspecting | Mixed releases, campaign 9703 |

## Campaigns

Each had 5 nodes and etcd, with their disk images in memory. None of these four had a violation.

| Seed | Code | Faults | Versions | Scores | Acknowledged writes | Line verdicts |
| --- | --- | --- | --- | --- | --- | --- |
| 9701 | 62965205 | 60 drawn | 1,990 | 95,156 | 7,468 | 20,510 |
| 9702 | e91487f8, without the GIL | 12 chosen, with `--bank-scale 30`: clock jumps, hung disks, power loss, moves, a restore | 907 | 35,239 | 4,099 | 15,904 |
| 9703 | dbdcc1c5, starting on 0.5.0 | 16 drawn, and the upgrade | 385 | 25,996 | 1,289 | 3,003 |
| 9705 | 605c8cf2, after the fixes | 24 drawn | 544 | 21,187 | 1,527 | 2,187 |

Seed 9706, with SQLite and six chosen faults on 605c8cf2, **failed** in its fifth, `kill_at_each_promotion_step`.
The cause is in that fault. It waits until every node has collected a base of a version, but no compaction had
separated that version from `stable`, whose three bases a node's disk image rightly still held. The aborted run
recorded no final snapshots, so the checker also listed 265 writes as unpublished. The nodes' logs show each of
the 192 contributions among them committed within 37 s. The fault needed one `publish_until_compacted` before
its loop, which it now has; `make test` does not run it. With that line added to 60520430, the same seed
and faults had no violation in 192 versions, 11,665 scores and 920 acknowledged writes.

Two runs were stopped, and their histories are unchecked. The first attempt of 9701 shared a saturated disk
with the test suite. After a power loss in its fifth fault, a bare majority took 196 s to publish, with
merge steps of 10 s that normally take under one; its check would probably have reported P5's 180 s. With the disks
in memory, the same seed took 73 s for that whole fault. Seed 9704, on SQLite, was stopped in its eighth fault
to free the machine.

## Moves

A separate script, with checks of its own, moved three part types back and forth between two groups of three
nodes: one behind the gate, one under `manual`, and one with an extractor. Meanwhile it uploaded, removed,
promoted, changed an evaluation set, scored on both channels and a pinned version, and ran four stations and
`backup --follow`. Runs after the first also resized and reverted. Nodes were killed singly, in pairs, by group or
all at once, paused, or given an empty or old disk. At the end it began three more moves and killed everything.
It recomputed every score and verdict, and compared the next cluster with its record. None had a violation.

| Run | Setup | End | Faults | Moves | Uploads; removals | Scores; verdicts |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | | Restore | 10 | 12 | 164; 73 | 818; 1,366 |
| 2 | TLS, reused names, an extractor ID, scoring on other nodes | Restore | 10 | 17 | 231; 99 | 1,204; 1,800 |
| 3 | | Loss of a majority, `--decisions-only` | 4 | 7 | 84; 31 | 354; 558 |
| 5 | | Snapshots of all nodes, `--decisions-only` | 1 | 6 | 85; 30 | 377; 570 |
| 7 | S3 | Restore | 13, and 6 of the backup | 22 | 249; 91 | 1,363; 2,144 |
| 8 | As 2, with SQLite and S3, on 605c8cf2 | Restore | 10, and 4 of the backup | 16 | 181; 60 | 858; 1,385 |

The backup's faults were a killed or paused MinIO, and a follower that was paused until another took its lease.

## Other scenarios

| Scenario | Result |
| --- | --- |
| Divided merges: four bursts of 60,000 real rows of 128 values into a bank of 12,000 | The radius equalled a float64 scan each time, and 386 scores were exact. One burst lost a helper during two retractions; another had one paused during a move. No helper took a subtask of the other two, so the planned loss of the merger did not happen |
| Mixed releases: seven nodes upgraded in turn under two stations of each release, then a policy, a move with a removal, an enrollment, verdict lists, the console and a restore | No part was refused, and each verdict was exact. A refused `--enroll` or `--extractor` left its credential or part type behind, which is fixed. A node of 0.5.0 answers a new request with "no endpoint matches" |
| Disasters: a backup while the gate blocks; a lost or undeleted part type with images; a retired and an empty part type that move | No violation |

## Findings

No campaign found any of these. Four came from reading a restore beside the suspension rules and the counts,
one from a control that should have passed, and one from attacking a fix. All are fixed, and the reproductions
pass on 605c8cf2.

| | Pair | What happened | Fix |
| --- | --- | --- | --- |
| 1 | The gate and `--old-data-directory` | The restore took the old catalog's revision without the defects, so no station's evidence could suspend. A protected defect passed, which it did not without the option | It takes the records, and starts suspended |
| 2 | A suspension and a replica | For 30 s a station stored the head of its last long poll. One whose upload the gate kept back thus had no evidence, and its resend passed the defect | A sync fetches the head before and after its uploads |
| 3 | Verdict lists and a restore | A backup has no counts, so a closed station was not named: "0 of 0 stations have answered in full" | The list names the ledger's contributors, and the time of the restore |
| 4 | A move and `--old-data-directory` | A disk of the former group counted as having the ledger, so a retraction was lost without the warning | The check reads the content |
| 5 | A suspension and a part type that lost all versions | Its first version became `stable` unchecked, with the resent defect | An empty version comes first |
| 6 | That empty version and a second restore | The old evidence of a lost promotion let the head become `stable` | Only evidence above the surviving version counts |

A wrong guess: the control of finding 1 failed too, which seemed to clear the option. It was finding 2. With 45 s
between the protection and the disaster, the control passed and the option still failed.

## Not covered

- Separate machines, real power losses, and banks above 30,000 rows.
- A merge near P5's 15 minutes, and scoring that yields to it.
- The loss of the merger in a later divided merge; a move with full disks or a partition.
- AWS itself, a restore beside a running follower, and the containers.
- Decisions in the console, and enrollment, while nodes fail.
- A long or large-bank campaign on the final code. The table's four runs had 95 of the 246 kinds of fault.
