# Where a real part's time goes in a node

**Problem.** On 2M real rows, no rate held a p99 of 100 ms. On 16 AVX2 cores, the p99 was seconds and parts were
refused at 12 parts/s, and nobody knew why.

## The first breakdown

`benchmarks.scoring.rate` on 2M real rows in two shards, with TLS, merges and Python 3.11; one trial of 20 s at each
rate. The node had 10 virtual Zen 5 cores, since no more were free, and their sibling threads were busy. It exports the
phases as metrics, which `benchmarks/scoring/phases.py` reads.

| ms | 12 parts/s: typical | Slowest 1% | 24 parts/s: typical | Slowest 1% |
| --- | --- | --- | --- | --- |
| Client: encode, encrypt, send, decode; the mean | 6 | | 7 | |
| Receive and decrypt | 1.9 | 3.1 | 2.8 | 9.4 |
| Queue | 45 | 205 | 70 | 220 |
| Search | 47 | 43 | 43 | 44 |
| Reply | 2.2 | 0.6 | 2.4 | 2.0 |
| **Latency at the client: p50; p99** | 103 | 245 | 112 | 282 |
| The search's CPU time | 189 | 163 | 184 | 171 |

The slowest parts are no slower to search. They are the last ones of a line that arrived just after another line.

**The limit.** A part takes 125 ms on one core, and 182 ms when all ten search separately, since virtual cores share
physical ones. So a line of six needs L = 109 ms of this node. An ideal queue gives all cores to the oldest part. With
two lines, it has a p50 of 0.6 L and a p99 of 1.7 L: 65 and 185 ms. The node took 1.6 and 1.5 times that.

| One search, with timers in the kernel; ms | CPU | Threads waiting before it | Elapsed |
| --- | --- | --- | --- |
| Select the cells | 0.4 | 0 | 0.4 |
| Seeds in the nearest shard | 5.0 | 0.2 | 2.5 |
| Project into both shards | 7.4 | 2.2 | 2.3 |
| Scan both shards | 170 | 0.3 | 32.7 |
| Last round | 0.1 | 1.6 | 0.1 |

The threads compute for 97% of their time in a search, and neither disk nor network matters. The scan is therefore the
first loss ([search-leaf-planes.md](search-leaf-planes.md)), and the order of service the second.
