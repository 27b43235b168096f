# Checking the upgrade from 0.5.0

## Rolling upgrades

`python -m refbank.testing.upgrade` ran on real processes with etcd and TLS, on 2 to 6 shared cores. Six stations and three
administrators of both releases inspected, uploaded, retracted, withdrew and reviewed throughout. Each row is one run.

| Cluster | Bank rows | Parts | Receipts | Removals | Slowest part | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 3 nodes | 20,000 | 7,075 | 414 | 632 | 2.3 s | 0 |
| 3 voters and 2 scoring nodes, with a changed runner | 20,000 | 20,215 | 821 | 1,262 | 2.8 s | 0 |
| 3 nodes, on the release's code | 300,000, full | 7,854 | 507 | 766 | 2.4 s | 0 |

In the second run each upgraded node also moved to free-threaded Python, one voter went back to 0.5.0 midway, and both
releases took backups of the mixed cluster. The load's parts have a timeout of 600 s, so a delay counts as no refusal.

## Programs of 0.5.0

| Check | Result |
| --- | --- |
| A comparison of signatures, commands, options, metrics and both OpenAPI files | Only `max_deleted_version` is gone |
| Its manual's programs and daily commands, its examples, and its tutorial with ResNet-50 | They work. Its `scripts/check_station.py` imports a module that has moved, so use this release's |
| Nine of its test modules for commands, the service and HTTP | 112 of 123 pass. Nine failures depend on internals or on the OpenAPI files, one on the columns of `status`, and one on a deleted part type's station reaching its successor |
| Its command line against an upgraded cluster | `backup` and `verify` refuse a ledger chunk of format 4, and `credential list` fails on a reviewer, as the changelog says |

The demo passes from a clone, from the wheel on Python 3.11, and from the git URL on 3.15. ONNX Runtime has no wheel for 3.15.

## The fixture

Its first test read the verdict counts through a node, and would have failed 90 days after the release, when a node deletes
them. A run with the clock 400 days ahead showed that. The test now reads the file. An index that chooses anchors by itself
compressed to 1.3 MB, so the fixture has one of 200 rows that was built with them.

## Repeated code

Nearly all runs of six or more lines that the source repeats are imports, signatures and options. Comparing syntax trees
found a retry policy written twice, which is now `retry_while_unavailable`. A helper for the five calls that run a worker
function on a part type's store saved no lines, and was dropped.
