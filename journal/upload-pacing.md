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
