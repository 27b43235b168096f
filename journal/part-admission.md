# A part is admitted before its body is sent

**Problem.** One scoring node behind 100 Mbit/s scored 64%, 9% and 2% of what its link carries at 1.5, 3 and 10
times that rate (24 clients, timeouts of 2 s). TCP shares the link among all bodies, so each takes longer than its
timeout. The node sees a request's header only after its body. Probes then go unanswered, clients take the node for
dead, and send the same parts again through gateways.

All figures are from one machine with `tbf` links and BBR, on 6 cores of a busy host, and from single runs unless a
count is given. The method is `benchmarks.scoring.overload`, or an outside script with the same links.

## Options

| Option | Result |
| --- | --- |
| Announce every part | Not built: a round trip and an exchange more for each part of an idle node |
| Send at once, and let the node stop the body | Only a reset stops one, and 1,000 stations would cause 1,000 handshakes. Kept for callers that cannot announce |
| TCP's receive window as the grant | Not built: an advertised window cannot be withdrawn, and a grown one holds a whole part |
| **Bounded credits, and announcements without one** | 99 to 106% at 1.5 to 10 times. Above 100%, the queue drained after the phase |

An announcement is the request's own header without the body, so the node also refuses a missing version or a wrong
part type before the transfer, and the two sides still alternate. Credits add up to a second of the link.

## How many bodies fill a link

A hundred slow senders on a fast link, and a hundred fast ones on a slow link, look the same. A fixed count fails for
one of them. Queue delay is invisible behind a switch with small buffers, and a newcomer has no unloaded time to
compare with. So the window is what arrives in 0.1 s and two round trips, and a trial admits half as much again and
keeps it if the rate rises. What went wrong, in order:

| Wrong guess | What happened | Change |
| --- | --- | --- |
| Bytes in the socket show the progress | Those behind a lost packet appear at once. A link of 12 MB/s showed 30, and trials succeeded until 45 bodies were in transit | Count the packets that arrived out of order |
| A body four times slower than another has a slow sender | BBR is that unfair. Every sender moved to the slow lane, whose trials succeeded by taking from the other | Only a granted body that found the link free marks others. Beyond a third of the link, a trial must raise the total |
| Credits may continue while nobody waits | At 1 Gbit/s, they circulated until 200 bodies were in transit | None while a saturated window is full |
| A waiting client may probe | Each probe needed a second connection over the full link. After 0.7 s, parts went to a gateway | Keepalives, one for each client; one for each request cost a loaded client too much |
| Hedges are harmless | With 12 replicas at half of 20 Mbit/s, 45% were scored, for good | A hedge gets only a free link, and few go out beside keepalives: 88 to 100% |
| A client may pause for a second after a refusal | A sole client would leave the link idle | It drops a share of its parts, and reports them as demand |
| The learned window should decay | Senders of 0.5 s a part then used 68 to 77% of a simulated link | It decays only while the rate holds, and a late body halves it |
| A queue of 0.4 s is enough | 32 threads with timeouts of 30 s would be refused, which 0.6.0 served | Until a first refusal, 128 parts may wait for half of their timeouts |
| One lane serves all slow senders | A tester's saturated plant cost three other plants 37 to 64% of their parts, and a pause of 1 s left a line refused for good | A sender passes the window if the link has room or its bodies run unhindered. A stall leaves no mark |

## The CPU as the limit

I first let grants wait for the workers too, for up to 4 s. That was a regression on separate machines. Stations
whose parts wait open further connections, probe and hedge. With 360 stations on three nodes of one core:

| At 1.2 and 2.4 times the capacity | Parts/s | Median, s | New connections |
| --- | --- | --- | --- |
| 0.6.0 | 591, 710 | 0.1 | 1,398 |
| Waits of 4 s, two probes and two announcements for a refusal | 484, 590 | 2.2, 4.5 | 3,120 |
| Waits of 0.15 s, and one exchange for a refusal | 660, 676 | 0.24, 0.29 | 1,814 |

Where the interpreter lock is the limit, even one announcement for each part halved a node's capacity. So credits now
continue in a CPU overload, and 0.6.0's probes and shedding do that job. Only a connection's first part waits for the
workers, and under 4% of the parts are announced. One node of three threads then served 872 and 897 parts/s at 872 and
2,180 offered, and 0.6.0 served 872 and 949, both with 3.06 ms of CPU time for a part.

## Results

The outside script gave 103% at each of 1.5, 3 and 10 times in two runs, and 88, 105 and 103% at 20 Mbit/s.

Shares of what the link carries. They span the last few commits, since there was no time to repeat each on the last.

| Case | 1.5 times | 10 times |
| --- | --- | --- |
| 100 Mbit/s, 24 clients; one client | 99 to 104%; 103% | 100 to 106%; 100% |
| 500 stations on new connections | | 97 to 104% |
| 20 Mbit/s | 85 to 94% | 92 to 106% |
| 1 Gbit/s, from three processes | 99% | 88% |
| Parts of 50 patches | 93% | 95% |
| A round trip of 100 ms | 87 to 95% | 67 to 98% |
| Clients of 0.6.0 | 96 to 102% | 64 to 83% |
| The Python client over HTTP | 96 to 103% | 76 to 86% |

At three times the link each, old and new clients got 52% and 44%. Twelve senders on links of 8 Mbit/s lost no part,
and neither did a quiet part type or a station beside a flood. Only BBR and Reno were available, not CUBIC.

## What stands in the way

- **The onset.** Credits that are out cannot be withdrawn, and an old client's first bodies come unannounced. Those
  time out together, which is the whole loss in the table's short phases.
- **One client process at 1 Gbit/s.** With 24 `Client`s and thousands of threads, its own interpreter lock is full at
  three times the link, and 65% are scored.
- **A link that the senders share.** Each node admits at least one body, and one of each new sender. Behind 100 Mbit/s
  at twice its rate, with 8 replicas, 47 to 71% of that link is used. Far beyond its rate, nothing is scored.
- **Senders that need 40% of their timeout alone** use 67 to 78% of a simulated link that they overload together.
- **Bodies that the node cannot delay.** A flood of HTTP posts without `Expect` cost a healthy line 19 of 50 parts.
  Counting them as at most half of the window, and stopping a sender whose bodies stall, raised that from none scored.
  Resetting a refused body after 2 ms instead of 50 gained nothing. The simulated link does not show this loss.
- **One background call takes a TCP share.** With live parts at 60% of the link and a flood of background calls, 3 to
  31% of the live parts were late. Pacing those bodies as bulk transfers was not tried.
- **Many paused clients.** 24 flooding clients that stop for 2 s in every 3 cost the others up to 9% of their parts.
