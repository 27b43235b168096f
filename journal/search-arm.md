# Search: wrong kernels on ARM

## Problem

With SVE, LLVM miscompiles `llvm.experimental.vector.compress.v16i32`, which listed the patches that
visit a leaf. An independent check saw distances up to 14% too large. Under `scripts/run-on-arm` for
Neoverse V1, release 0.2.0 ended with a segmentation fault in the first test of `test_index.py`.
No test had ever run the code that the compiler generates for another architecture.

With Numba 0.68.1, `codes.sum()` of 32 int8 values returns half of the sum on an emulated Neoverse V1.
Whether LLVM or QEMU is wrong is unknown. A test computed its own input that way, and now uses NumPy.
The kernels sum their codes as float32 vectors.

## Options

| Option | Result |
| --- | --- |
| Compile without SVE | Not built. Numba's target is process-wide, and belongs to the station's program. |
| AVX-512's own compress instruction, and a scalar loop elsewhere (kept) | No experimental intrinsic remains. `test_simd.py` compares the masked loads, lane masks, reductions, rounding and integer products with NumPy; they are right on all four CPUs. |
| Check the kernels at a node's start only | Not built. Merge workers, `refbank verify` and stations use them too. |
| Check on each process's first build or search (kept) | 32 ms. A node exits, because one that stayed up could hold a merge lease that it cannot use. |

Training chooses hyperplanes and separators only from 50,000 rows, so the check builds its cells by
hand. I assumed that reaching a kernel was enough. Three deliberate errors showed otherwise, in
wrong results among 160:

| Error | Random deviations | Half of the patches along their row's residual (kept) |
| --- | --- | --- |
| Wrong shift when unpacking a leaf's 4-bit codes | 0 | 10 |
| The patch's codes offset by one byte | 1 | 38 |
| The selection drops its last lane | 3 | 4 |

## Emulation

Debian 12's QEMU has no Neoverse V1, N2 or V2. Its `max` CPU runs with their vector length, and Numba
gets their name and features. Compiling takes about 9 minutes for each CPU, and tests run up to 200
times slower than natively, mostly in BLAS.

The runs were stopped after 48 minutes on three to four cores. Of 129 tests, 121 had passed for N1
and 120 each for V1, N2 and V2, and none had failed. The others are tests of whole profiles and of
separators on 24,000 rows. The kernel check, which has separators, passed on all four. These runs
preceded the subsets of search-far-data.md and the check's final patches, which change no kernel.

The default selection is now 41 tests without large trainings: the vector operations, the kernel
check, cancellation and the small exactness tests. From an empty kernel cache it passed in 7.4 minutes
for Cortex-A78AE and 8.0 for Neoverse V1, of which about 4.5 are compilation.
Cortex-A57, whose portable products take longer to compile, passed in 14.0 minutes.
