# Search: codes and kernels

Units and noise are as in [search-cells.md](search-cells.md).

## Writing the logic once

Options: whole kernels as LLVM IR (the prototype), plain Numba loops, or a vector type for Numba.
LLVM does not select `vpdpbusd` reliably from plain loops, and IR is hard to review. The vector
type keeps kernels in Python, and only `_emit_multiply_add` differs between CPUs. AVX2 limits query
codes to +-64 so that `vpmaddubsw` cannot saturate; the stored layout is the same everywhere.

Arrays reach kernels through structs of pointers that own their arrays. One call per shard and
phase was rejected because each return must take the GIL from a busy event loop. Without array
types, every kernel has one signature and no reference counting; a cold compile takes 7 s on an
idle core and up to 21 s on the loaded machine.

## Residual codes

The memory budget is 307 bytes per row beyond the vector, too little for low-rank codes plus a
full int8 copy. Defective patches have large residuals, so the low-rank bound passes many rows:
1.8M per part on `overlapping`. Four bits per element of what the low-rank code leaves unexplained
take 128 bytes, and reduce those to 25,000 float32 rows. The stage was designed in from estimates;
its gain in time was not measured alone.

## Wrong turn: a bug that only cost time

The first run refined 10M rows per `clustered` part (268 ms). `32000 ** -2` is integer zero in
Numba, so every coordinate was 0. All exactness tests passed, because a zero projection is still
a valid bound. `test_bounds_leave_few_rows_to_verify` now checks the work counters.

## Branchless queues were slower (4a986b5)

Appending with `count += passed` makes the next store's address depend on a 40-cycle computation,
and the profile showed later loads waiting: 35 ns per refined row, 43% of the time on `diffuse`.
Scan results now go to fixed addresses with a bit mask, and refinement uses a predictable branch.
Refinement fell to about 15 ns per row. The cause is inferred from the profile, since the virtual
machine has no performance counters.

## Head filter (a7381e4)

One global cell, share of leaf scans with any candidate, and time, by rank:

| Normal / defective | Rank 32 | Rank 48 | Rank 64 | Rank 80 | Rank 112 |
| --- | --- | --- | --- | --- | --- |
| overlapping | 7% / 15%; 97 / 213 | | 2% / 7%; 95 / 166 | | |
| diffuse | | 15% / 20%; 269 / 460 | | | 3% / 7%; 311 / 386 |
| tile | 10% / 33%; 65 / 247 | 5% / 18%; 54 / 156 | | 1% / 6%; 55 / 127 | |

Low ranks pay in refinements and high ranks in multiplications, but 32 axes already reject most
leaves. Scanning them first, and all axes only for the survivors, took `diffuse` at rank 112 from
311 / 386 to 235 / 361, and halved its multiplications. It made high ranks cheap: tile at rank
128 takes 38 / 114 with the next change. A head scan takes about 6.5 ns; its 32 multiply
instructions alone need 4 ns.

## Order of the leaves (e3fbd76)

A large cell first scans the leaves within a fraction of the squared bound. The guess was 0.1.

| Fraction | tile, time | tile, rows verified | overlapping, time |
| --- | --- | --- | --- |
| 0.1 | 50 / 125 | 26,000 / 63,000 | 109 / 161 |
| 0.02 | 39 / 112 | 12,000 / 41,000 | 100 / 135 |
| 0.003 | 38 / 114 | 6,600 / 36,000 | 98 / 141 |

The first pass runs in storage order under a loose bound, so it should be short. 0.005 was chosen.

[search-stages.md](search-stages.md) continues from here: it replaces the head filter, removes the
first pass, and gives the limits that remain.
