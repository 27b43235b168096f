# The baseline

The tag `baseline` is commit `6286a45`, the first on which the demo and every run below passed.
Later commits are compared with it by running `python benchmarks/cluster.py` in both checkouts.

Hardware: 24 of the 32 cores of an AMD EPYC Zen 5 virtual machine, at a load average of 30 to 40
from other jobs. One run each, so expect noise, above all in the latencies.

## 2M rows, clustered: `python benchmarks/cluster.py`

| Figure | Value |
| --- | --- |
| Merge: 720 contributions of 4,000 rows, five levels, from the first upload | 217.5 s, 504 core-seconds |
| Radius / centralized greedy | 1.0000 (0.463185 both; greedy took 90 s) |
| Parts per core-second, all server processes, at 240 parts/s with 3 merges in 60 s | 81.6 |
| p50, p99 at the client | 17.3 ms, 71.9 ms |
| Refused | 0 of 14,388 |
| Patches that differ from float64 brute force | 0 of 2,083 |

## Radius with every level reducing

At 1.44 times the capacity only the root reduces, so the tree *is* centralized greedy and the ratio
is exactly 1: that check cannot fail. These runs use `--capacity 2000 --row-count 600`, where the
first level already exceeds the capacity. The limit is 1.05.

| clustered | overlapping | isotropic | diffuse | magnetic tile |
| --- | --- | --- | --- | --- |
| 1.0137 | 1.0088 | 1.0094 | 1.0065 | 1.0071 |

Each also scored for 10 s with about 1,000 patches checked and none wrong. `refbank demo` passed in
62 s on two cores. On an earlier commit (`01cecf8`), the tile features also ran with a 100,000-row
bank.

## What stood in the way

- **Threads made the merge ten times slower.** On `01cecf8`, the root merge selected 172,000 of 2M
  rows in 200 s on 24 threads, while one thread selected 140,000 of 200,000 in 19 s. py-spy showed
  58% of the wall time in `Thread.start`: every index build, even of 100 rows, created a pool. A
  persistent pool and no threads for small work brought the whole merge to 218 s.
- **Input that fit the capacity still ran the full greedy.** It now needs only a self-search.
- **Small contributions do not form one tree.** With 40 rows each, the scheduler publishes before
  all 720 have arrived, and the last version has four levels. The benchmark fails such a run.
