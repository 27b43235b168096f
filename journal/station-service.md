# The station service and the audit trail

## Problem

Verdicts needed Python in the line's program, and nothing recorded why a part had passed. The service
may add at most 3 ms to a verdict, and the trail nothing that a line would notice.

## The server

A station that answers at once isolates the HTTP layer. The three servers were called in turn with a
part of 800 x 256, on 2 cores of a machine whose load was twice its core count, client included:

| Server | Median | For 8 patches |
| --- | --- | --- |
| aiohttp, verdicts on a thread pool (chosen) | 3.48 ms | 2.33 ms |
| aiohttp, verdicts on the event loop | 3.42 ms | 2.10 ms |
| `http.server` with a thread for each connection, no checks | 2.37 ms | 1.33 ms |

I had expected the switch to the pool's thread to be the main cost. It is not, and on the loop one slow
verdict would block every other request. The blocking server saves a third, but has no chunked or
multipart bodies and is not meant for production. Most of each figure is the busy machine's time to
wake a process. On quiet Zen 5 cores the unchanged service added a median of 1.9 ms for `.npy`, 2.2 for raw
floats and 2.7 with the distances, and 3.6, 4.4 and 4.8 at the p99 (one run of 500 parts each).

`request.read()` copies a body twice into freshly mapped pages. One copy into a reused buffer took the
service's CPU time for a part of 4.9 MB from 13.4 to 5.3 ms, and for one of 0.8 MB from 2.4 to 2.2 ms.

Raw floats need `shape` and not only the dimension: a float64 body would otherwise be read as twice
as many float32 patches. A malformed body is decoded inside `inspect_part`, so it gets a verdict and a
record like any other part.

## The trail

A record in the station's database would wait for a sync's lock, and an append to a file on the
verdict's thread for a stalled disk. So records go through a bounded queue to a SQLite file of their
own, whose index finds a part ID and whose write-ahead log lets the command read beside the station.
The verdict's thread spends 0.01 ms, or 0.1 to 0.2 ms if it must wake the writer. Delaying the writer
by 5 ms, so that the response leaves first, changed nothing (2.85 against 2.99 ms added), and was
dropped. A crash loses the records of the last milliseconds.
