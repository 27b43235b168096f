# Search: why a part costs more in a node

## Problem

On `overlapping`, a part cost 84 to 91 ms of CPU in a node of 20 cores, and 46 to 55 in a bare index.
The node held 3.3 parts/s for each core, for a target of 15.

Banks have 2M rows in two shards. Versions alternate on the same parts, with equal answers asserted.
Ratios repeat within about 3%. "Zen 3" has AVX2, and "Zen 5" AVX-512 VNNI; both are virtual machines.

## Where the factor went

CPU ms for a part on Zen 3, before any change:

| Bare index | Published bank | With 50 ms between parts | 2, 4, 8 and 20 separate searches | One search on as many threads | In the node |
| --- | --- | --- | --- | --- | --- |
| 51 | 53 | 55 | 56, 57, 66, 73 | 59, 62, 91, 115 | 80 to 87 |

- **The bank's structure costs 1.04x.** That was my first suspect. On the final code, two bases take
  1.04x of one index, with 0.45% replaced rows 1.05x, and with 10% 1.20x. Huge pages cover 96%.
- **Busy cores cost 1.35x.** A scan loop that stays in the L1 cache takes 25 ns alone, and 39 to 43
  with all 32 virtual cores busy. They behave as two threads of each physical core. A line of six
  parts occupies all 20 at once, so a low mean load does not help.
- **Joining and receiving cost the remaining 1.1 to 1.2x.** With 8 threads, a dozen cells were split
  at two barriers each, and each thread read the separators of its own 64 patches.

## Changes, each against the version before it

| Change | `overlapping`, Zen 5 | Elsewhere |
| --- | --- | --- |
| The largest cells go first and are claimed singly; a cell is split above half of a thread's share, not an eighth | 1.00x; on 4 threads 0.97x the CPU and 0.90x the latency | `isotropic` on 7 threads 0.85x |
| Components are assigned in a step of their own, once for shards with equal sites, and the patches are sorted by them | 0.95x | `layered` 0.93x, and 0.90x on 7 threads |
| Boxes of low-rank cells use 8 axes: 4% more scans | 0.95x | `layered` 0.95x; these three on Zen 3: 0.94x, and 0.84x on 20 threads |
| 16-bit sums on AVX2 | | Zen 3: 0.95x; `isotropic` 0.85x with the above |
| A cell's bound is tested again at its turn: 10% fewer projections | 0.98x | Zen 3: 0.98x |
| The codes' errors multiply only the distance within the subspace: 12% fewer refinements | 0.99x | With AVX2, 20% fewer and 0.95x |
| A time slice splits a cell by its expected scans, not by all of its leaves | Merged parts under load: 28 ms instead of 35 | |
| The queue merges up to 0.2 s of work, and joins for each 25 ms | 0.93x the CPU, at an equal p99 | `isotropic`: 0.85x, and a p99 of 121 instead of 165 ms; `layered`: 42 instead of 61 |

The last two rows ran on 7 workers without a network. Joining more or less eagerly changed nothing
without merging, nor in a simulation of 20 cores.

### 16-bit sums

[search-mixtures.md](search-mixtures.md) dropped them without a real AVX2 processor. One scan of 64
rows and 32 axes, as assembly on Zen 3:

| | Instructions | ns alone | ns with all cores busy |
| --- | --- | --- | --- |
| 32-bit sums | 290 | 25 | 40 |
| **16-bit sums, widened after 32 axes** | 250 | 20 | 33 |
| The same with signed rows as memory operands, and the test fused | 194 | 22 | 34 |
| That with 16 axes | 126 | 13 | 21 |
| 16 bytes a row, and a test in integers | 74 | 7 | 11 |

Wrong guess: that the instruction count was the limit. It is the vector units, at three operations a
cycle. Sums that may not wrap around must limit the codes of each sign, and the Hadamard rotation gives
most codes one sign: 50% more verifications, and no gain. Sums that wrap need only a limit on the
magnitudes: 20% more.

## Tried and dropped

| Option | Result |
| --- | --- |
| 8 box axes in every cell | Six times the work beside a cell of noise without a basis; a test caught it |
| A ball or an ellipsoid on the later axes, or a support for each leaf (simulated) | 4% and 11% fewer foreign leaves. They are far because their rows are sparse, not their hulls |
| A first filter of 13 axes in 16 bytes a row (simulated) | It leaves 18 to 23% of the normal patches' scans and half of the defective ones'. About 10% on Zen 3, for 7% more codes; not built |
| Small cells searched in the first round; 6 seed leaves | 6% and 2% fewer scans, 1.00x |
| Projections in tiles of 4 x 2 registers; prefetching a candidate when it is listed | 1.00x on Zen 3 |
| Prefetching 10 or 64 residuals ahead | 1.04x and 0.99x |

## Result

At commit aa47ed3, with `benchmarks/scoring_rate.py`. Each release filled its own banks, and no answer
was wrong. [The benchmarks](runs-before-0.6.md#harder-data) have the rates. CPU ms for a part:

| | 0.3.0: bare; in the node | Now: bare; in the node |
| --- | --- | --- |
| `overlapping`, 20 Zen 3 cores; the host was contended in the third pair | 68; 71 to 114 | 50; 76, 78, 96 |
| `sparse` | 32; 60 to 78 | 27; 46, 46, 57 |
| `layered` | | 19; 36 |
| `isotropic` | | 127; 177 to 208 |
| `broad` | | 57; 418 to 472 |
| `overlapping`, 6 Zen 5 cores | 26; 36 to 38 | 23; 30 to 31 |
| `isotropic` | 42; 66 to 67 | 41; 50 to 54 |
| `broad` | 139; 46 to 63 | 132; from 151 |

Workers were still pinned at that commit. With seed 33071 on 6 Zen 5 cores, it held 3.4, 10.7 and 9.7
parts/s for each core on `overlapping`, and the code without pinning 8.2, 10.4 and 12.6, alternately.

## Limits

- **`overlapping` cannot reach 15 on these Zen 3 cores.** At 76 ms, saturated cores serve 13.
- **`isotropic` is bound by arithmetic on Zen 3.** Its 5M products of 64 x 32 take 24 ns each on busy
  cores, which is 120 ms. On Zen 5, joined threads wait for its 500 MB: on 7 threads a part takes 77 ms,
  and 41 if six parts share the reads. Under 2% of that profile is waiting for other threads.
- **Threads miss 1.1x.** Separate searches, which share no state, account for most of it:

  | CPU over one thread's, Zen 5, medians of 3 runs | Before: 4; 8 threads | Now: 4; 8 | Separate searches: 4; 8 |
  | --- | --- | --- | --- |
  | `clustered` | 1.57; 2.20 | 1.46; 1.91 | 1.15; 1.21 |
  | `overlapping` | 1.20; 1.41 | 1.22; 1.44 | 1.18; 1.23 |
  | `isotropic` | 1.61; 1.59 | 1.35; 1.72 | 1.28; 1.30 |
  | `diffuse` | 1.14; 1.32 | 1.14; 1.30 | 1.11; 1.20 |
  | Tiles | 1.13; 1.24 | 1.12; 1.26 | 1.02; 1.04 |

  On `overlapping`, four threads fell from 30.5 to 27.2 ms, and one thread as much. On `clustered`, the
  excess is the 0.5 ms that a thread costs ([search-threads.md](search-threads.md)).
- **Tiles miss 1.5x.** On the same arrays, 0.2.0 and this code took 65 and 64, 81 and 80, and 75 and
  80 ms. With AVX2's code on Zen 5: 216 and 194, 188 and 161, and 212 and 183.
  [search-tiles.md](search-tiles.md) has the cause.

## A cliff on `broad`

`broad` was kept from tuning until its rates had been measured. In its merged bank, the search for
components splits 40 into 230 to 270; in a raw sample, into 60 to 100. The estimated share of the cells that
separators leave rises from 0.04 to about 0.3, above `MAX_SEPARATOR_SURVIVAL`. That limit
assumes that the alternative is one cell with planes. Here it is about 20 balls of full rank, which prune little:
9M scans a part.

| Zen 5 ms, on the same rows with four samples for the router | | | | |
| --- | --- | --- | --- | --- |
| 0.3.0 | 147 | 39 | 44 | 37 |
| Now | 152 | 40 | 142 | 115 |
| Now, with components forced | 66 | 59 | | |

So both releases have the cliff, and this one meets it more often. In the last two samples, the router
now accepts the fragments because of the factor for `sampled_share`, and a shard then rejects them.
Comparing the scans that probe rows need under each kind of partition would replace that limit.

For now, a second limit of 0.5 applies if the alternative is several balls. Four other samples took 119, 141,
130 and 130 ms without it, and 59, 64, 180 and 60 with it, on a busy machine and with equal sums of distances. In the third, the shards
rejected the components before that estimate, so the cliff remains there. The rates were not measured again.

Raw samples of the four profiles, `layered`, `sparse` and tiles do not reach that decision.
