# Search: the limit of the AVX2 path

## Problem

On 2M real rows, a part took 342 to 407 ms of CPU time on EPYC cores with AVX2 alone, three times as long as
with AVX-512. The target was twice the instructions' limit. **Release 0.6.0 was already at 1.4 times that limit on
an Intel core. The changes gain 10% there, and nothing measurable on Zen 3.**

Unless noted, times are from one core of an Emerald Rapids VM at 2.95 GHz, with
`NUMBA_CPU_NAME=haswell NUMBA_CPU_FEATURES=+avx,+avx2,+fma,+bmi,+bmi2`. The versions searched the same stored
index and alternated part by part, in three rounds of 12 parts. Their results were equal in every run.

## Where the time goes

The core executes a 256-bit instruction in 0.113 ns, on three ports. The limit counts the vector instructions
other than loads and stores. Those of the first three rows are from the generated code, and the others estimated.

| ms a part | Visits, millions | Instructions a visit | Limit | 0.6.0 | Now |
| --- | --- | --- | --- | --- | --- |
| Plane tests | 2.0 | 124; now 118 | 27 | 37 | 36 |
| First stages | 15.9; now 15.6 | 82 | 145 | 178 | 176 |
| Second stages | 6.7; now 6.3 | 77; now 43 | 31 | 73 | 44 |
| Later stages | 1.5; now 1.3 | About 100 | 15 | 30 | 30 |
| Lists and prefetches | | | 5 | 20 | 20 |
| Centers, anchors, seeds, refinement, verification | | | 7 | 36 | 33 |
| All; the limit of 0.6.0 was 261 | | | **230** | 374 | **339** |

AVX-512 takes 157 ms on these parts. The gap is the instruction set's: 64 products take four instructions instead
of one. The multiplications and their additions alone need 157 ms. The hot loops have no gathers, masked stores
or `pdep`, and AVX2's spills were few. `llvm-mca` gives a first stage 31 cycles on Skylake and Zen 3, and 46 on Zen 2,
which has one multiplier. No Zen 2 was measured.

## What was kept

| Change | Gain by itself |
| --- | --- |
| The second stage continues the first one's sums, half by half | About 25 ms |
| The second stage has its own multiple of a finer unit, applied as the sums are widened | 1.5% fewer first stages, 6% fewer second ones, 22% fewer verifications |
| Later stages add in 16 bits | Nothing on 2M rows, and 1 to 1.5% on the two smaller banks |
| Two `vmovmskps` for a mask of 16 lanes; barriers against reordering | Within the noise |
| Functions with products align their stack | See below |
| AVX-VNNI shares these loops; it had spilled most of its broadcasts | 290 to 237 ms, with the continued sums |

| Time over that of 0.6.0 | |
| --- | --- |
| 2M real rows: all distances; threshold mode; `top_count=5` | 0.88 to 0.91; 0.87 to 0.94; 0.97 to 1.02 |
| 80,000 real rows; 200,000 of 1,536 dimensions | 0.90; 0.91 to 0.92 |
| `clustered`; `overlapping`; `isotropic`; `diffuse` | 0.98 to 1.00; 0.98 to 0.99; 1.00 (1.11 in one pair of processes); 1.00 to 1.02 |
| AVX-512, with equal work counters: all distances; threshold mode | 1.00; 0.95 to 1.02 |
| **Zen 3, on one core and on 16 at once** | **304, 305, 310 ms against 305, 314, 303; 345, 412, 344 against 360, 410, 352** |

The first two modes' and the profiles' figures for AVX2 are from steps before the last, as is that for AVX-512.
**Why Zen 3 gains nothing is not known.** It executes 13% fewer vector instructions. The saved sums add up to 100 kB
beside an L2 cache of 512 kB, but repeating a block with warm caches gained only 3%. Its time is 0.16 ns for each
counted instruction: about 1.6 times a limit of three a cycle, or 2.1 times one of four, at an assumed 3.2 GHz.

## A spill across a page boundary

One of several identical builds spent 20 ms in one store. LLVM aligns spilled vectors only to 16 bytes, so the
caller's stack pointer decides whether a spill crosses a page. With AVX-VNNI, processes of 0.6.0 took 290, 367 and 570 ms.
A search at each of the 256 offsets of the stack, the best of three:

| Offsets that are over 5% slower than the median; the worst | 0.6.0 | Now |
| --- | --- | --- |
| AVX-VNNI, 80,000 real rows | 32; 1.79 times | 1; 1.09 |
| AVX2, the same | 8; 1.09 | 0; 1.02 |
| AVX2, `clustered` (0.5.0: 12; 1.12) | 13; 1.12 | 0; 1.02 |

## What failed

**The plane's margin chooses the first stage** (commit 60ab0b50): 20, 32 or at once 64 axes. The margin predicts well, with
similar thresholds on four banks, and a simulation gave 13% fewer instructions in the stages. It ran at 0.96 to 0.99.
Each further list costs 5.5 ms, and the plane tests grew by 15 ms, partly through LLVM's emulation of masks.

| Tried | Result |
| --- | --- |
| Other orders of the first stage's test, a pipelined test, and prefetching the patches (in C) | Within 2%, or slower |
| Lists in steps of 32; the table's rows combined in 16 bits; tiles of 2 or 3 in the other loops | No gain |

| Counted or simulated, and not built | Estimated gain |
| --- | --- |
| One 16-bit lane for each row, with a test modulo 2^16 and an exact recomputation | 6%. It is valid only while the slack is below 2^15, so it needs a fallback and a new proof |
| A table of supports for each quarter | 16% fewer first stages, most of which the tables and lists would cost |
| A filter of 20 axes for small margins, beside the continued sums | 2 to 3% |
| A first stage of 24 or 28 axes; eighths instead of quarters | Ties |
| Stored offset corrections in the float32 scan | 5% on `diffuse` |

## `clustered` in 0.5.0 and 0.6.0

A node of 0.6.0 had taken 5 to 15% more CPU time on Zen 3. Here both releases were compiled for Zen 3.

| Measurement | 0.6.0 over 0.5.0 |
| --- | --- |
| One index of 2M rows, with equal work counters; 17 rounds | 0.97 to 1.03 |
| Two nodes at once on the same two cores, at 60 parts/s against 1M rows; 3 runs without further merges | 0.98 to 1.09, median 1.01 |
| The same with merges; 3 runs | 1.00 to 1.19, median 1.05 |
| A profile of a run in which both published five versions | 1.01; the kernels 1.00, and two Python threads 1.08 |

So the search has not regressed, and nothing was undone. The excess appears only with merges, and 0.6.0 published one more
version in two of those three runs. That is a likely cause, but it was not isolated. The stack's alignment could
also cost either release up to 12%, at one offset in 20.
