# Uploads pause for a station's live parts

**Problem.** On a station's link, an upload of 16 MB or a sync's background requests delay each live
part that scores through the cluster.

An upload is written in pieces, with small buffers behind it, and pauses while a live part
of the same client is in flight. It earns 3 s of pauses for each second of sending, so it also
finishes beside a saturated line. A client without a recent live part writes as before.

`benchmarks/client_cost.py --link-mbit 100`: 40 parts beside continuous uploads of 16 MB, on a busy
host, one run each. Quiet parts take 77 to 82 ms, and an upload 1.8 to 2.0 s in every variant.

| p50 and maximum in ms | BBR | CUBIC |
| --- | --- | --- |
| 0.3.0 | 166, 281 | 158, 238 |
| Pauses, pieces and buffers of 64 kB | 114, 200 | 115, 138 |
| Pauses, 16 kB | 104, 125 | 97, 125 |
| **The same, growing with the rate** (quiet: 75, 85) | 93, 104 | |

What remains is in buffers that a pause cannot empty: the event loop's, and the link's own queue. A
piece grows to 1 ms of the measured rate, so that a fast link does not pay for 1,000 writes.

## Beside a local search

With a replica the link does not matter, but the GIL does. The loops that compute each uploaded row's
fingerprint and origin held it for 5 ms at each step of a search. They now pause every 256 rows.
`benchmarks/station_replica.py --phases sync --full-bank --row-count 500000 --part-rate 40`, in turn:

| ms | p99 during syncs | Maximum | Quiet p99 |
| --- | --- | --- | --- |
| Without the pauses | 21, 24, 36 | 41, 45, 42 | 5.2, 5.6, 5.3 |
| With them | 8.8, 11.7, 11.2 | 12, 16, 14 | 4.3, 3.8, 6.7 |

That still misses 1.3 times the quiet p99. In one trace, the slowest parts began beside the greedy selection,
which runs on all four cores and does not pause, and beside the next version's recalibration. The first runs
showed no gain, because the benchmark's own generator waited for the GIL.
