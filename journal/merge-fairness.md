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

**Not measured.** The run ends after 7 minutes. The flood's first 202 contributions were published
within 4 minutes; the next 264 were still being merged after 206 s. It uses 8 concurrent uploaders,
not 720.
