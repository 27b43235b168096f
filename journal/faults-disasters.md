# Disasters with decisions in the fault campaign (K82)

**Problem.** Testers found every bug of restores and recoveries by hand. The campaign's restores had one storage group,
no follower and no protected defect.

| Option | Outcome |
| --- | --- |
| Teach the history checker which decisions a disaster may lose | Not built: each of its rules about `stable` would need every source's age |
| A second cluster, with a model of a few rules | Chosen. It uses only public interfaces, so it also runs against 0.6.0 |

A run takes 16 random steps on two groups before each disaster, and may kill its follower at any of them. A disaster is a
restore, one with old disks, or a recovery from snapshots whose age differs by group. Then every upload is resent.

## Results

Seeds 1 to 7 with two disasters each, one node in each group, on an overloaded machine:

| Code | Runs with a violation | Violations |
| --- | --- | --- |
| 0.6.0 | 5 of 7 | Three times a protected defect scored as normal on `stable`. Twice an old disk's upload was lost and unlisted (K10) |
| This release | 0 of 7 | |

I did not trace the three to their bug IDs, and the model checks defects only after a disaster. On this release, one run
with three nodes in each group passed, and so did `restore_with_old_disks+decisions` beside the loaded cluster.

## Wrong guess

The model first required every line to resume. One stayed stopped: a lost change to `auto` had moved `stable`, and the
station had seen that version. The manual describes this as `promotion_lost`, so the model accepts that problem until the
operator sets the policy. The station's own reason is only "has no version=...", which does not name the cause.

## Not covered

Large banks, load or node faults during these disasters, plant nodes, stations' own uploads and known defects, a lost
deletion or revocation, new credentials, and backups on S3.
