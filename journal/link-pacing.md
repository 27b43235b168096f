# One pacer for all bulk transfers

**Problem.** Release 0.6.0 paced only ranged downloads, with a controller for each request that began at 2 MB/s and
aimed at 20 ms. All other transfers took turns only while the node counted as congested, which is false once the
quorum needs its link. Live parts shared a queue with whatever TCP put there.

**Wanted.** Heartbeats, etcd and live parts first; a share for versions; at least 90% of an idle link at once, from 1
Mbit/s to several Gbit/s, with long paths, many senders, stalls and a starved process.

## The design

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Who paces | The sender, from `TCP_INFO`. It needs no protocol, so receivers of 0.6.0 are covered | The receiver knows all of its flows, but has no round trip from the kernel |
| What limits | `SO_MAX_PACING_RATE`, with the kernel's buffer as the write-ahead of a starved process | A window through `SO_SNDBUF` ends autotuning for good, and is capped at 208 KiB by default |
| Unit | One rate for each peer host, which outlives requests | One for each request ramps up again for each chunk, and misses bodies that fit in the buffer |
| Start | Unlimited until a queue forms | Any initial rate is wrong by a factor of 1,000 somewhere |
| Slow links | Below 4 MB/s, writers also send pieces of a few segments | See the first wrong guess |

`protocol/link_rate.py` decides, `link_pacing.py` reads the sockets, and `paced_writes.py` divides the writes.

## Controllers

`benchmarks/link_pacing.py`, single runs of 6 to 12 s, several at once on three cores. Percent of the link.

| Controller | 1 Mbit/s | 20 | 100, CUBIC | Remarks |
| --- | --- | --- | --- | --- |
| A sawtooth: rise to 8 ms, then stay below the delivered rate until the queue is empty (e0777e95) | 50 | | 86 | |
| The same with small writes | 46 to 68 | 74 | 90 | The smoothed round trip lags by 16 segments, so each cut went on after the queue had emptied |
| **Proportional, on the smoothed delivered rate** | 74 to 97 | 92 to 99 | 100 | |

| Later change | Before | After |
| --- | --- | --- |
| Above 40 MB/s, the shortest of three round trips counts. 2 Gbit/s, 2 ms, five stalls a second of up to 30 ms | 72% (plain TCP: 95%) | 94 to 97% |
| The increase accelerates with response times, not intervals. Simulated, 80 ms, p95 of the queue | 30 to 82 ms | Under 15 ms |
| A burst's time is no queue during the first second. 20 Mbit/s, from 0.25 to 1 s | 67% | 99% |
| A node that scores keeps its outgoing queue empty. Parts that arrive beside four outgoing transfers, p50 and p99 (67 ms alone) | 98, 192 ms; the transfers get 85% | 73, 110 ms; 71% |

**How hard to yield.** Three senders and four parts a second on 100 Mbit/s. A part takes 67 ms alone. Beside four
unpaced senders, its p50 and p99 were 400 and 528 ms.

| Target; reaction to a falling delivered rate | Parts' p50, p99 in ms | Three senders alone, BBR; CUBIC |
| --- | --- | --- |
| 6 ms; mild | 119, 314 | 99%; 93% |
| 3 ms; mild | 115, 209 | 99%; 99% |
| 6 ms; strong | 109, 176 | 88%; 73% |
| 3 ms; very strong | 80, 112 | 82%; 63% |

The target is 4 ms with the mild reaction. A sender that yields completely mistakes noise for parts.

## The share of a saturated link

A sender cannot tell other senders from other traffic, or either from a longer path.

| Option | Outcome |
| --- | --- |
| Accept a queue that stays for 2 s as the path | Kept for longer paths. Alone, it gave 3% beside CUBIC, whose queue rises after each dip, and BBR's dips often prevented it |
| A minimum rate from the blob's size | Not built. On a link that is too slow for it, that fills the queue for nothing |
| Compete after a second of starvation | Not built. One sender's competition starves the next, without end |
| **All senders drain, and compete, in the same seconds of the wall clock** | Chosen. A queue that survives most drains is foreign. Senders whose clocks differ by over 0.2 s get a longer queue, at worst that of plain TCP |

With three clients that send parts without a pause, one transfer gets 7 to 23%, and four get 27%. In a cluster, a replica
whose link is offered twice its rate in parts downloaded at 34 and 38% of it.

## Wrong guesses

- **The kernel spaces the packets.** It spaces bursts, and with a round trip below 0.5 ms those have up to 64 KiB at any rate:
  the whole queue of a 2 Mbit/s link. No socket option limits them.
- **A queue that stays is the path.** On the slow link of the fault tests, the pacer accepted a full queue and then saw none. Over
  100 ms with over 6% loss now ends every claim. At 2%, transfers stayed at 20 kB/s while parts took 90.
- **An increase for fairness is harmless.** Each sender's adds a segment to the queue. With many, the sum exceeded the target, became
  the path, and grew again. The drain now grows with the queue.
- **Keeping 70% of the peak between competitions is safe.** The noisy peaks of three senders add up to more than the link, which
  then never drained. It is now a share of the mean.
- **Bulk transfers were what starved the quorum.** [Most of it was the cluster's own repetitions](bugs/slow-link-stops-publishing.md).

## Results

[The benchmarks](../docs/benchmarks.md#bulk-transfers-beside-live-parts) have the pacer alone. In a cluster, a scoring node with 100
Mbit/s downloaded 123 MB while parts took 30% of its link. Both releases ran at the same time on three cores of a busy machine, with
three seeds. The new one also admits parts and downloads in chunks, so the gain is not the pacer's alone. A run has 45 to 115 parts
during the download, so its p99 is nearly its maximum.

| | Parts' p50, ms | p99 | Scored | Download, s |
| --- | --- | --- | --- | --- |
| No download | 61 to 66 | 191 to 305 | All | |
| 0.6.0 | 194, 443, 112 | 1,318, 1,962, 894 | 100, 73, 100% | 14.8, 14.2, 25.0 |
| Now | 145, 148, 149 | 567, 367, 439 | All | 14.2, 14.2, 16.2 |

## What stands in the way

- **A part still takes about twice its time.** BBR gives a part a window for the empty path, so even 4 ms of queue slows it, and it
  then hardly lengthens the queue. Only the receiver knows that a part is arriving; pausing its reads was not built.
- **The first seconds on a very slow link.** TCP's start puts 100 to 300 kB of each connection into the kernel before there is a rate. At
  1 Mbit/s behind a shaper with a short round trip, the queue overflows once, and the link is about 65% used from 0.5 to 3 s. With 24
  large transfers that begin together on 2 Mbit/s, it is 62 to 75% for 20 s.
- **Four senders on 1 Mbit/s** keep 130 to 230 ms of queue, since their minimum rates add up to 80% of it.
- **A long path starts as TCP does:** on 100 Mbit/s and 80 ms, 90% is reached after about a second with BBR, as without pacing, and two with CUBIC.
- Rates between senders differ by a factor of 2 to 10.
