# Transfers that resume and stay behind live traffic

**Problem.** A first copy of a bank occupies a 100 Mbit/s link for 210 s. A node's download started
again from zero after any cut, a relay sent nothing before it had the whole blob, and TCP keeps a
link's queue full, which delays every part and heartbeat on it.

## Resuming

A download writes `<digest>.download`, and continues with a `Range` header at any node. The digest is
checked by reading the file once at the end (0.3 s for 1.2 GB). That needs no stored hash state, and
also catches a power loss that left zeros in the file.

A mismatch after a resumed transfer does not say who is at fault: an earlier node, the local disk or
this node. So the same node is asked once more from zero, and only that result is held against it.
Otherwise one bad partial file would send a station to the center for 10 minutes.

Transfers inside the storage group are unchanged. Acknowledgements depend on them, and they gain nothing.

## Pacing

Release 0.7.0 has [another controller](link-pacing.md), for all transfers.

| Option | Outcome |
| --- | --- |
| A configured rate for each plant | Not built. Its default would be wrong for almost every link. |
| A low-priority congestion control (`lp`, `cdg`) | The kernels at hand offer only `reno`, `cubic` and `bbr`. |
| The receiver paces its range requests | Not built. It needs several requests in flight, and CPU at the station. |
| The sender reads `TCP_INFO` and sets `SO_MAX_PACING_RATE` | Chosen. One stream, any HTTP client, and the kernel spaces the packets. |

The first controller passed its test against a fluid model of a queue, and failed on real machines.
Each row is the rate at six plants' relays, on 100 Mbit/s and 80 ms, with segments of 60 kB.

| Controller | MB/s |
| --- | --- |
| Target 10 ms over the kernel's `tcpi_min_rtt` | 0.4 to 1.2: most transfers at the minimum rate |
| Target 20 ms over the least smoothed round trip, which is forgotten after 5 s at the minimum rate; a cut of at most a fifth for few acknowledgements | 8 to 11 at five plants, 1.1 at one |
| A minimum of 60 segments a second, and an additive increase | 10.7 to 11.7 at all six, of a possible 12.5 |

- Pooled connections had been opened while the round trip was 2 ms, so 78 ms of path looked like a
  queue. A plant that moves to its backup link would have met the same.
- One 60 kB segment takes 5 ms to send, which was half of the target.
- At a low rate, the receiver delays its acknowledgement of a lone segment by 40 ms. That looks like a
  queue, which lowers the rate further. I inferred this from the round trip's variance, without a trace.
- Without the additive term, two transfers to one plant settled at 92 and 4 Mbit/s.

In the last row, the time to open a TCP connection over the link was 80 to 116 ms, and mostly under 90.
I did not measure it without pacing on those machines, whose congestion control was BBR. The price of
forgetting the base delay is that a transfer competes again after 5 s with traffic that fills the link.

## A node's own scoring

All transfers of a node take turns, one chunk of 256 kB in an iteration of the event loop, and rest nine
times their CPU time while the node scores. They hold no request memory and enter no scoring queue. The
effect on a scoring node's latency has not been measured.
