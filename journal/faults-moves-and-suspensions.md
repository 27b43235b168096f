# The independent check of moves, suspensions and verdict lists

Late in release 0.6.0, a reader who had written none of the code listed the new promises, read the changes,
and tried them on real processes. The machine's load was up to 9 times its 32 cores, so no duration here is a
measurement.

## The promises

| Source | Promise |
| --- | --- |
| P1 to P5 | An acknowledged contribution is listed once; versions are immutable and never go back; scores are exact; the certificate holds; a majority publishes within 15 minutes |
| Moves | Uploads, removals and scoring continue. The nodes finish a move after any crash. The old group frees its disks only once the new one has everything, and keeps orphans |
| Suspensions | After a disaster, resent rows do not reach `stable` if a backup or a connecting station knows the lost protection. Lines inspect meanwhile |
| Removals | A station repeats a lost removal that no version had applied |
| Verdict lists | The summary names each station that is closed, cut off, or has evicted selected verdicts |
| Enrollment | Only an administrator issues a code. It works once, within 7 days, and not after a revocation |

## Bugs

All three were found by reading, not by a campaign.

| Bug | Cause | Fix |
| --- | --- | --- |
| A recovery from snapshots of mixed age reported success, and the old group then deleted a moved part type's last copies. The new group never became ready | The catalog had the move as `complete`, and the recovery found the blobs on the old group's disks. The deletion trusted that state, and the new group never asked the old one | The old group asks the new one for each blob first, and the new one can fetch from it. `test_source_keeps_the_last_copy_after_a_recovery_from_snapshots` failed before |
| A second recovery of one snapshot promoted rows that the policy `manual` had kept back | The suspended head named only the surviving revision, and replaced the station's evidence | The head names the lost revision. `test_a_lost_policy_suspends_stable_after_a_second_recovery_of_the_snapshot` failed before |
| A verdict list counted a station as complete although it had evicted selected verdicts | Only the counts of whole hours could show that, so no query by part ID or for part of an hour did | Each answer says how far back the station's records reach. The reader read that fix, and did not run it |

The same steps with two restores of one backup passed before the fix. The station's new head had
`protection_revision=1` there, apparently since a restore reruns the gate, so the first guess was that there was no bug.

A move to a group of one or two nodes was accepted, and the old group's copies were then deleted. It
[is now refused](part-type-moves.md#wrong-guesses).

## What ran

The campaigns had 5 nodes and etcd.

| Seed | Faults | Result |
| --- | --- | --- |
| 9303 | 6 chosen ones: a killed node in a divided merge, a killed merger, crashes of all nodes during moves there and back, snapshots with pending writes, a compaction under a line, power loss | No violation in 229 versions, 12,739 scores, 1,419 acknowledged writes and 1,300 verdicts. It had the first fix above, and not the other two |
| 9301 | 40 drawn ones | Stopped in the eighth. No wait had failed, but the history is unchecked |
| 9302 | 10 chosen ones, with `--bank-scale 30` | Stopped in the second; likewise |

Running those two at once, beside other tests on four cores, was a mistake: one fault took over 10 minutes.
A later run of seed 9301 on 5d116de8, with 14 drawn faults, had no violation in 247 versions, 10,409 scores and 675
acknowledged writes. **No long campaign, and none with large banks, has checked these changes.**

| Scenario | Result |
| --- | --- |
| [Snapshots of all nodes](../docs/recovery.md#snapshots-of-all-nodes), by the commands, on 3 nodes with etcd and no backup. A station that never saw `manual` connects first, then one that did resends, and a node is killed | The first ended the suspension, and the second began it again. The defect stayed out of `stable`, and the line inspected |
| The same with a protected defect | No result: a sync timed out while the first version was pending. The source had been replaced during the run, which recompiles the kernels. It was not repeated |
| Two bursts of 120,000 real rows into a bank of 40,000 on 3 nodes, with resends and a retraction. A node was killed after the repair, another in the burst, and the merger after its draft | Each resend got its receipt, and all 60 uploads were published in two versions. The float64 check of the certificate did not finish within the run's timeout |
| 12 concurrent redemptions of one code on 3 nodes, 5 times | One succeeded each time |
| A revoked credential's code, malformed and unknown codes; a station, a reader and a reviewer as the issuer; a redemption after a node's crash | All refused, except the last, which worked once |

## Only read

- A move with a held upload, a paused writer, a second move, a membership change or orphans.
  `tests/faults/test_moves.py` has most of these.
- The repetition of unpublished removals, and `restore --decisions-only` during a suspension.
- Admission by burst cost, disk space and memory; the smaller samples of a fill, beyond the campaign's P4.
- The station's choice of residency at a compaction, and the expiry of a code.

## Not covered

- A backup, a restore, a pinned version or a separate `stable` across a move.
- A move or a burst with full disks, with little memory, or on separate machines.
- Nodes or stations of release 0.5.0.
- The console, the scoring queue and the search kernels, beyond the campaign's scores.
