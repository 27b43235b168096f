# Leads on scoring and the status that led to no change

| Lead | Result |
| --- | --- |
| A node that is removed during a compaction logs a `KeyError` | Commit 6341c8c had fixed it before 0.4.0 |
| `verify` excuses a repeated sequence if a node's clock was behind | [Fixed](bugs/verify-trusts-clocks.md) |
| A program that saves its BLAS thread count during an index build restores 1 | Open. OpenBLAS has one count for the process, and a restored 1 looks like a chosen one. Removing the limit was tried on 100,000 rows: the index had other bytes, so a subscriber could not rebuild a base, and the build took 3 to 5 times as long on busy cores. Only training without BLAS, or in another process, would avoid it |
| Values near 1e-20 slow a merge | Not examined here |
| A lagging replica might make a fan-out fail | Reproduced with mock nodes, and [fixed](bugs/lagging-replica-blocks-fan-out.md) |
| `score_old_version` builds indexes outside `shard_memory_bytes` | True, one at a time for each part type; unchanged |
| An `AsyncClient` on the caller's uvloop logs "Fatal error on SSL protocol" under faults | Not reproduced. The handler of that loop belongs to the caller |
| A restart of all scoring nodes takes over a minute to settle | No stuck state in one run with 3 scoring nodes and 4 small banks. They had their banks after 6 s, and the storage node that stood in left the routes after 20 s, as the handover prescribes. Large banks were not run |
| Resident memory rose in a run with faults | Not measured again |
