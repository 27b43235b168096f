# The promise check of release 0.4.0 on separate machines

## Problem

[The first check](faults-release-0.4.md) of this release ran on one machine, and lists the promises. No
fault had damaged the rows of a node, and the check of 300,000 rows took 30 minutes. The receive path,
the placement and the stations' compaction changed afterwards.

## Method

Five storage nodes with etcd and TLS, and two scoring-only nodes in a plant, each on a 2-core virtual
machine. The plant's link had 40 or 80 ms, 0.1 or 0.5% loss and 500 or 200 Mbit/s. `shard_memory_bytes`
left the large bank's rows on the plant nodes' disks. One machine in the plant ran all clients:

- the campaign's two load processes, with their faulty stations, at `--bank-scale 5`;
- a fourth part type of 300,000 x 256 rows, with uploads, retractions, withdrawals and a defect;
- six stations: `"local"`, `"auto"` and `"cluster"` on a small and on the large bank, two of them with
  rows on disk. About every 40 s a load process was killed, and sometimes a station's disk emptied;
- an operator who mistyped capacities, and deleted a part type and reused its name.

The machines had power losses (one, all storage nodes, all machines, also during a rejoin), pauses,
partitions (also one-way), full and slow disks, damaged row files, an old and an empty disk, and a clock
jump. One was destroyed and returned empty, and one went through `cluster replace-node`. From the second run on,
faults overlapped. Every version's certificate and every answer was recomputed. The script is not
kept, since it depends on those machines.

## Runs

Answers are scores and verdicts. The counts omit aborted runs.

| Commit | Machines and seeds | Faults | Versions | Answers | Result |
| --- | --- | --- | --- | --- | --- |
| 02d8124 | Separate, 8001 | 60 | 503 | 57,782 | No violation |
| 02d8124 | One; etcd 8100 to 8115 | 178 | 4,771 | 245,161 | 8105 and 8109 aborted: findings 5 and 6 |
| 4d512f6 | Separate, 8002 | 31 | 265 | 39,669 | Findings 1 to 3 |
| 4d512f6 | One; SQLite 8300 to 8311 | 172 | 4,826 | 246,643 | 8307 aborted: finding 4 |
| 4d512f6 | One; etcd 8320, and 8321 starting on 0f6ea23 | 12 | 383 | 22,363 | No violation |
| b55fb11 | Separate, 8003 | 40 | 398 | 45,749 | No violation |
| b55fb11 | One; 9 of etcd 8401 to 8413, SQLite 8420 | 126 | 4,033 | 207,008 | No violation |
| 3ee1f97 | Separate, 8004 | 37 | 297 | 40,346 | No violation |
| 3ee1f97 | One; etcd 8500 to 8519, with all 208 kinds of fault | 196 | 4,951 | 284,582 | 8507 aborted: finding 7 |
| 3ee1f97 | One; SQLite 8600, 8610, 8620; etcd 8621 at `--bank-scale 30`; 8622 and 8623 starting on 0f6ea23 | 44 | 1,098 | 72,519 | No violation |
| 3ee1f97 and the fix of 7 | One; etcd 8507, 8700, 8701 | 18 | 565 | 32,415 | No violation |
| dc38eb9 and the fix of 7 | One; etcd 8811 at `--bank-scale 30` | 2 | 46 | 1,928 | No violation |

Seeds 8400, 8405 and 8410 shared a machine with 55% steal time, and were ended unfinished and unchecked.
So were 8813 and 8815, after 230 s; their logs were not read. After 3ee1f97, the product changed only in
its choice of an index's cells (e408043).
`station-after-renumbering` was again not reached; `tests/station/test_recovery.py` crashes there.

## Findings

No run lost an acknowledged write, or returned a wrong score, version or certificate.

| # | What happened | Cause | Fix | Regression test |
| --- | --- | --- | --- | --- |
| 1 | A plant's parts were refused for 28 s and for 67 s, although the center had intact replicas | Both plant nodes had damaged row files, the second time on full disks. A client left its site only for replicas that were down or behind | Any refusal but an overload counts, also when shards are grouped. The same faults then left no gap over 8 s | `tests/client/test_replica_choice.py` |
| 2 | `resize_part_type(timeout_seconds=180)` failed after 30 s without a quorum | Each of its requests had the default timeout | The polls get the remaining time. The first request keeps 30 s, so that the command fails soon on a stopped cluster; the script now repeats it | `tests/client/test_resizing.py` |
| 3 | The status kept reporting `peer_link_broken` for working links | After a member's replacement and a restart, etcd's gauge of that link was 2, and only 1 counted | Any positive value counts. A doubled link that then breaks may go unreported | `tests/metadata/test_peer_links.py` |
| 4 | A node on an old SQLite file did not show `metadata_outdated` | It checked the file only after a peer had recorded its boot. The only other running node had an empty disk, and a bundle from before this one joined | It also checks before that | `tests/metadata/test_returning_nodes.py` |
| 5 | A node exited at its start in `jump_clocks` | libfaketime makes `time.sleep` fail, which `subprocess` calls if a child is slow to exit | The fault replaces `time.sleep` | |
| 6 | A node exited in `serve_wrong_bytes_to_line` | The fault replaced `PYTHONPATH` | It extends it | |
| 7 | Stations judged nothing after a power loss without a network | An earlier fault had restored their disk without a sync, so the power loss emptied their calibration parts | A restored disk is synced. Those two faults alone (8700) failed before and passed after | |

The checker reported neither 1 nor 3: 67 s is within its 180 s. Listing every gap between answers, and
reading the status after the faults, found them.

Left as it is: a node that is removed during a compaction logs a `KeyError`. A voter that reaches other
members but not etcd's leader is not admitted until it does; the majority works meanwhile. At
`--bank-scale 10`, `corrupt_rows_on_disk` once waited over 130 of its 180 s for a compaction.

## The checker

- **Row files of nodes.** `damage_storage_node_rows` and `damage_scoring_node_rows` repeat the damage
  until a search has met it. With the rows' checksum disabled, the first gave 91 violations; the ones
  that I read were wrong distances.
- **Large banks.** A float32 product with a proven margin selects the tiles that get the float64 scan.
  With 300,000 x 256 rows and 46 versions the check still took 17 minutes on 8 cores. The script
  therefore scanned the first version during the faults (150 s), rescanned only the inputs near a
  changed row, and used five processes: 3 minutes for 38 versions.
- **Wrong guess:** that the audit could keep the slow link. It exports every version, 14 GB in the first run.

## Scripts on 3ee1f97

- `benchmarks/rolling_upgrade.py` from 0f6ea23, with 300,000 rows: 914 parts and 39 uploads, no violation.
- 30 callers of three TLS nodes, with 1 to 5,000 patches, cancellations and short timeouts, during 15 crashes and
  pauses: 66,169 answers, all exact. No descriptor leaked. A node's memory went from about 300 to 600 MB, as
  it did in a run half as long.
- An etcd cluster, a backup and a station's state from each of 7eaa334 and 0f6ea23 opened with the same
  digests, rows, ledger and threshold, and `verify` passed, also after a restore. The replica of 0f6ea23
  fetched no blob.
- The seven Python programs in the manual of 0f6ea23, its two examples and its daily commands ran. Its
  `check_station.py` needs `trust_stored_version=True`, as the changelog says, and a token newer than 0.2.0.

## Checks that the authors had changed

| Change | Verdict |
| --- | --- |
| `test_rollbacks.py` waits for another part type's versions instead of 3 s | As strict: it fails without the three guards against a rollback |
| One `wait_until` for all tests | The fault tests keep their timeouts. Some others went from 60 or 120 s to 180 s |
| `test_identity.py` has no case of a node without an identity | Such an answer is now refused, and a new test requires that |
| `test_shard_host.py` gives a disk room for another half bank | It follows a new reserve; the expected counts are the same |
| `test_downloads.py` expects fewer bytes for a station's base | It follows the new rule, and the fallbacks have more cases |
| `test_replica_choice.py` sends 2,000 parts instead of 100 | The test was wrong: it failed half of its runs by chance |
| `test_frame_connections.py` has a send buffer of 128 instead of 32 kB | As strict: its stalled reply has 12 MB |
| `test_plants.py` allows a station no codes over the link | Stricter |
| `test_peer_links.py` makes the hub etcd's leader | The test was wrong: with another leader it timed out |

A second reader found the last one, the tiled scan and the fixes of 5 and 6 as strict as before.
