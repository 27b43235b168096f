# Runs up to release 0.6.0

This is the page of benchmarks as it stood before [the release's own runs](runs-release-0.6.md). Figures without a
release, or with "0.6.0" or "now", are from commits between 0.5.0 and 0.6.0.

Every figure comes from shared AMD EPYC virtual machines, whose speed varies by a factor of 2 with
their neighbors. So compare within a table, and measure your own features and machines. Each section
names the release that it measured. **Bold** figures miss their target. The journal has the single
runs: [scoring](runs-scoring.md), [separate machines](runs-fleet.md),
[merging](runs-merging.md) and [stations](runs-stations.md).

## Workloads and method

Unless noted, a part has 800 patches of 256 dimensions, a bank has 2M rows, and half of the parts
are defective.

| Workload | Features |
| --- | --- |
| `clustered` | Synthetic, well-separated clusters. By far the easiest |
| `overlapping`, `isotropic`, `diffuse` | Synthetic mixtures in which the search can skip less and less |
| `unprunable` | One Gaussian: the worst case |
| Tiles | Real images, through [the extractor `resnet50`](../docs/images.md#choose-an-extractor) |

The images and their labels are the magnetic tile data set of Yibin Huang et al., "Saliency of
magnetic tile surface defects". Each tile appears at several exposures, so a split must keep all
images of a physical tile on one side. Run each benchmark from the repository's root, as a module:

```sh
python -m benchmarks.verdicts.tile_features IMAGE_DIRECTORY FEATURES    # needs: pip install '.[tutorial]'
make benchmark FEATURES_DIRECTORY=FEATURES                     # the search, and scoring through a cluster
```

Load is open loop, from lines of 6 cameras that trigger together. Latency counts from a part's
scheduled arrival, a refusal is a miss, and CPU time is that of all server processes, merges
included. Answers are compared with a float64 scan.

## Detection on real parts

Detection depends on the extractor. Each of five splits by physical tile approves 60 tiles into a
bank of 30,000 rows, calibrates on 50 others, and inspects the remaining 49 and all 392 defective
images. Cells give the mean, and the range. Release 0.4.0:

```sh
python -m benchmarks.verdicts.tile_fault_features IMAGE_DIRECTORY FEATURES resnet    # or dinov2
python -m benchmarks.verdicts.detection FEATURES
```

| | ResNet-50 | DINOv2-small |
| --- | --- | --- |
| AUROC | 0.855 (0.848 to 0.866) | 0.879 (0.850 to 0.890) |
| `false_reject_rate=0.01`: % of defects detected; of good tiles rejected | 34 (24 to 43); 1.4 (0 to 2.5) | 31 (26 to 38); 0.8 (0 to 1.4) |
| 0.05 | 53 (39 to 65); 5.4 (0.7 to 11.2) | 49 (46 to 52); 2.4 (1.4 to 3.5) |
| 0.1 | 65 (55 to 76); 9.7 (4.1 to 17.0) | 63 (58 to 69); 7.5 (5.0 to 10.5) |

The same two percentages for 2,500 calibrations at 1%, each on 99 images of only about 17 physical
tiles:

| Calibration parts | ResNet-50 | With `exclude_outliers=False` | DINOv2-small | With `exclude_outliers=False` |
| --- | --- | --- | --- | --- |
| Clean | 41; 2.6 | 38; 2.1 | 38; 2.6 | 34; 1.9 |
| With one stained tile | 38; 2.4 | 1; 0 | **24**; 0.9 | 13; 0.1 |

The check of the whole part takes 0.09 ms. These are the percentages that it flags, with simulated
camera faults and 99 calibration parts. An asterisk means that a shift is reported too, after about
10 parts. Slow drift is untested.

| | Healthy | Blank frame | Blur of 1, 2 and 4 pixels | Triple exposure | Half covered | Rotated by 90 degrees |
| --- | --- | --- | --- | --- | --- | --- |
| ResNet-50 | 0 | 100\* | 0, 68\*, 100\* | 81\* | 20\* | 85\* |
| DINOv2-small | 0 | 100\* | 0, 0, 8 | 4 | 0; all fail by their score | 0 |

## Images

`python -m benchmarks.verdicts.images` times a tile's JPEG file to its verdict and heat map, on one
thread and a bank of 6,144 rows. These are mean CPU times of three alternating runs on a busy machine.
The backbones differ, and take most of the time.

| Extractor | CPU ms | AUROC ([method](images.md#the-weight-of-dinov2-in-the-concatenation)) |
| --- | --- | --- |
| `resnet50` | 77 to 81 | 0.80 to 0.81 |
| `dinov2-small` | 617 to 817 | 0.88 to 0.90 |
| `resnet50+dinov2-small` | Not timed | 0.90 to 0.92 |
| anomalib 2.9.0's default PatchCore, with random weights | 433 to 562 | |

## Search on real features

Features of magnetic tiles, with parts of 784 patches from held-out tiles. These are CPU ms of one
Zen 5 core on an overloaded machine, where only ratios count. The searches alternate on each part, for
three rounds (Faiss: one), and their answers are identical. Release 0.5.0 is in parentheses.

```sh
python -m benchmarks.real_bank IMAGES BANK
OPENBLAS_CORETYPE=SkylakeX taskset -c 0 python -m benchmarks.search.real_features BANK --baseline OLD_PYTHON --first-part 1 --part-stride 6
```

| Bank | ms a part | Speed over 0.5.0 | `top_count=5` | Threshold mode | Build, s | Memory |
| --- | --- | --- | --- | --- | --- | --- |
| ResNet-50, 2M x 256 | 121 (184) | **1.50 to 1.54** (target 2.1) | 20.2 (20.6) | 10.7 (10.3) | 51 (23) | 1.31 (1.30) |
| 200,000 x 1,536 (`--part-stride 2`) | 54 (88) | 1.59 to 1.63 (target 1.5) | 13.8 (17.4) | 10.0 (10.8) | 22 (19) | 1.43 (1.19) |
| DINOv2, 1M x 384 | 47 (67) | 1.42 to 1.44 | 12.3 (12.8) | 12.6 (12.7) | 23 (16) | 1.25 (1.25) |

| Faiss's time over refbank's | Flat, on three parts | IVF-PQ at 99% and 99.9% recall | HNSW at both |
| --- | --- | --- | --- |
| 2M x 256 | **58** (target 65) | **1.5** (target 2), 3.6 | 9.0, 41 |
| 200,000 x 1,536, on a Xeon with AMX | 51 | 1.6, 3.3 | 7.2, 28 |

AMX made the search of 2M rows 1.17 times as fast on that Xeon.

## Search on one core

Release 0.4.0, in CPU time of one Zen 5 core on an overloaded machine. The flat scan is the faster
of Faiss `IndexFlatL2` and NumPy, and Panorama is Faiss `IndexIVFFlatPanorama` at the least `nprobe`
without a miss. Memory is relative to the float32 rows.

```sh
OPENBLAS_CORETYPE=SkylakeX taskset -c 0 python -m benchmarks.search.one_core --kinds raw --part-count 8 --features-directory FEATURES
```

| Bank | ms a part (range of runs) | Speedup over a flat scan (target) | Over Panorama | ms with `top_count=5` | Build, s | Memory |
| --- | --- | --- | --- | --- | --- | --- |
| `clustered` | 6.0 (5.7 to 6.7) | 1,138 (1,000) | 118 | 3.2 | 23 | 1.19 |
| `overlapping` | 34 (28 to 38) | 205 (200) | 58 | 19 | 26 | 1.21 |
| `isotropic` | 70 (64 to 81) | **131** (150) | 57 | 13 | 20 | 1.27 |
| `diffuse` | 337 (256 to 353) | 30 (25) | 28 | 77 | 11 | 1.28 |
| `unprunable`, release 0.2.0 | 1,555 (1,413 to 1,571) | **4.6** (6) | 110 | 121 | 14 | 1.27 |

[The journal](runs-scoring.md#roofline) compares such times with the hardware's limits.

| Release 0.4.0, Zen 5 | `clustered` | `overlapping` | `isotropic` | `diffuse` | Tiles | Module in `benchmarks` |
| --- | --- | --- | --- | --- | --- | --- |
| Median ms on 1, 4 and 8 threads | 3.9, 1.7, 1.9 | 19, 7.0, 5.3 | 42, 16, 11 | 168, 50, 29 | 76, 22, 14 | `search.threads --separate` |
| CPU time on 4 threads, over that on one (target 1.1) | **1.46** | **1.22** | **1.35** | **1.14** | **1.12** | |
| The same for 4 separate searches | 1.15 | 1.18 | 1.28 | 1.11 | 1.02 | |
| ms with `above_threshold_only`: good part (target 3), defective part | 1.4, 2.6 | 2.7, 21 | 1.0, 6.7 | 1.6, 70 | 1.3, 2.7 | `search.threshold` |
| Slowdown by 50,000 rows from a faulty camera, release 0.3.0 | 1.07 | 1.01 | 1.04 | 1.08 | | `search.far_data WORKLOAD` |

| Release 0.4.0, `search.residency` | `clustered` | `overlapping` | `isotropic` | `diffuse` | Tiles |
| --- | --- | --- | --- | --- | --- |
| Only codes: memory; rows read for a part | 0.19; 1,525 | 0.21; 3,719 | 0.27; 2,974 | 0.28; 2,036 | 0.30; 7,297 |
| With a coarse copy | 0.44; 948 | 0.46; 1,011 | The same | The same | 0.56; 1,073 |

With AVX2 alone, tiles and `diffuse` take about 3 times as long. `search.scenarios` measures
other sizes and dimensions.

## Scoring through a cluster

The main figure is the highest rate with a p99 within 100 ms and no refusal, for each provisioned
core. The runs have TLS, merges and a credential for each station. `make benchmark-rate` searches for
that rate; `BANK_DIRECTORY` adds the real features that `python -m benchmarks.real_bank` writes.

These are three trials at fixed `--rates`, on 2M rows and virtual Zen 5 cores, with Python 3.11. No part was
refused, and sampled answers equaled a float64 scan. The releases alternated on real features, for 12 to 20 s each.

| p99, ms | Parts/s a core | Release 0.5.0 | Release 0.6.0 |
| --- | --- | --- | --- |
| Real features, 16 cores | 0.75 | 151, 233, 253 | 95, 93, **112** |
| | 1.5 (target) | 231, 243, 198 | **121, 136, 135** |
| | 3 (next target) | | **212, 154, 157** |
| `overlapping`, 16 cores; not alternating | 8 (target) | 63, 53, 58 | 74, 67, 77 |
| | 16 | 85, 77, 93 | 87, 125, 100 |
| `clustered`, 8 cores of a busy machine; without the scan | 130 (target) | | 81, 83, 84 |

At 1.5 real parts/s a core, the median is 55 ms (0.5.0: 102), and a part takes the node 169 ms of CPU time (292).
The workers take **1.20** times one bare index at equal load, for a target of 1.15
(`python -m benchmarks.scoring.node_cost`). [The journal](time-in-a-node.md) shows where the time goes.

Zen 3 cores, which have only AVX2, meet none of these targets. A real part takes 346 ms on one of them, so 16 have a p99
of **477 ms** at 24 parts/s. `overlapping` has **113 to 172 ms** at 6 parts/s a core, and `clustered` 77 to 128 ms at 75.
With free-threaded CPython, 20 of them held **1,500** `clustered` parts/s in one trial without a new version (target 2,200).

Release 0.4.0 held 93 to 147 parts/s a core of `clustered` on 8 Zen 5 cores. At four times its peak
(`--overload`), it served 85 to 107% of that peak, with a p99 of 434 to 550 ms.

### Harder data

`python -m benchmarks.scoring.rate --profile NAME --part-type-count 1 --trial-seconds 8`, with `--seed 90533` on Zen 3 and `--seed 52817` on Zen 5. Each release filled its
own banks. `sparse` and `broad` are mixtures that were not used for tuning, unlike `layered`. Their
target is half of what one core searches in a bare index. "None" means that no tried rate held the p99.

| Parts/s for each core, in each run | Target | Release 0.3.0 | Release 0.4.0 |
| --- | --- | --- | --- |
| `overlapping`, 20 Zen 3 cores | 15 | None, none, 0.9 | **6.4, 6.0, 3.6** |
| `sparse`, likewise | 19 | None down to 1.6, three times | **9.6, 9.6, 6.9** |
| `layered`, likewise | 26 | | **15** |
| `isotropic`, likewise | 7 | | **None** |
| `broad`, likewise | 9 | | **None** |
| `overlapping`, 6 Zen 5 cores | 15 | 6.8, 3.6, 6.8 | **13, 11, 13** |
| The same with `--seed 33071` | 15 | | **8.2, 10, 13** |
| `isotropic`, likewise | 7 | 0.7, 0.9, 0.9 | **4.9, 5.6, 3.9** |
| `broad`, likewise | 4 | 2.3, 2.2, 0.7 | **None** |

On `broad`, the index can
select a kind of cells that is 3 times slower. Its rates predate a change that makes this less frequent
([causes](search-in-a-node.md#limits)).

### Under faults

Release 0.4.0 on Zen 5 unless noted, with TLS on one machine. No healthy station's part was refused.

| Fault | Result (target) | Module in `benchmarks` |
| --- | --- | --- |
| Release 0.6.0, three nodes of 8 cores, 2M real rows, 25 parts/s: one is paused; killed | A p99 of 143; 126 ms in the worst 10 s (200) | `scoring.rate --bank-directory DIR --node-count 3 --rates 36 --faults pause kill` |
| A compaction there, with 500,000 rows on Zen 3 | 172 ms (200) | The same with `--capacity 500000 --faults compaction` |
| 374 stations start at once, on three nodes of one core | The slowest part takes 1.9 s | `scoring.station_start` |
| One station has a wrong gain, abandons its calls, or stalls two requests | The others' p99 rises by at most 1.5 times in three runs (1.5) | `scoring.fairness --tls --node-count 1 --period-seconds 4 --round-count 3` |
| It floods with parts; HTTP requests; bulk calls; connections | By at most **2.3; 1.9; 1.54; 1.9** times, to at most 79 ms | The same |

### Interfaces

`python -m benchmarks.scoring.interfaces --full-bank --features-directory BANK --row-count N`: one caller and one
node on 4 Zen 5 cores of a busy machine, with TLS except at 2M rows. The interfaces take turns, in single runs of 20
to 60 parts. Cells are the median ms that each adds to the bare search. Larger banks were not measured.

| Real features | Bare search | `Station` | Its service | `Client`; `AsyncClient` | HTTP | `refbank score` |
| --- | --- | --- | --- | --- | --- | --- |
| 20,000 x 256 | 5.2 | 2.1 | 5.3 | 11; 11 | 12 | 734 |
| 2M x 256 | 36 | 1.5 | 5.6 | 4.4; 3.9 | 4.9 | 651 |
| DINOv2-small, 300,000 x 384 | 7.7 | 2.0 | 5.8 | 10; 9.4 | 11 | 714 |
| 100,000 x 1,536, with 3,136 patches | 95 | 5.8 | 16 | 42; 40 | 21 | 736 |

### Longest gaps

`python -m refbank.testing.faults gaps OUT` puts three etcd nodes under [the campaign's
load](../docs/internals/fault-tests.md), and scores every 0.1 s and uploads every 0.5 s. The table has the
longest time between two scores, between two acknowledgements, and from an acknowledgement to its
version. A fault hits the merging node, and a pair's second fault another one. Each row is one run
of release 0.6.0, with four runs at once on 8 cores, which other work shared during the pairs.
The target for one slow node is twice the healthy time plus 10 s.

| Fault | Scoring, s | Acknowledgement, s | Publication, s |
| --- | --- | --- | --- |
| None | 0.3 | 1.5 | 4.0 |
| Killed | 0.2 | 5.7 | 3.7 |
| Paused | 0.2 | 1.4 | 4.0 |
| Cut off from the other nodes | 0.2 | 4.7 | 5.1 |
| etcd's leader is killed | 0.1 | 2.0 | 3.1 |
| Each fsync takes 1.5 s | 0.3 | 4.0 | 4.6 |
| A link of 2 Mbit/s | 0.4 | 3.1 | 10.2 |
| Scoring saturates its only core | 0.3 | 2.6 | 4.1 |
| 300 new stations upload at once | 0.3 | 5.1 | 14.9 |
| A saturated core, and that storm | 0.2 | 16 | 46 |
| A slow disk, and a saturated core | 0.3 | 8.5 | 91 |

If every majority includes a saturated slow link, publishing can stop for minutes
([known issues](../docs/known-issues.md)).

## Scoring at the station

One station of 4 cores, with all distances. B is the size of the float32 rows, and memory is the whole
process's, without the page cache.

```sh
python -m benchmarks.replicas.station --features-directory BANK --full-bank --part-rate 5 --phases updates sync
python -m benchmarks.replicas.station --phases steady restart --profile overlapping
```

On 2M real rows and Zen 5 cores of a busy machine, the releases ran in turn at 5 parts/s; the last run was
repeated later. A cell has the median and the p99 of each run in ms, of about 100 parts or 500 quiet ones
([where the time goes](time-in-a-station.md)).

| | 0.5.0 | 0.6.0 (target: a p99 of 50) |
| --- | --- | --- |
| Quiet | 68, 91; 60, 84; 63, 97 | 35, **53**; 39, **53**; 38, **54** |
| During four updates, one with a compaction | 73, 105; 66, 109; 68, 104 | 40, **57**; 41, **66**; 39, **52** |
| During its own syncs | 67, 99; 59, 88; 65, 95 | 40, **61**; 41, **59**; 39, **66** |
| Memory: steady; peak with much free memory | 1.5 B; 1.7 B | 1.5 B; 2.3 B |

At 2 parts/s on Zen 5, with release 0.4.0 ([each run](replica-rows-on-disk.md#measurements)). The last
column adds `--memory-limit-bytes`.

| p99, ms | Rows in memory (target) | Over the bare search's (target) | Under a limit of 1 B (target) |
| --- | --- | --- | --- |
| `clustered` | 6 to 7, at 10 parts/s (15) | 1.5 to 1.6 | 38 to 95 (100) |
| `overlapping` | 18 to 20 (30) | 1.2 | 39 to **149** (100) |
| `isotropic` | 22 to 25 | 1.00 to 1.06 (1.2) | |
| `diffuse` | 65 to 72 | 1.03 to 1.07 (1.2) | |

Under that limit the station takes 0.33 to 0.36 B (target 0.6), and its medians are 16 and 27 ms. Its
slowest parts wait for stalls of the shared disk. With 1M rows it peaked at 0.68 B (0.8). A bank of
250,000 rows of 1,536 dimensions took 0.38 B under a limit of 1.75 GB, with a p99 of 30 to 42 ms.

With that release, a restart took 1.6 to 2.5 s to the first verdict (target 3). Over two compactions of a full
bank, the link from the center carried 1.12 times the changed rows (1.3), and 1.09 times with a plant's node.
Compactions that follow fewer changes raise that, to 2 in the runs on real rows.

On 192,000 real rows, `exact_above_share=0.7` is 4.2 times as fast as all distances, `top_count=1` 5.6 times, and
`above_threshold_only` 23 times (`--features-directory BANK --phases modes`, with the search of release 0.5.0).

On release 0.3.0, 108 stations on separate machines of 4 Zen 5 cores lost none of 131,760 verdicts,
although one plant reached no node for 10 minutes. Their p99 was 14 ms on `clustered` and 42 ms on
`overlapping` ([commands](runs-fleet.md#plants-whose-stations-score)). Three voting nodes
used 0.29 cores without stations, and 0.32 with 7,200 following their versions
(`python -m benchmarks.replicas.subscribers --subscriber-counts 720 7200`).

### The removal guard

`python -m benchmarks.verdicts.removal_guard`, on three shared Xeon cores with merges suspended and
30,000 to 100,000 rows ([each run](removal-guard.md#measurements)):

| | Result |
| --- | --- |
| From the acknowledgement to the first refusal: either path, through a plant's node, or 500 retractions at once | At most 0.06 s (target 5) |
| The same while the polled node hangs | 0.7 s; a poll's timeouts allow 2.7 |
| Median verdict while the version holds removed rows | 1.3 to 5.7 ms more in the top and threshold modes |
| The nodes' CPU for the polls of 720 stations | 0.14 cores |

### The gate

`python -m benchmarks.verdicts.promotion_gate FEATURES`, on the tiles with 30,000 to 60,000 rows and a few
busy Xeon cores ([each run](promotion-gate.md#measurements)):

| | Result |
| --- | --- |
| From the head to `stable`, with 100, 2,000 and 20,000 registered defects | 0.1, 0.2 and 0.7 s; after their registration 0.1, 1.2 and 4.6 s |
| The same with an evaluation set of 886 parts; `evaluate_version` on it | 2.5 s; 2.4 to 8 s |
| Healthy versions that it blocked: with 21 registered defects; with that set | 2 of 36; 1 of 12 |

### The fleet's verdicts

`python -m benchmarks.verdicts.fleet`, with 7,200 simulated stations, 3,000 part types and three nodes on two
Zen 5 cores ([each run](fleet-verdicts.md#measurements)):

| | Result |
| --- | --- |
| A list of 285,000 verdicts from 2,400 stations | 65 s (target 120) |
| From a bad version's first report to its problem | 49 s |
| What counting adds | 0.01 to 0.03 cores on a node; at most 2.6% to the median verdict (target 5%) |
| 90 days of 7,200 stations, extrapolated, with 4, 24 and 72 versions an hour | 1.5, 3.3 and 6.2 GiB, over all storage groups |

## A fleet on separate machines

Release 0.4.0, with etcd and TLS: 720 stations with their own credentials, and 30 banks with uneven
traffic, at about 1,440 parts/s. The machines are Zen 5, and their network is a software tunnel on
their own cores. Besides the scoring machines there were 36 storage machines, because of their small
disks. On each of `N` load machines, here 24, with synchronized clocks:

```sh
OPTIONS="--config client.toml --scenario benchmarks/scenarios/full-fleet.toml --machine-index $I --machine-count $N"
refbank simulate $OPTIONS --fill-only
refbank simulate $OPTIONS --token-file tokens.json --start-at $UNIX_TIME
refbank simulate *.recording    # on one machine, with all recordings
```

Each row is one run of 30 to 160 s with merges, and no checked answer was wrong. The *floor* is the
p99 of 2,000-row banks in the same run; the target is a p99 within 100 ms, and within 40 ms of the
floor. CPU time is that of the scoring processes, and its target is 1.3 times the bare search plus
2 ms. [The journal](fleet-smaller-replicas.md#the-second-series) has the changes to the
scenario, and the evidence for each cause.

| Load | Scoring cores (machines) | p50 and p99, ms | Worst 10 s | Floor | Refused | CPU a part, ms (target) |
| --- | --- | --- | --- | --- | --- | --- |
| `clustered`; all stations upload, and a machine is lost | 64 (12) | 23, 65 | 100 | 49 | 0 | 8.4 (9.0) |
| The same, at 1,379 parts/s | 64 (12) | 24, 71 | 118 | 57 | 0 | **9.3** |
| The same, at 1,379 parts/s, as the busiest bank is compacted | 64 (12) | 27, **234** | **522** | 105 | 0 | **10.2** |
| The same as the first | 48 (9) | 42, **582** | Refusals | 140 | **0.7%** | **10.9** |
| Half `overlapping`; a node is paused for 10 s, one is killed, and all stations restart | 128 (20) | 35, 94; the other half 24, 72 | 141 | 62 | 0 | 23.5 (24.3) |
| One `diffuse` bank at 64 parts/s | 64 (8) | 68, **217** | **233** | 82 | 0 | **269** (238) |

In the third run, the nodes lacked the spare memory to hold the compacted bank beside the old one, and
read its rows from disk for 25 s. On 48 cores, the banks exceed the memory budgets and fill the disks.
On `diffuse`, a line's six parts often meet on one machine; with independent cameras the p99 is **126 ms**.

### Ten times the fleet

`target-fleet.toml` on release 0.6.0 and such machines, whose hosts stole 5 to 7% of the time: 7,200 stations
send 14,400 parts/s to 100 banks of 2M rows on 96 scoring machines of 4 cores, with merges. Each figure is from one of
two runs, of which the second also had 3,000 small banks. No checked answer was wrong.
`benchmarks.fleet.report` prints [where the time goes](time-at-full-size.md).

| | Result |
| --- | --- |
| p50 and p99, ms; the same on banks of 2,000 rows | 33, **142**, with none refused; 32, 138 |
| p99 while two nodes are killed and one is paused, in each run | 178 ms, with 188 parts refused; 133, with none |
| p99 as all stations restart | 180 ms, with none refused |
| Served of 21,600 and 28,800 parts/s | 20,300 and 22,500 |
| A bank with 2 replicas suddenly gets 1,440 parts/s | **90% refused for a minute**; 11 replicas after 95 s |
| All stations upload 1,000 rows at once: half of the banks are published; the last | 30 s; 170 s |
| Filling the banks, in each run | 389; 503 s |

## Against the previous release

Three alternating runs of each release, on `clustered` and 32 shared AMD EPYC cores. A node's CPU for each
part is about equal here, but was a fifth higher in another such comparison. Only 0.4.0 published versions
during the trials.

```sh
python -m benchmarks.scoring.rate --capacity 100000 --part-type-count 1 --cores-per-node 4 --rates 150 --trial-seconds 8 --skip-scan
python -m benchmarks.merging.publication --capacity 100000 --skip-greedy --increment-count 2
python -m benchmarks.replicas.station --row-count 200000 --phases steady --part-count 200 --part-rate 40
```

| | 0.4.0 | 0.5.0 |
| --- | --- | --- |
| A node's CPU for each part, ms | 12.2, 10.6, 11.3 | 11.5, 11.9, 11.3 |
| p99 at 150 parts/s, ms | 98, 93, 70 | 101, 89, 68 |
| First version of 720 contributions, s | 32, 33, 36 | 36, 34, 35 |
| Its core-seconds | 68, 70, 81 | 80, 79, 76 |
| A station's median verdict, ms, over all trials | 6.0 to 6.5 | 6.1 to 7.2 |
| Its p99, ms | 9.7 to 10.5 | 9.4 to 11.4 |

## Merge quality

Each cell is the coverage radius over that of a greedy coreset of all input pooled, from one seed. In
parentheses is plain merge-and-reduce, without refbank's repair. Release 0.4.0, in about half an hour
on one core:

```sh
python -m benchmarks.merging.coreset --size full --sections tree versions --seed 61 --features FEATURES/tile_normal.npy
```

| Workload | 720 contributions in five levels, 20,000 rows | After 500 versions with drift, 4,000 rows |
| --- | --- | --- |
| `clustered` | 1.009 (1.23) | 0.951 (1.88) |
| `overlapping` | 1.007 (1.16) | 0.984 (1.21) |
| `isotropic` | 1.002 (1.01) | 0.989 (2.52) |
| `diffuse` | 1.003 (1.09) | 0.988 (1.15) |
| Tiles | 1.004 (1.26) | 1.000 (1.19) |
| Points on a line | 1.005 (1.31) | **1.083** (2.10) |

The target is 1.02, and 1.05 on the line, where greedy's own radius depends on its first row.

Stations withhold most patches. Over all approved patches, sent or not, the ratio is 0.92 to 0.99
once their rechecks have settled, and at worst 1.19 before (the four mixtures, 8 stations, 4,000
rows, `python -m benchmarks.uploads.coverage WORKLOAD --seed 61`).

`python -m benchmarks.merging.suite --size full` runs every merge benchmark, in two hours and 90 GB of
disk. On release 0.2.0, `clustered` at 2M rows gave 1.002 (1.14), and the line at 500 rows **0.96 to
1.25** over ten seeds. `select_greedy` selected 20,000 of 200,000 rows in 4 to 7 s on one thread, 46
to 70 times as fast as a NumPy loop on BLAS.

## Publication time

Seconds from the last acknowledgement to a scoreable version of real features, in single runs on EPYC
cores that other benchmarks shared. Each shape gave the same radius.

```sh
python -m benchmarks.merging.scaling --features bank.npy --capacity 500000 --upload-counts 180
```

| Rows | 0.5.0, one core | One core | 8 cores | Five nodes of one core |
| --- | --- | --- | --- | --- |
| 720,000 x 256 into 500,000 | 234 | 97 | **33** (target 19) | **51** (32) |
| 140,000 x 1,536 into 98,000 | 146 | 89 | 32 | Not measured |

Of 2,400 x 4,000 real rows for a bank of 2M, five nodes of 4 Zen 3 cores published **two thirds in 503 s**
(target: all in 300; files in memory, `python -m benchmarks.merging.burst --features bank.npy`).
Without a cluster, 4,000 `clustered` rows enter a bank of 10M in 2.3 to 4.4 s on 4 Zen 5 cores, and its
worker peaks at 7.1 GB ([where the time goes](time-in-a-merge.md)).

When 720 stations each send 16,384 rows at once, no acknowledged upload waits over 401 s (limit
900). Another part type on those nodes had no refusal, but a p99 of up to **217 ms**
(`python -m benchmarks.merging.flood`). A version's cost follows its input and not the history:
96,000 rows take 3 to 4 s after 0.8M vectors and after 7.3M (`python -m benchmarks.history.storage growth`).

A withdrawal from a bank of 20,000 tile rows is published within 2.3 s (release 0.4.0,
`python -m benchmarks.history.withdrawals FEATURES`). Halving a capacity of 100,000 rows takes 7 s, and
doubling it 11 s (release 0.4.0, 2 busy cores, `python -m benchmarks.merging.resize`).

## Uploads over time

Release 0.4.0, a scale model with 4 stations and a capacity of 1,000:
`python -m benchmarks.uploads.share [--drift 1]`. Amounts are in capacities, and 24 stations approve
about 6,000 capacities of 2M rows a year.

| Uploaded, once this many were approved | 8 | 150 | 650 | 6,000 |
| --- | --- | --- | --- | --- |
| `clustered` | 4.3 | 5.7 | 6.5 | 8.0 |
| `clustered`, drifting | 4.3 | 5.6 | 6.6 | 9.6 |
| `overlapping`, drifting | 4.5 | 7.2 | 8.8 | 12.2 |
| Tiles | 6.3 | 17.6 | 20.2 | About 25, extrapolated |

## Uploads

Single runs of three nodes of 4 cores with etcd and TLS, on one AMD EPYC machine with one disk.

| `python -m benchmarks.uploads.rate`, acknowledgements/s in 12 s | Target | One part type, real rows, Python 3.11 | 30, free-threaded, beside another cluster |
| --- | --- | --- | --- |
| 64 rows | 400 | 406 | **336** |
| 4,000 rows | 50 | **36** | **24** |

These are bursts: the merges are slower, so [admission](../docs/internals/storage.md#admission) refuses a lasting
stream at that rate. Each node had already fitted its screening references; `--cold` includes that.

In `python -m benchmarks.uploads.storm`, 7,200 new clients each upload 64 rows at the same moment, beside 40
live parts a second.

| | 0.5.0, three runs | Python 3.11 | Free-threaded |
| --- | --- | --- | --- |
| Acknowledged within 60 s | 0 | All, in 50 s | All, in 43 s |
| Log lines of a lost node or quorum | 61 to 120 | 2 | 0 |
| Live parts refused | 12 to 165 | 0 | 0 |
| Their p99 in ms; without the storm | over 3,000; 16 | 57; 14 | 42; 20 |

With 4,000 rows every 1.5 s into a full `overlapping` bank of 100,000, an approval reaches another station's
verdict after a median of 12.6 s, and at most **66 s** (`python -m benchmarks.uploads.freshness`, 12 trials, Zen 3).
Four longer runs did not finish ([details](time-in-a-merge.md#from-an-approval-to-a-verdict)).

## Many part types

`python -m benchmarks.control.part_types --count N`: three nodes with etcd and TLS, and one upload of
256 rows to each part type. The nodes have 4 cores each. The columns for 150 are alternating runs, and that
for 3,000 is one run with real rows (`--features`), whose uploads alone took 131 s.

| | 150, release 0.5.0 | 150 | 3,000 |
| --- | --- | --- | --- |
| An idle node; its etcd, in cores | 0.10 to 0.18; 0.05 to 0.06 | 0.05; 0.03 | 0.06; 0.02 |
| Status, s | 0.11 to 0.14 | 0.03 | 0.11 |
| Metrics, s | 0.23 to 0.28 | 0.07 to 0.09 | 0.82 |
| Creating a part type, ms | 100 to 117 | 34 to 44 | 50 |
| All uploads published, s | 37 to 38 | 13 to 14 | **165** (target 150) |
| CPU of all nodes and etcd for each, without the merge, ms | 600 to 650 | 320 to 380 | 208 |
| One further upload published, s | 1.0 to 1.3 | 0.28 to 0.29 | 0.31 |
| A restarted node serves all of its banks, s | 5 to 6 | 6 | 38 |

No run reported a false outage. On an idle bank of 100,000 rows, an approval reaches another station's
verdict in **1.2 s**, and in 1.7 s with release 0.5.0
(`python -m benchmarks.uploads.freshness --interval-seconds 0 --writer-count 1`, medians of 5).

`python -m benchmarks.control.console`: [the console](../docs/console.md) with 3,000 part types and 7,200 stations,
whose status has 4.1 MB. One node and Chromium share two Zen 5 cores, and the phone gets a quarter of the CPU.

| Station list, median (worst) | First rows, s | A sort, ms | A key in the search, ms |
| --- | --- | --- | --- |
| Desktop | 1.1 (1.2) | 47 (60) | 38 (50) |
| Phone | 2.0 (2.6) | 276 (780) | 214 (398) |

## An aged part type

Release 0.4.0, on a busy Zen 5 machine.

| Quantity | Result | Module in `benchmarks` |
| --- | --- | --- |
| Scoring p99 while versions are published: new; after five years | 14 to 16; 16 to 17 ms | `history.aging DIRECTORY` |
| A node's memory: new; after five years | 210; 370 MiB | The same |
| After five years: first backup; refill of a node; restore | 90; 58; 283 s | The same |
| Retracting 9,050 contributions, with 50M vectors of 16 dimensions in the history | 852 s, in 12 versions | `history.bulk_retraction DIRECTORY --station-id 's1?'` |
| Longest wait of a new contribution meanwhile | 130 s | The same |

A rolling upgrade of three nodes from 0.3.0, with 300,000 rows, refused none of 961 parts
(`python -m refbank.testing.upgrade OLD_CHECKOUT/src`).

## Syncs and screening

A station's hourly sync of 72 real parts into a young, full bank: `python -m benchmarks.uploads.hourly_sync BANK.npy`.
CPU seconds of single runs on busy Xeon cores, with the search of release 0.5.0
([method and costs](station-backlog.md)).

| Parts; bank | 0.5.0: hour 1; hour 6 | Now: hour 1; hour 6 (target 1.5 times) |
| --- | --- | --- |
| 784 x 256; 200,000 rows | 6.7; 41 | 6.8; 9.1 |
| 3,136 x 1,536; 100,000 rows, on Zen 5 with the current search | Not run | 45; 54 |

Release 0.4.0, on 5 shared cores. The screening rows cover all workloads, with wrong gains,
zeros and noise as faults.

| Quantity | Result | Module in `benchmarks` |
| --- | --- | --- |
| A first sync of 120 parts at 1,536 dimensions (release 0.3.0, 4 Zen 5 cores) | 10 s, 1.0 GB | `uploads.first_sync FEATURES.npy` |
| Approving and syncing 5.76M patches | 18 and 141 s; 0.8 GB of memory, 6.1 GB of disk | `uploads.memory` |
| Healthy syncs that screening held | 0 of 5,393 | `uploads.screening_errors --seeds 61 62` |
| Faulty uploads that it passed | 4 of 840, all noise at the features' own scale | The same |
| Faulty rows that it passed in 40 uploads of 16, on average | 0 to 173 of 640, by workload and fault | The same |
| Rise in another station's missed defects, in 105 trials that begin with a whole faulty sync | 0 points (target 3); no faulty row was acknowledged | `uploads.faulty_station --seed 63` |
