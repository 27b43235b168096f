# The independent promise check of release 0.4.0

## Problem

This release replaced a node's sockets, TLS and scoring queue, the client's health table and the
replicas' storage, and added packs, withdrawals, deletion and rollback detection. Its authors also
changed the fault tests. A reader who wrote none of that code checked the promises again, on one
machine of 32 cores with a load average of 100 to 200. No time below is a benchmark.

## The promises, and what checks each

| Promise | Check |
| --- | --- |
| P1 to P5, reviews, and a replica's verdicts | [The campaign's checker](../docs/internals/fault-tests.md), on every version and score |
| A retraction or a withdrawal holds through faults and restores | The campaign's load; `restore_with_surviving_nodes` |
| An old station disk never goes back a version, also without a quorum | `restore_line_disk`, `restore_line_disk_without_quorum` |
| After snapshots of all nodes, no number gets two digests | `restore_snapshots_of_all_nodes` |
| Rows on disk give an exact result or none | `corrupt_rows_on_disk`, `block_row_reads`; for nodes, a script below |
| Packs lose no blob | `damage_packs`, the `pack-*` failpoints, and the audit of every disk after each run |
| A resize is certified; a deleted bank never answers for its name's successor | `resize_while_merger_dies`, `reuse_deleted_name`; both are new |
| An upgrade under load refuses no part | `benchmarks/rolling_upgrade.py`, which is new; `--previous-release` |
| No silent pass after a stained calibration, a covered lens, blur or a held upload; stations work inside other programs | The reported faults' reproductions |

## Runs

Each run's faults were given with `--fault`, least-used first, so that few runs cover most kinds.
The first two were drawn. Answers are scores and verdicts.

| Commit | Store and seed | Faults | Versions | Answers | Violations |
| --- | --- | --- | --- | --- | --- |
| 0f4f712 | etcd 7101 | 12 | 427 | 20,934 | 105: see the findings |
| 0f4f712 | SQLite 7201 | 13 | 475 | 17,982 | 0 |
| a4a5254 with the new faults | etcd 7301 | 8 | 551 | 18,226 | 10: see the findings |
| a0e5106 | etcd 7401, `--bank-scale 300`: 99,420 rows | 7 | 77 | 8,291 | 0 |
| e920af5 with the filled banks | SQLite 7402, `--bank-scale 300`: 300,000 rows | 6 | 104 | 9,488 | 0 |
| c837f3a | etcd 7501 | 12 | 402 | 32,065 | 0 |
| 21f3346 | SQLite 7502 | 12 | 305 | 23,341 | 0 |
| e920af5 | SQLite 7504 | 12 | 131 | 12,450 | 0 |
| ae00c37 | etcd 7505 | 10 | 196 | 12,162 | 0 |
| ae00c37 | SQLite 7506 | 10 | 354 | 22,384 | 0 |
| ae00c37 | etcd 7507 | 10 | 200 | 8,872 | 0 |
| 83a21d3 | SQLite 7508 | 10 | 369 | 14,774 | 0 |
| 83a21d3 | etcd 7509 | 10 | 159 | 9,574 | 0 |
| 83a21d3 | etcd 7510 | 10 | 148 | 9,224 | 0 |
| 43c0aa0 | SQLite 7511 | 8 | 230 | 14,852 | 0 |
| 43c0aa0 | etcd 7512 | 8 | 149 | 9,771 | 0 |
| 43c0aa0 | SQLite 7513 | 6 | 281 | 16,829 | 0 |
| e920af5 | etcd 7701, starting on 0f6ea23 | 10 | 233 | 16,645 | 0 |
| All | 18 runs, 121 kinds of fault | 174 | 4,791 | 277,864 | 115 |

Seed 7402 was checked with an uncommitted variant of the float64 scan, in tiles and on 8 threads, and
that still took 30 minutes. `station-after-renumbering` was again not reached.

## Findings

None is in the product. All are tests that had stopped testing, or that predate a new rule.

| What happened | Cause | Fix |
| --- | --- | --- |
| Eight faults of a rejoin waited 90 s and were skipped, with only a warning | The campaign knew by their module's directory that they need an empty disk, and the module had moved | It goes by the failpoint's name; a test names them |
| 105 violations in seed 7101: "lost a part" | With the campaign's defect in the bank, a part that holds it would pass, and the whole-part check rightly refuses it | The checker accepts that only for a part into which the load put the defect, with that reason and exact distances |
| 10 violations in seed 7301: an empty upload | The load scales its uploads by a quotient of capacities, which the new resize fault made 0 | At least 1 |
| `--bank-scale 300` reached only 99,420 rows | The load fills a bank slowly | Scaled banks are filled first |
| `--previous-release` left out station replicas and the faulty station | It still assumed 0.2.0 | It assumes 0.3.0 |
| 38 of the safety rules no longer located their code | Refactoring | Each has its new code, and disabling it fails a test |
| Two of those rules could be disabled without a failure | Their test called the merger's shard loader; nodes and stations have their own now | The test runs on both |
| No test had most endpoints answer with other keys | That step was dropped when one endpoint with the station's own keys became sufficient | `test_a_running_replica_is_refused_by_most_endpoints_with_other_keys` |

Wrong guesses from reading the code: that an urgent search on top of a paused one shares its thread's
workspace (each takes its own from a pool); that a cancelled search frees its workspace under a worker
that has joined it (only the end of a step finishes a search); and that a busy worker can consume an idle
one's wake-up (it can, but it then wakes the next itself).

## Checks that the authors had changed

| Change | Verdict |
| --- | --- |
| Offline restarts pass `trust_stored_version=True` | As strict: that was the old default, and a new fault checks the new one |
| The line PC calibrates with `exclude_outliers=False` | As strict, by the old rule. The campaign recomputes no threshold under the new default |
| The audit of disks accepts packed blobs | As strict: it hashes each whole pack, and refuses a damaged one |
| The checker leaves withdrawn rows out of the certificate | It also requires a request for each, and that each acknowledged one is applied for good |
| A rejection survives `Restore` | Only for a snapshot, which has it |
| `test_cluster_identity.py` | Stricter: both tests run with `auto`, and `local` must stop too |
| `test_restores.py` | Weaker; see the findings |

## Scripts

- `benchmarks/rolling_upgrade.py` from 0f6ea23, to 0f4f712 and to 83a21d3: none of 961 and 931 parts was
  refused, two distances of each equalled a float64 scan, and each of 94 receipts was listed once.
- The same stations on three nodes with 300,000 x 256 rows on disk (c837f3a). In turn, a node's bases
  were overwritten in 3,000 places, deleted or truncated, and a node was paused or killed. None of 553 parts
  was refused or wrong. Three receipts seemed to be missing: the script had listed before their version
  was committed, and now waits for it.
- 15 concurrent callers of one TLS node with 4 workers and 150,000 rows, with 1 to 12,000 patches, all
  modes, cancellations and short timeouts: 1,544 answers with resident rows (0f4f712) and 1,219 with rows
  on disk (ae00c37), none wrong. No descriptor leaked. Memory rose by 200 MB in the first of three rounds, and by
  7 to 34 MB in each later one; [longer runs](release-review.md#memory-of-a-node) show no leak.
- Plain HTTP on the TLS port, TLS 1.2, a slow reader, 100 abandoned frames and a stalled one were each
  answered or closed, and left no descriptor.
- Of the 23 reproductions of reported faults in verdicts, promises and platforms, 22 pass on 0f4f712 or
  later. The other looks for a `memfd`, which no longer exists: stations share rows through the file cache.

Not checked: Windows, ARM, and a bank of 2M rows under faults. [Separate machines](faults-machines-0.4.md)
came later.
