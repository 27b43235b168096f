# A storm of uploads

**Problem.** Of 7,200 stations that connect and upload at once, 0.5.0 acknowledges none. Handshakes and
thousands of uploads share the event loop with heartbeats and etcd's answers. Each late answer makes a client
probe and fail over, with 27 connections a station.

**Target, missed.** All 7,200 within 60 s on three nodes of 4 cores, with a live p99 within 1.5 times the
quiet one. The collapse and the false outages are gone. But about 1,700 are acknowledged, and the p99 is 3.4
to 3.9 times the quiet one. [Shared work](group-commit.md) later got all of them acknowledged.

## Steps

`benchmarks/uploads/storm.py` on 32 otherwise idle cores. The changes within a row were not measured apart.

| Change | Within 60 s | Connections a station | Live p99, ms |
| --- | --- | --- | --- |
| 0.5.0, six runs | 0 | 26 to 31 | over 1,000 |
| Handshakes on threads, nodes' first; 4 station requests an iteration; 16 upload slots; retry times | 433, 295, 343 | 16 to 21 | 73 to 237 |
| 32 requests an iteration; no probe beside a queued handshake; ledger calls fail over later in a storm | 1,142 | 3.2 | 42 |
| The same with a GIL switch interval of 0.3 ms; not kept | 1,072 | 3.2 | 41 |
| 48 slots | 1,403, 1,630, 1,713, 777 | 4.0 to 7.8 | 50 to 68 |

In the run with 777, the host withheld 173 CPU seconds. Its timeout was 240 s, after which 5,658 were
acknowledged. False outages were logged in three runs: one of the second row, where the host withheld 327
CPU seconds, and two of the third under a profiler.

## Wrong guesses

- **That fewer requests an iteration protect the node better.** Refusals then waited for seconds, clients
  took that for silence, and their new connections filled the handshake queue. A refusal must be fast.
- **That a small storm predicts a large one.** With 1,800 stations on one-core nodes, the second row
  looked finished: 1.9 connections a station against 4.8, and no false outage against 16 log lines.
- **That the benchmark could create its credentials through the API.** Each creation reads all earlier
  ones, and no run finished within 280 s. It now signs them itself.

A thread of its own for heartbeats and etcd was not built: their state belongs to the event loop, and
bounding its iterations ended the false outages.

## What limits it now

900 stations are acknowledged at 43 a second, for 83 ms of node CPU time each. In a storm the event loop
uses one whole core, and the other three are nearly idle. Shares of its samples, from py-spy:

| Work | 900 stations | 7,200, seconds 14 to 26 |
| --- | --- | --- |
| Native code of the loop itself | 37% | 14% |
| TLS of its outgoing calls and of etcd's client port, which it proxies even for itself | 15% | 6 to 13%, in new handshakes |
| Reading requests | 8% | 14% |
| Ingest, mostly the admission estimate | 12% | 3% |
| Accepting connections; first token checks | | 9%; 6% |
| `Node.get_state`, for each request and response | | 6% |
| Garbage collection | | 10% |

120 a second need batches: one ledger read, one replication call and one transaction for many uploads. The
node should also reach its own etcd by its socket. A live p99 near the quiet one probably needs ingest in
another process, since the dispatcher shares the GIL with a saturated loop.

Clients of 0.5.0 ignore the retry time and poll each second. A storm of those was not measured.
