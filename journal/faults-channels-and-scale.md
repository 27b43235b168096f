# The independent check of channels, records and shared work

Halfway through release 0.6.0, a reader who had written none of the code listed the promises, recorded
requests while nodes failed, and tried pairs of the new features. The machine's load was 0.5 to 4 times its
32 cores, so no duration here is a measurement.

## The promises

| Source | Promise |
| --- | --- |
| P1 to P5 | An acknowledged contribution is listed once; versions are immutable and never go back; scores are exact; the certificate holds; a majority publishes within 15 minutes |
| Channels | `stable` only moves forward, and no station runs ahead of it. Under `manual` only a promotion moves it. A restore keeps its version and policy |
| The gate | No protected defect that fails on `stable`, without its removed rows, passes on the next `stable` |
| Revert | It retracts what was acknowledged after the version, for the named stations only, promotes the result, and can be repeated |
| Removal guard | From 5 s after a removal, no connected station passes a part because of those rows, also on an old `stable` |
| Records | Evaluation parts, registrations and audit entries are confirmed before the reply. Backups and recoveries keep them |
| Backups | A restore keeps a decision that was reported as backed up. `--decisions-only` repeats those that a recovery has lost |
| Part types | A reused name inherits nothing |
| Images | The extractor never changes, is backed up, and no image leaves a station |

## What ran

The fault campaign ran with 5 nodes and etcd, on chosen faults and on the code before the fixes below.

| Seed | Faults | Versions | Scores | Acknowledged writes | Violations |
| --- | --- | --- | --- | --- | --- |
| 9601 | 11: ingest and catalog failpoints, a killed and a paused node in a divided merge, a reused name, a stale majority, power loss, empty disks under `stable`, lost replies | 320 | 14,074 | 1,053 | 0 |
| 9602 | 10: snapshots, kills while the gate blocks, a bridged partition, a replacement, a storm with a kill, a restore under `stable`, retractions during syncs | 719 | 25,758 | 3,088 | 0 |
| 9604 | 6, starting on nodes of 0.5.0: kills, a pause, a storm, the upgrade | 183 | 9,071 | 856 | 0 |
| 9603 | 6 of 9 completed: old disks under `stable`, a one-way partition, a backlog, a paused etcd leader, full disks | 389 | 14,690 | 901 | 2, of the harness |

In run 9603, a promotion never reached `promotion-after-layout`: it succeeded without a rebuild, so some
node still had the version's shards. The aborted fault left the policy `manual`, and a later fault's station
then rightly stayed on that `stable`. The fault now waits for the collection. With that change it passed once,
after the run's first fault and with the same seed.

The snapshot fault then passed in a run of its own. There, `kill@follower-after-decisions` reached no
failpoint: the campaign lists every `follower-` and `backup-` failpoint, but ran no follower. Those faults now
run one, and check its backup. `recovery-between-stores` had the same error, and now has a fault of its own.

That workload has no reverts, few records and three part types. So a separate script, with checks of its
own, recorded 24 concurrent uploaders, retractions, uploads that cover a protected defect, promotions,
reverts, changes of an evaluation set, a part type that is deleted and created again, and five restarting
stations on both scoring paths, beside `backup --follow`. One node at a time was killed, paused for up to
20 s, or given an empty or old disk, or all were killed. The script recomputed every score and verdict,
searched each observed `stable` for the defects, and compared a restore with the cluster.

| Seed | Storage nodes; part types | Faults | Uploads; retractions | Scores; verdicts | Promotions; reverts | Parts added; removed | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9611 | 3; 3 | 12 | 4,404; 94 | 2,304; 4,270 | 3; 2 | 118; 48 | 1, finding 1 |
| 9612, after the fixes | 3; 83 | 12 | 3,753; 229 | 3,758; 5,616 | 12; 8 | 223; 89 | 0 |
| 9613, after the fixes | 5; 3 | 12 | 2,980; 182 | 3,361; 4,199 | 9; 5 | 187; 79 | 0 |

In the first two runs, the removed defects lay so far out that the check of the whole part refused them
anyway. There the verdicts' reasons show that the guard applied. In the third, they passed until their removal.

These pairs held: the guard on a `stable` whose row the head had evicted, across a resize, a retirement
and a station's restart; a station of 0.5.0, and one above its channel, with a retraction and a held
`stable`; the gate when a removal's repair selects a second copy of the defect; a repeated revert; a name
that is reused while a node is paused.

## Findings

| | Pair | What happened | Fix |
| --- | --- | --- | --- |
| 1 | A record and a paused node | The client's retry added an evaluation part, and a later call removed it. The node then resumed the first attempt, and added it again. A delayed removal could likewise delete a part | Each change of a part or registration has a `request_id`, which applies once |
| 2 | The gate and a removal | Retracting healthy rows near one good part raised the set's threshold on `stable`, which lacks the repair. Its defect then counted as missed, and a blocked version became `stable` | A defect within the raised threshold keeps that of `stable` as published |
| 3 | The gate and a lagging replica | For the set's defects, the gate did not check that the scorer knew a removal. Found by reading | After a removal it checks the nearest row of each patch |
| 4 | The gate and `--decisions-only` | The policy `auto` was repeated before the defects, so a blocked version became `stable` | `manual` is repeated first, and promotions and `auto` last |
| 5 | A policy and `--decisions-only` | It compared the revisions of two histories, and replaced a `manual` that was set after the recovery | An audit entry that the backup lacks marks a later policy |
| 6 | A policy and `--old-data-directory` | The audit log showed the change to `manual`, but the policy was `auto` | The restore takes the old catalog's channel |
| 7 | A policy and a recovery | Until `--decisions-only` has run, a cluster that has lost `manual` or a defect promotes what stations resend | [Promotions are suspended](suspended-promotions.md) |

A wrong guess: in run 9611, two busy part types got no version for 140 s, while an idle one did. It looked
like a lost lease. The workload was near the 30 uploads a second that count as a flood, in which a merge
waits 60 s, and a node that restarts begins that wait again. That is within P5, unless every node restarts
each minute. This cause follows from the code and the logs; the next run had a third of the rate, and
80 versions.

## What no record covered

- Images and stored extractors; reviewers' permissions; a revocation, or a dismissal, during a fault.
- The search kernel on large or real banks: these banks had at most 5,000 rows.
- Divided merges other than a first version; more than 83 part types, or several storage groups.
- Reverts and records under partitions, power loss or full disks. Hung disks and clock jumps.
- SQLite under faults, and nodes without the GIL.
