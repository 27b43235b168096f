# A flood of uploads to one part type

**Problem.** 720 stations upload 16 MB each to one part type. It gets one merge worker a node and
five minutes of backlog, and the rest is refused. In the first run, another part type's p99 rose
from 37 to 156 ms, and to 569 ms in the worst 10 s.

I found three causes and removed them together, so I have no separate figures. Afterwards the p99 was
52 ms, and 104 ms in the worst 10 s.

| Cause | Change |
| --- | --- |
| A refused client resent its 16 MB every second, to several nodes, which received and hashed them before refusing. | After a refusal, the client polls `GET admission` and resends only when there is room. |
| One part type's uploads could take a node's whole memory budget for request bodies. Eight uploaders cannot show this; I found it by reading. | A part type gets two thirds of the budget. |
| The measurement: with scheduler autogroups, the load generators shared one CPU weight with unrelated jobs, while each node had its own. | I ran the benchmark under `setsid`. |

**Rejected.** Refusing before the body is read would save the first transfer too, but a resend of an
acknowledged contribution must get its receipt also under overload, and that needs the digest.
A longer backoff alone still sends hundreds of megabytes a second with 500 waiting stations.

**To the end.** The first run stopped after 7 minutes and 466 uploads, at 60 GB of disk, which I
suspected to be waste. It was not: three copies of 12.2 GB of contributions, the other part type's
5.6 GB, and 2.4 GB of bases for each retained version. Task outputs and checkpoints add under 1 GB.
Dropping the bases of the two older retained versions would save a fifth at the peak, but a replica
that is cut off falls back on them, so they stay. runs-merging.md has the complete runs; for the one
on one machine, I hard-linked the nodes' equal blobs.

On separate machines, I added a second client with 48 parts/s and its own link, to separate the flood
from the network. Its p99 for each minute was 164 to 497 ms during the flood, with one refusal, and
297 ms in the minute after it, so that network could not resolve the question. Neither run had 720
concurrent uploaders.
