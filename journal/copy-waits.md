# After a disaster, lines wait for the holders of copies

**Problem.** A restore, or a recovery that may have lost writes, assumed that what it lacked had never
happened. Stations and scoring-only nodes (*holders*) repaired that when they connected, but nothing waited
for them. On real processes, a station that had been off during a retraction passed the defect at distance 0,
and a repeated import reached `stable` before a station had shown the lost policy (K1, K5, K6).

## What counts as proof

Only disks prove that no later decision was acknowledged: a recovery that reads enough of a storage group's
current disks to intersect every majority. Such a part type does not wait.

**No backup is proof, with or without a follower.** Compare two runs in which the follower's last poll
succeeds at t. In one, the cluster ends at t. In the other, the follower is cut off at t, and the cluster
acknowledges a retraction and ends later. It must acknowledge it, or a broken backup would keep a defect in
the bank. The follower receives the same in both runs, so the backups are equal.

| Candidate | Why it is no proof |
| --- | --- |
| The follower was current at its last poll | The two runs above |
| It then got "connection refused" from every voter | A firewall's reject, or a stopped proxy or tunnel, gives the same |
| A lease: no decision is acknowledged without the follower for L seconds after its heartbeat | Sound only if the restore starts within L. Replies would wait L instead of 4 s, and no real restore is that fast |
| The nodes' signed notice of an orderly stop | They can start again while the follower is down |
| A final backup that closes the cluster to decisions | Sound, but a new mode in which retractions are refused. In a planned move all holders connect anyway |
| `--old-data-directory` for a majority | A snapshot looks like a surviving disk. With that majority, a recovery is the right command |

What a backup does prove is *who can hold copies*. If it lists nobody, the wait ends within the command.
The waiver is the operator's statement of what no file can show.

## Design

Only this design was built.

- **The list.** A station registers when it opens, as a confirmed record, so backups, the follower, old disks and
  recoveries carry it without further code. The collector of reports registers stations of 0.6.0. The backup
  index lists the scoring-only nodes, since a record for each node and part type would be 300,000 at full size.
  A backup of 0.6.0 has no list, so its valid station credentials and the new cluster's nodes stand in.
- **Stations newer than the backup.** Each station stores the signed list of its part type's stations, and
  presents it. An unknown name reopens the wait, unless an operator has waived. The presenting station passes
  nothing before the reply, which has the head that says so.
- **No pass.** Nodes send no list of removed rows during the wait, and its start writes the removal marker. That
  stops stations of 0.6.0 too, and survives a station's restart. The end writes the marker again, so that the
  first list has every presented removal. `POST scores` without a version answers 503. Frames still answer, with
  every patch marked, because calibration, the gate and an operator's search for defects need them.
- **`stable`** stays suspended until the wait has ended. Uploads go on, except to a part type without any
  version, whose first one would become `stable` unchecked.
- **A holder counts** once it has presented heads, pages, unpublished removals and its list. It does not if the
  cluster lacks removals that it cannot verify, as in a second restore of one backup. A node is identified by a
  file in its data directory, so an empty node with the old ID does not count.
- **A station of 0.6.0** cannot say that it is done. It counts when one session has reported for 30 s, which takes
  two reports a minute apart; it presents within seconds.

| Other option | Why not |
| --- | --- |
| Await the ledger's contributors | Imports never connect, and a station that never contributed holds copies too |
| Await every station credential | HTTP stations never present, and an unrestricted credential names no part type |
| A count of holders in the signed head | The status could not name them, and each new station would change the head |
| Refuse every score | A station's calibration and the gate stop, and the operator cannot look for the defect |
| A timeout | The default is unsafe again, only later |

## Time to the first pass

One node with SQLite, a bank of 6,000 rows, default timers and stations with replicas, on four cores of a busy
machine. Each case ran three times at once. The time starts when the first station is opened after the restore, or
with the waiver's command, and ends at the line's first pass. The restore itself took 2.5 to 3.5 s, and 2.6 s in 0.6.0.

| Case | Seconds |
| --- | --- |
| The backup lists no holder | 0.25, 0.45, 0.46 |
| The line is the only holder | 0.17, 0.17, 0.18 |
| Four holders, opened in turn | 0.53, 0.54, 0.54 |
| The same in release 0.6.0, which does not wait | 0.32, 0.34, 0.37 |
| One holder is absent, and is waived | 0.60, 0.69, 0.74 |
| Four stations of 0.6.0; or two, of which one is absent and waived (one run each) | 64.8; 0.66 |

## Wrong guesses

- Presentations first travelled in the periodic report. A plant's node delays those by 5 s, can lose or forge
  them, and the reply could not carry the signed list.
- A station took the last epoch that it had newly seen for the current one. A stale node's head of an earlier
  epoch then stopped it until a restart. The reply now names the cluster's epoch.

## After the first retest

An independent tester found five ways in which a known holder was not awaited. The list was treated as complete
once, at the end of the first restore. Now every way to learn of a holder reopens the wait: see
[a later source](bugs/added-source-reopens-no-wait.md), [a newer part type](bugs/newer-part-type-awaits-nobody.md),
[the upgrade](bugs/backup-after-upgrade-lists-no-holder.md), [a waiver](bugs/waived-station-is-never-awaited.md) and
[the backup](bugs/recovery-passes-backed-up-retraction.md).

## What remains

- A decision that no holder has stored is lost, and lines resume: for example one in the last second, or on a
  part type whose stations were all closed. The restore's warning gives the time after which to look.
- A holder is unknown if neither the backup nor any connecting station's list names it. A running station's
  list can be 2 minutes old. A scoring-only node that is newer than the backup is never awaited.
- A station with a new, empty state directory counts under its ID.
- A `Client` of 0.6.0 that applies its own threshold gets unmarked distances.

## Cost

One record for each station and epoch, and ledger chunk format 5. A station sends one request a minute, which
reads nothing, and one with a quorum read when it opens, syncs and closes. The scoring path has one dictionary
lookup more on a node. After a disaster, one absent holder stops its part type's passes until the waiver.
