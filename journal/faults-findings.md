# What the independent promise check found

## Problem

The check lists what the requirements and the manuals promise, records clients under faults, and
tests the record against each promise. Its author wrote none of the product and fixed nothing.
The method is in [faults-checker.md](faults-checker.md).

## Findings

No run lost or duplicated an acknowledged contribution, or returned a wrong score or certificate.
All seven findings were about liveness or repair.

| # | Found by | What happened | Cause | Fix | Regression test |
| --- | --- | --- | --- | --- | --- |
| 1 | `drop_connections_one_way`, SQLite seed 1, ea8e09f | A part type published nothing for 190 s with 3 healthy nodes | Two nodes that nobody could connect to took the lease in turn; their inbound heartbeats made them look live | Liveness needs a reply; merge retries back off | `block_merger_connections` |
| 2 | `fill_minority_disks`, SQLite seed 1403, b0f0d62 | Stations were refused for 180 s while publishing went on | Both replicas had full disks and stayed in the placement, so floors passed them | `NodeState.can_write` | `fill_replica_disks` |
| 3 | `block_replica_disks`, seeds 51 and 52, a85bc1d | No publication and no uploads for 180 s | A merger with a hung disk renewed its lease through other etcd members | The disk monitor; a stalled merger gives up | `block_replica_disks` |
| 4 | Separate machines, 54bad23 | A node stayed an etcd learner for 3 minutes, and blocked another's rejoin | Its etcd ran under a member ID other than the listed learner's, and a learner never counted as failing | The supervisor replaces such a member | `tests/metadata` |
| 5 | Separate machines, 54bad23 | A part type refused uploads and published nothing for 383 s, until I killed the merger | A peer lost power and was back within the liveness timeout. No FIN or RST was sent, so the merger waited for a reply, with a timeout of an hour | TCP keepalive and boot IDs | `reboot_silently` |
| 6 | `drop_connections_one_way`, SQLite seed 1402, b0f0d62, and again on 78be5dc | Like 2 | The replicas answered heartbeats but could not connect to fetch a version | `NodeState.can_load` | `block_replica_connections` |
| 7 | The final repair check, seed 802, b0f0d62 | A corrupt blob was deleted and still absent 250 s later | A running repair overwrote the scrubber's request for another | `BlobStore.corrupt_count` | `tests/server` |

The causes of 4, 5 and 7 were inferred from logs and code; `reboot_silently` then reproduced 5.
A stopped merge worker also blocked its part type for 63 s, which broke no promise; it is now 6 s.

## Promises in the manuals, beyond P1 to P5

| Promise | Checked by |
| --- | --- |
| A resend returns the original receipt, however late or renumbered; other content is a conflict | The workload, in every run |
| Retraction keeps the entry, removes the vectors, and survives resends | The workload, in every run |
| `top_count` is exact; `version=` rescoring is exact on old versions | The workload, in every run |
| `certified_factor` is at most `2 (1 + epsilon)` | Every version |
| A fault causes no error other than `UnavailableError`; a verdict never passes without distances | Every call |
| A station's approvals survive a crash, and recheck covers all of them | The final audit of each run |
| A node with an empty, old or corrupt disk rejoins unaided; blobs are scrubbed and repaired | After each fault, and at the end |
| A rolling restart refuses no query | `restart_in_turn` |
| A plant with scoring nodes inspects while cut off, also after their restart | `cut_off_plant` |
| Nodes can be added, removed and replaced under load | Three membership faults, through the API |
| A part type needs a majority of its storage group | `tests/faults/test_storage_groups.py` |
| No decision depends on wall clocks | `jump_clocks`; `date -s` on separate machines |

Not checked independently, only by their authors' tests: backup and restore, `cluster recover` (the
checker requires consecutive version numbers), access control, monitoring, calibration's
false-reject rate, the station's quarantine and disk budget, and P5 at full bank size.
