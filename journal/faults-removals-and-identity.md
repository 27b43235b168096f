# The independent check of removals, the follower and explicit identity

Two testers who wrote none of the code checked it: one on real processes, and one by reading.

## Histories

The recorder and the checker share no code with refbank. Each run had a backup follower and a restore.

| Seed | Commit | Faults | Distances checked | Reports |
| --- | --- | --- | --- | --- |
| 60137 | eeca2688, rebased before its restore | 24 | 500,958 | 8 |
| 60237 | bfe9d9d3 | 14 | 220,522 | 20 |

Every report is a withdrawal from a rejected upload, which succeeds without effect and which that checker does not
expect. None of 2,482 passes needed a removed row. Under 24 node faults, the last pass of a removed defect came 1.5 s
after the acknowledgement.

## Bugs

All lay where the guard or a presented head meets a restore or a recovery.

| Bug | State |
| --- | --- |
| A replica of a version that a recovery gave up passed a defect that had been retracted since | Fixed |
| After a restore of an old backup and then of a newer one, the guard kept the first gap in the vector IDs as removed | Fixed |
| A recovery wrote no removal marker, so a first removal was unguarded until its merge | Fixed |
| A head that was presented during a restore could delete the restore's lock | Fixed |
| After the loss of a removal that no version or backup had, a station that scores on the cluster refuses good parts | [Fixed](removal-guard.md#restores) |

## Changed tests and promises

- The tests of a stuck replica had lost cases whose code still serves a cluster with a node of 0.5.0. They are back.
- **The checker is looser in one case:** in an outage, it excuses a station that refuses parts because it knows of a
  removal but lacks its rows. Before the guard, a replica lost no part there, and could pass the defect.
- Two promises are narrower. With `trust_stored_version`, an old station disk is trusted while no node can *serve* its last
  version. And a station adopts another restore of the same backup, if it has never left that cluster.
- The tests of a restore that loses a retraction, a rejection or a revocation now run a follower. Without one, that loss
  remains, and is reported.

## Not tried

Interrupted resumable uploads, `--old-data-directory`, `--skip`, a recovery on several nodes, several storage groups,
SQLite, slow disks and large banks.
