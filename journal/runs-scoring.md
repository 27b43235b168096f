# Runs of scoring on one machine

These are the runs behind the manual of commit 0f6ea23, with their circumstances and missed targets.
[The benchmarks page](../docs/benchmarks.md) has the current figures.

These runs put all nodes and the load on one 32-core virtual machine, without TLS. See
search for one core and its roofline, fleet for separate machines, and the
command line for each interface.

```sh
make benchmark FEATURES_DIRECTORY=features    # the one-core table and those of "At the limits"
```

The load is open loop, in lines of 6 cameras that trigger together, with half of the parts defective.
Latency counts from the scheduled arrival. CPU time is that of all server processes, merges included.
Runs with merges compare about 2,000 patches with a float64 scan, and none differed. The hosts had
other tenants, so the tables list every run.

## Against the baseline

`python benchmarks/cluster.py --skip-greedy --directory data`, alternately in this checkout and in
that of the baseline, commit 6286a45, on an AMD EPYC Zen 3 (AVX2). Three nodes score 240 parts/s
against 2M `clustered` rows, and publish a version every 20 s. Only the first run builds the bank.

| | Baseline | Now |
| --- | --- | --- |
| Parts per core-second (target 60, stretch 100) | 23, 29, 26 | 105, 103, 102 |
| p50, ms | 78, 43, 46 | 16, 15, 15 |
| p99, ms | 2,532, 80, 186 | 36, 31, 32 |
| First version from 720 x 4,000 rows, s | 335 | 179 |

The medians differ by a factor of **3.9**. Expect a smaller one with AVX-512, where the baseline
was [much faster](baseline.md).

## At the limits

`benchmarks/cluster_scoring.py` pins five nodes to their own cores, raises the load until 1% is
refused, and then runs at 70% of that peak.

| | Target | `clustered`, three runs | `overlapping`, two runs |
| --- | --- | --- | --- |
| Banks of 2M rows, with Zipf traffic | | 2 | 1 |
| Server cores | | 10, Zen 3 | 20, Zen 5 |
| Peak, parts/s | | 963, 891, 910 | 507, 479 |
| Parts per core-second, with merges | clustered 60 | 101, 102, 96 | 19.7, 19.5 |
| p99 without merges, ms | 100 | 58, 53, 61 | **148, 157** |
| p99 with merges, ms | 100 | 64, 65, 74 | **719 with 75 parts refused, 155** |
| p99 during publication / without merges | 1.5 | 1.27, **1.83, 1.57** | **1.62**, 1.03 |
| A node killed: p99 of the worst 10 s, ms | 250 | 70, 66, 94 | 230, 241 |
| A node paused: the same | 250 | 113, 105, 107 | **876 with 8 parts refused, 251** |
| Twice the peak offered: share of the peak served | 90% | 97%, 106%, 94% | |
| Median time to `OverloadedError`, ms | | 7, 6, 6 | |
| A scoring node's memory / float32 bytes | 1.3 | 1.26, 1.27, 1.28 | **1.35, 1.38** |

Bold figures miss their target ([causes](scoring-queue.md#limits)). Memory stays flat in
the overload. A station's first refusals take over a second, until its retry budget is spent. The
memory ratio includes the interpreter and the retained versions.

### Data that prunes less

Parts per core-second at 70% of the peak, without merges, beside one thread that searches the same
rows as a single index. The target is 70%. These ran on a busy AMD EPYC Zen 5.

| Bank | Server cores | One thread | Cluster | Share | p50, p99 in ms |
| --- | --- | --- | --- | --- | --- |
| `overlapping` | 20 | 29.6, 35.6 | 21.0, 19.7 | 71%, **55%** | Above |
| `isotropic` | 5 | 16.9 | 16.3 | 96% | 100, 304 |
| `diffuse` | 5 | 3.7 | 3.4 | 92% | 377, 972 |
| Magnetic tile, 648,000 rows | 5 | 11.2 | 10.9 | 97% | 152, 472 |

None of these holds a p99 of 100 ms at that load. One search takes 45 to 300 ms of a core, and six
arrive at once. Nodes with several cores split a search, at some cost in CPU time. If a line needs
only verdicts, use `top_count`.

## Beside a faulty station

```sh
python benchmarks/fairness.py --tls --period-seconds 5 --round-count 3 --faults flood-parts
```

Three nodes of 2 cores score 216 parts/s for 108 stations, against two banks of 200,000 rows, over
TLS. One more credential misbehaves for 5 s at a time, so the figures include each fault's onset. Four
such clusters ran at once on a 32-core AMD EPYC, whose undisturbed p99 varied from 59 to 199 ms
between runs. **No healthy part was refused, and no distance was wrong.**

| Fault | p99 / undisturbed p99 of the worse part type, each run (target 1.5) |
| --- | --- |
| A camera at gain 1,000 | 1.41, **1.55** |
| 64 parts at a time for each node | **1.53, 1.83**, 1.10 |
| 32 parts at a time for each node, over plain HTTP | **1.71, 1.74, 1.68** |
| Bulk calls | 1.23, 1.35 |
| Calls at gain 1,000 that are abandoned after 0.1 s | 1.47, **1.87, 1.95** |
| 6 stalled bodies on each node | 0.99, 1.16, 1.03 |
| About 90 stalled bodies on each node | **1.52, 1.80** |
| About 120 idle connections to each node | 1.04, 0.86 |

Bold figures miss the target. With no faulty station, a core-second served about 9% fewer parts than in
release 0.2.0 (median 124 against 136, at 200 parts/s on 4 cores of a busy machine), and the p99 was 68 to
109 ms against 52 to 97. Offered 700 parts/s, those cores served 270 to 465 against 394 to 603; other work
on the machine explains an unknown share of that difference.
The [journal](fair-scheduling.md#on-a-machine-without-other-work) has every run.

## Bytes

A part of 819 kB crosses the network once, and is received into the buffer that the search reads.
The reply has 13 kB. A 10 Gbit/s link therefore limits a node to 1,500 parts/s. One thread of a node
handles all its connections, at 1 to 3 ms a part under load, so many nodes of 4 to 8 cores serve
`clustered` data better than a few large ones.

## Speed of the interfaces

One caller at a time scores against `clustered` rows, by default 200,000 x 256. The caller and two
nodes share 2 cores of an AMD EPYC Zen 5 virtual machine on a shared host. Each cell is the range of
three rounds' median, in milliseconds, from `python benchmarks/interfaces.py`.

| Options | Patches | `Client` | `AsyncClient` | HTTP | `refbank score` |
| --- | --- | --- | --- | --- | --- |
| None | 1 | 1.3-1.6 | 1.1-1.9 | 1.9-2.4 | 616-701 |
| None | 800 | 7.0-9.3 | 7.0-7.3 | 7.7-8.3 | 521-654 |
| None | 51,200 | 248-279 | 224-286 | 278-401 | 874-945 |
| None; the run with TLS | 800 | 8.6-9.3 | 8.4-8.9 | 8.3-9.2 | 584-746 |
| `--row-count 1000` | 800 | 7.4-8.1 | 5.1-7.7 | 6.9-8.0 | 705-742 |
| | 51,200 | 246-280 | 215-285 | 436-575 | 951-1,134 |
| `--row-count 2000000 --node-count 1` | 800 | 11-14 | 10-14 | 11-15 | 760-936 |
| | 51,200 | 323-390 | 262-370 | 300-516 | 1,104-1,314 |
| `--dimension 64` | 800 | 7.7-8.4 | 6.0-8.2 | 7.1-8.9 | 696-802 |
| | 51,200 | 159-178 | 175-197 | 94-161 | 845-982 |
| `--dimension 1536 --row-count 50000` | 800 | 40-46 | 42-48 | 34-45 | 816-850 |
| | 51,200 | 2,662-2,937 | 2,696-2,934 | 2,555-2,846 | 3,603-3,939 |
| None; the AVX2 path | 800 | 11-14 | 12-13 | 12-14 | 686-862 |
| | 51,200 | 420-476 | 383-465 | 401-505 | 1,151-1,290 |

`--schemes http` omits the second cluster, which uses TLS. For the AVX2 path, set
`NUMBA_CPU_NAME=haswell NUMBA_CPU_FEATURES=+avx,+avx2,+fma,+bmi,+bmi2`.

TLS adds about 1 ms of server CPU to an 800-patch part. A command spends most of its time on importing
libraries, so give `refbank score` a batch, and use a client or HTTP for live parts.

## The search alone

Milliseconds per 800-patch part on one core, against 2M rows of 256 dimensions. Half of the parts
are defective, and every answer is checked. The hardware is one virtual core of an AMD EPYC (Zen 5)
whose other cores were overloaded, which made both the search and the flat scan up to 1.4 times
slower. Three rows were measured at a time.

```sh
OPENBLAS_CORETYPE=SkylakeX taskset -c 0 python benchmarks/search.py --features-directory DIRECTORY
```

| Bank | ms (range of runs) | Flat scan, ms | Speedup (target) | Over Panorama | Verdict mode, ms | Build, s | Memory |
| --- | --- | --- | --- | --- | --- | --- | --- |
| clustered | 7.5 (5.1-8.2) | 7,390 | 984x (1,000x) | 55x | 4.4 | 24 | 1.19x |
| clustered, merged | 5.4 (5.0-6.6) | 7,281 | 1,353x | | 3.2 | | |
| overlapping | 38 (30-44) | 7,690 | 201x (200x) | 50x | 19 | 20 | 1.21x |
| overlapping, merged | 40 (35-51) | 6,953 | 173x | | 21 | | |
| isotropic | 61 (39-73) | 7,229 | 118x (150x) | 70x | 11 | 20 | 1.27x |
| isotropic, merged | 63 (51-80) | 7,222 | 114x | | 11 | | |
| diffuse | 271 (253-290) | 7,138 | 26x (25x) | 38x | 71 | 15 | 1.28x |
| diffuse, merged | 289 (239-324) | 7,304 | 25x | | 59 | | |
| tile, 0.71M rows | 80 (67-91) | 2,737 | 34x (30x) | 65x | 16 | 9 | 1.29x |
| tile, merged, 0.57M rows | 76 (70-87) | 2,044 | 27x | | 22 | | |
| unprunable | 1,555 (1,413-1,571) | 7,099 | 4.6x (6x) | 110x | 121 | 14 | 1.27x |

- A **merged** bank is certified from 1.25 times its rows in three versions, and loaded as a node
  loads it: two shards with their deltas and removed rows. The others are raw samples in one index.
- The **flat scan** is the faster of Faiss `IndexFlatL2` and NumPy. **Panorama** is Faiss
  `IndexIVFFlatPanorama` with PCA at the least `nprobe` without a miss, timed on every 40th patch.
- **Verdict mode** returns the top 5 distances. **Memory** is relative to the float32 rows.
- **tile** is ResNet features of the magnetic tile images by Huang et al., 784 patches each.
  `benchmarks/tile_features.py` writes them to `DIRECTORY`; without that option, tile is skipped.
  This table's bank held other exposures of the parts' tiles. The benchmarks now hold out whole
  physical tiles, which takes 70 to 100 ms a part.
  **unprunable** is one isotropic Gaussian.

### Roofline

Under that load, the core did 235 to 341 G int8 multiply-adds a second (below: 330 G) and read
15.5 GB/s. With quiet neighbors, it reaches 390 G and 29 GB/s.

| Per part | G multiply-adds | MB of codes | Limit, ms | Measured, ms | The rest is |
| --- | --- | --- | --- | --- | --- |
| clustered | 0.04 | 20 | 1.3, memory | 7.5 | Latency of dependent reads of 1-2 KB |
| overlapping | 1.3 | 84 | 5.4, memory | 38 | Projections into foreign cells; refining defective patches |
| isotropic | 10.4 | 527 | 34, memory | 61 | 32 ms of arithmetic, mostly in a few popular cells |
| diffuse | 38 | 551 | 116, arithmetic | 271 | Tests after each stage |
| tile | 9.4 | 84 | 28, arithmetic | 80 | Tests after each stage |
| unprunable | 410 | 528 | 1,241, arithmetic | 1,555 | |

### Threads

From `benchmarks/search_threads.py`, against two shards of 1M rows, with parts back to back. This
virtual machine was idle, but up to 3.4 times slower than the one above.

| Median ms a part (CPU time relative to one thread) | 1 thread | 4 threads | 8 threads |
| --- | --- | --- | --- |
| clustered | 6.5 | 3.3 (1.6x) | 3.1 (2.1x) |
| overlapping | 39 | 14 (1.3x) | 11 (1.8x) |
| isotropic | 121 | 41 (1.2x) | 27 (1.6x) |
| diffuse | 653 | 192 (1.1x) | 111 (1.2x) |

### Threshold mode

CPU milliseconds a part on one core, against two shards, with the threshold at the 95th percentile of
the normal parts' scores. From `benchmarks/search_threshold.py`; allow 40% noise.

| | clustered | overlapping | isotropic | diffuse | tile, 0.67M rows | tile, with mirrored images |
| --- | --- | --- | --- | --- | --- | --- |
| Normal part, median | 2.1 | 2.8 | 1.2 | 1.9 | 2.1 | 4.7 |
| Normal part, mean | 2.1 | 3.0 | 1.3 | 2.2 | 2.7 | 5.7 |
| Defective part, mean | 5.5 | 31 | 8.7 | 102 | 21 | 59 |

Banks have 2M rows unless noted.

### Other sizes

From `benchmarks/search_scenarios.py SCENARIO [--workload tile]`, on the same machine; allow 40%
noise. Requests and AVX2 use 0.5M clustered rows, and updates 1M.

| Scenario | | clustered | tile |
| --- | --- | --- | --- |
| `rows` | 1,000 / 10,000 / 100,000 rows, ms | 2.4 / 4.4 / 4.7 | 2.5 / 6.0 / 29 |
| `dimensions` | 64 / 128 / 384 / 1,536 at 250,000 rows, ms | 4.5 / 5.7 / 8.0 / 15 | 30 / 53 / 46 / 74 |
| | Their memory | 1.53 / 1.29 / 1.20 / 1.16x | 1.47 / 1.31 / 1.26 / 1.16x |
| `requests` | 1 patch / 16 patches / 64 parts, ms | 0.06 / 0.14 / 185 | 0.2 / 4.4 / 3,960 |
| `updates` | A quarter of the rows replaced: time over a fresh build | 1.5x | 1.3x |
| `drift` | The same with rows from new clusters | 0.8x | |
| `rows` | The AVX2 path on the largest bank, ms | 5.8 | 213 |

### Far data

A misconfigured camera gives rows and patches that are far from the normal ones, for example with a
gain of 1,000. `benchmarks/search_far_data.py WORKLOAD` measures both.

| Bank | Normal part with 50,000 far rows | Part at gain 30 to 1e6 | Tiny or constant part | Noise at gain 1 to 1,000 |
| --- | --- | --- | --- | --- |
| clustered | 1.07x | 0.10x | 0.11x | 0.13x |
| overlapping | 1.01x | 0.21x | 0.24x | 0.86x |
| isotropic | 1.04x | 0.04x | 0.99x | 0.99x |
| diffuse | 1.08x | 0.20x | 0.84x | 1.6x |
| tile, 0.69M rows | 0.98x | 0.24x | 0.32x | 2.2x |

Each figure is the worst case at 2M rows. The first column is relative to the bank without the far
rows, and covers them in a base, in a delta and after their removal. The others are relative to an
unprunable part against as many rows.

No filter separates rows whose distances to a patch nearly tie. Each such row costs a float64
distance, 30 to 60 times its share of an unprunable part. That happens in these cases:

- The rows are exact copies of one nonzero row, which is the patch's nearest.
- The patch is almost equally far from all rows, such as zeros against rows of unit length.
- The patch is over 1e12 times as far from the rows as they are from each other, or both the patch
  and the rows are below 1e-14.

## Summary near the peak

Release 0.2.0, five nodes on one machine, without TLS, at 70% of the peak rate:
`python benchmarks/cluster_scoring.py`.

| | Target | `clustered`, 10 Zen 3 cores | `overlapping`, 20 Zen 5 cores |
| --- | --- | --- | --- |
| Peak, parts/s | | 891 to 963 | 479 to 507 |
| Parts per core-second, with merges | 60 on `clustered` | 96 to 102 | 20 |
| p99 with merges, ms | 100 | 64 to 74 | **155 to 719** |
| p99 of the worst 10 s with a node killed, ms | 250 | 66 to 94 | 230 to 241 |
| The same with a node paused | 250 | 105 to 113 | **251 to 876** |

`isotropic`, `diffuse` and tiles served 16, 3.4 and 11 parts per core-second, and **none held a p99
of 100 ms** at that load. The first implementation, commit 6286a45, served 23 to 29 on `clustered`
(`benchmarks/cluster.py --skip-greedy`).
