# Uploads share their work

**Problem.** Three nodes acknowledged 43 uploads of 64 rows a second, and 7 of 4,000 rows. The targets are
400 and 50. A small upload cost 31 ms of the three event loops and 81 ms in all: five etcd calls, six calls
between nodes, about 30 hops to threads and 18 syncs.

**Roofline**, on one Xeon core. A small upload needs three durable files of 64 kB and three entry copies
(0.5 ms), a request (about 0.5 ms) and a screening (0.6 ms): about 2 ms, or 1,500 a second on three event
loops. A large one moves 20 MB through TLS and is written four times, about 25 ms, or 120 a second. The merges
take about 10,000 rows a second for each node, so either target is a burst, which admission ends.

## Who groups them

The plan was that one node owns a part type's screening and sampling, and commits its uploads.

| Option | Result |
| --- | --- |
| An owner | Measured by sending each part type's uploads to one node, so without a forwarding hop: 92 a second against 178 on one part type, since one event loop does it all. Over 30 cold part types, 61 against 43, with a third of the references to fit |
| Each node groups by part type | Not built: over 30 part types, 400 a second are 4 for each node and part type |
| **Each node groups below the ledger, across part types** | Chosen. The steps of one upload, its conditions and the stored formats are unchanged, and nothing has to fail over |

`BatchedStore` unites transactions that do not conflict. If the union fails, one read finds those that have
failed, and the others are sent again. The limit of 128 operations gives 11 reads or 17 appends to a union on
one part type, and about 5 reads over many. etcd's nested transactions would raise that, but SQLite has none.

## Steps

Single runs. The first three rows are on four shared cores for all processes, and the others on nodes of 4 cores.

| Change | Result |
| --- | --- |
| Screening searches only rows whose norm or share could make them outliers; same decisions | 5.6 to 0.7 ms for 64 rows, and 29 to 4.0 for 4,000 |
| Also one read in place of three, united transactions, blobs inside batched store requests, and one admission for 64 small uploads; not measured apart | 40 to 178 a second; event loops 31 to 5.5 ms |
| Eight large uploads share a timed search | Indexing the sample still took 14 s for 240 uploads. Hence a sample of a quarter, until an upload may be refused |
| The above, on three nodes of 4 cores | 178 a second; 43 over 30 cold part types; 27 of 4,000 rows; 5,873 of a storm's 7,200 |
| Writes in a worker process, lookups on one thread, screening on the event loop, no early merges in a flood | [The benchmarks](runs-before-0.6.md#uploads) |
| Large blobs inside the store request too; not kept | Event loops 82 and 86 ms against 97 and 88. It holds each blob in memory, and cannot be hedged |

A node spends at most a quarter of a core on screening references, after a first 10 s. Beyond that it reuses
one until the accepted rows have doubled, but never to hold an upload, and never after a removal.

Before all of it, those nodes acknowledged 28 small uploads a second and 10 large ones, on Python 3.11. The
last comparison therefore also changes the interpreter: its run on 3.11 reached its limit of 130 s for four
cases without output, while the host withheld 133 CPU seconds. Alternating on four overloaded cores, with real
rows and 3.11: 13 and 19 a second before, and 90, 87 and 112 after. A third run before reached its timeout.

## What limits it now

Both targets are missed: about 320 a second, and 25.

- A small upload takes 7 ms of the event loops, which are then about 75% busy. Not tried: reaching the node's
  own etcd by its socket, a longer batch window, and fewer tasks for each request.
- A large one takes 85 to 97 ms of them, for five requests and three transfers through TLS. Those transfers
  belong on other threads, and a fast link needs no pieces. The three nodes also shared one disk.
- In a storm the live p99 is 4.0 times the quiet one with the GIL, and 2.1 times without. The run with the GIL
  logged two lines of a lost node or quorum, whose cause was not examined.

## Wrong guesses

- **That three times the cores would give three times the rate.** They gave the same 178, with the event
  loops 43% busy. An upload made about 140 calls that release the GIL, and on separate cores each exchange
  wakes a thread: 12.7 ms of threads' CPU time against 6.9 on shared cores.
- **That a coarse sample can be discarded when it refuses.** The uploads that are not yet in the polled tail
  then lost a cost that was known to be high. A result now counts until a precise one replaces it.
