# Replicas pass chunks on

**Problem.** Three storage nodes sent every copy of a version, while the scoring nodes' links sent nothing.
With 12 replicas of 133 MB on links of 100 Mbit/s, the downloads took 48 s, where one copy takes 10.7.
[At full size](time-at-full-size.md), the busiest bank waited 179 s for its 35 replicas.

All figures are from one machine, with a network namespace and a token bucket for each node, on 7 cores. Unless
a row says otherwise, it is one run that raises a published bank from 2 replicas to all nodes. The time runs from
the first byte until the route lists the last replica. 48 nodes keep those cores 80 to 90% busy.

## Who sends to whom

| 48 replicas, limit 10.7 s | Seconds | CPU seconds for each replica |
| --- | --- | --- |
| A chain in order of arrival | 20.0 | 1.5 |
| A binary tree | 28.7 | 2.0 |
| A swarm in which every receiver also reads from the three storage nodes | 16.1, 18.1, 18.2 | 2.0 to 2.4 |
| **A swarm in which the first eight do** | 15.9, 17.3, 17.5, 19.0, with the variants below | 1.9 to 2.3 |

The chain and the tree are [a patch](../experiments/chunk_chain.patch) of the swarm's choice of peers, so they
pay its two round trips for each chunk. A streaming chain could reach about 12 s. I rejected it for its faults:
all nodes behind a slow one see the same delay, and none can tell whose link it is. A tree sends two copies on each
inner link. The swarm needs no repair, since a source is asked only for as many chunks as it delivers.

| 12 replicas, of which one has the fault | The others' last, s |
| --- | --- |
| None | 12.5 |
| It sends at 5% of the rate | 12.2 |
| Its link has 10% in both directions | 12.4 |
| It is paused, or killed, after a third of the copy | 13.2; 12.4 |
| A storage node's link has 5% | 12.0 |
| None, at 1 Gbit/s, where the limit is 1.1 s | 2.4, of which 0.9 are the load and the heartbeats |

No healthy replica received over 2% more than the median one.

**Finding peers.** The plan would name them, but not for a draft, a compaction or a station's cache, and views of
it differ. The storage node that hashes a blob's chunks already sees all of its receivers, so it lists them.

**Choosing chunks.** A source tells how often it has sent each chunk, and the receiver takes the least sent. A
storage node thereby sends each chunk once before it repeats any, and a peer sends its newest first. I first meant
to append those counts to a chunk. They would then be one chunk's time old, in which 48 receivers choose the same
chunks. Letting the source choose saves a round trip, but two sources then choose the same chunk.

## Verification

| Option | Outcome |
| --- | --- |
| Chunk digests in the manifest | Not built. A new format, and stored versions would lack them |
| A list that a storage node signs | Not built. The manifest would not pin it |
| **The inner nodes of BLAKE3's own tree** | Works for every stored blob. The package has no interface for them, so Numba compiles the compression function: 3.3 GB/s, against the package's 5.0 |

Only storage nodes send offers. A peer's tree could be checked too, but not its size: the nodes of a higher level
also hash to the digest, and then no chunk would ever match. Each storage node that is asked hashes its own copy,
which finds corruption as the old sender did. The finished file is not hashed again before the load does it.

## The interpreter

[A worker process](fleet-downloads.md) cannot share its chunks with the node's listener without a second protocol,
and takes 0.5 s to start. Each connection now has a thread, whose one call to OpenSSL reads a whole chunk without
the GIL. That needed the client's side of TLS through `ctypes`, with its check of the host.

Two scoring nodes of one core each served 80 parts/s while both fetched 1.33 GB over links of 270 MB/s:

| The threads' niceness | p50; p99 during the download, ms | Download, s |
| --- | --- | --- |
| No download | 12 to 16; 28 to 57 | |
| 0 | 100; 586 | 10.1 |
| 5 | 28; 107, and 27; 105 | 12.6, 11.8 |
| 15 | 19; 80, and 19; 58 | 16.5, 17.1 |
| 5, and at most 70 MB/s | 22; 67 | 17.8 |
| 5, and one chunk in each request | 31; 94 | 12.0 |

I chose 12, that of the merges and of the former workers. Without parts, the download takes 5.7 s, of a possible 5.1.
On two cores each, the p99 rose from 19 to 46 ms to 34 to 54 at any niceness.

## The load

A base of 500,000 rows takes 1.0 to 1.7 s to open. Bases now arrive in the same order on all nodes, and each is
opened during the next download. With two bases of 66 MB, fetching both at once was no faster: 17.5 against 17.3 to
19.0 s.

## From the acknowledgement to all replicas

These include the overlap of a version's steps and the pacer. Each figure is a run with its own seed.
Release 0.6.0 took 77 s with 12 replicas, in one run that did not alternate with these.

| Replicas, link, rows | Seconds | Of which the downloads | One copy |
| --- | --- | --- | --- |
| 12, 100 Mbit/s, 100,000 | 20, 21, 23 | 12, 13, 13 | 11 |
| 48, 100 Mbit/s, 100,000 | 27, 29, 29 | 17, 17, 18 | 11 |
| 7, 20 Mbit/s, 40,000 | 32 | 23 | 21 |
| 7, 1 Gbit/s, 100,000 | 10 | 3 | 1 |

| One upload until published, s | 0.6.0 | Now |
| --- | --- | --- |
| 100 rows, 12 replicas, 100 Mbit/s | 0.40 to 0.43 | 0.43 to 0.51 |
| 1,000 rows, 12 replicas, no limit | 0.51 to 0.68 | 0.53 to 0.63 |
| 1,000 rows, 12 replicas, 100 Mbit/s | 0.84 to 1.06 | **1.00 to 1.78** |
| 1,000 rows, 44 replicas, 100 Mbit/s | 1.75, 1.92 | **2.47, 2.62**; without the pacer, 1.81 to 2.06 |
| 8,000 rows, 44 replicas, 100 Mbit/s | 67.9, 7.8 | 8.6, 3.1 |

Deltas of 1,000 rows are read whole, so their loss is the pacer's, on 15 short transfers from each storage node.
Chunks for deltas of 2 MB cost 0.3 s on a fast link, so the limit for a whole response is now 32 MiB for all
replicas together, and 0.5 to 4 MiB for each.

At full size, on machines that were 83% busy before any download, 1020 bases of about 1.2 GB took a median of
11 s, and at most 111 s; the slowest ran at 11 MB/s. A suddenly busy bank's new replicas took 55 to 65 s there,
because the threads waited for cores. That is the price of their niceness. At the slowest rate, a bank of
2M rows takes 4 minutes, but a first copy of 10M rows would take 20.

## What failed

- **Every receiver on every storage node** made 96 connections for each. Under a foreign load on the same cores,
  a storage node's event loop stalled for 10 s and heartbeats were lost. I blamed the pacer's small writes, but
  a run without the pacer lost them too. With eight direct receivers, the storage nodes' CPU time fell from 12 to 9 s,
  and their bytes from 590 to 330 MB.
- **Larger chunks** (127 or 64 for a base, instead of 254) saved little CPU time, and raised the duplicates to 4 and 10%.
  Asking an idle source every 40 ms instead of 10 saved more.
- **An overloaded replica as a peer.** Its chunks delayed its own acknowledgements, and its inbound rate fell from
  24 to 9 MB/s. It now refuses.
- **A read with `SO_RCVTIMEO` is not restarted after a signal.** It looked like a timeout, and cost that source.
- Twenty minutes of measurements were disturbed by 51 nodes that an interrupted run had left on the same cores.

## Left as it was

- Plants keep their one relay and its ranged reads, which rebuild bases from local rows. That relay passes bytes from
  the center on before it has the whole blob, and each receiver checks them only at the end.
- A restart does not resume a chunked download.
- From a storage node of 0.6.0, a large blob arrives on the event loop, since the workers are gone. That raises a
  scoring node's p99 during a compaction in the middle of an upgrade.
- The replicas of a site could rebuild a compaction's bases as plants do. That would trade the link for their cores.
