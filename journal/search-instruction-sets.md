# Search: AVX-VNNI and ARM dot products

## Problem

Intel Core PCs ran the AVX2 path, which needs three instructions for each multiply-add of bytes.
ARM ran the portable path, which widens bytes to 16 bits.

## AVX-VNNI

It is the AVX-512 path's instruction at 256 bits, with 8 of the 16 registers for sums. Median CPU
milliseconds for a part against 200,000 rows, on one thread of a heavily loaded Zen 5, in alternating
runs. All runs gave the same bits.

| `NUMBA_CPU_NAME` | Path | clustered | diffuse | tile |
| --- | --- | --- | --- | --- |
| alderlake | AVX2 | 6.5, 7.7, 6.8 | 109, 153, 117 | 82, 108, 95 |
| alderlake | AVX-VNNI | 6.3, 6.1, 8.6 | 93, 55, 75 | 81, 66, 83 |
| haswell | AVX2 | 6.8, 6.7, 5.6 | 101, 107, 124 | 79, 79, 107 |
| haswell | AVX-VNNI | 9.4, 9.9, 9.3 | 95, 74, 83 | 57, 49, 64 |
| The host's | AVX-512 VNNI | 5.6, 5.0, 6.1 | 34, 29, 46 | 26, 27, 28 |

`clustered` was slower with AVX-VNNI under Haswell's tuning, which no real CPU combines with it, and
level under Alder Lake's. I did not find the cause. Using VNNI for bytes only (6.4 to 6.8 ms) or 12
registers for sums (5.9 to 9.1 ms) stayed within the noise of the kept code in the same run (6.7 to
7.8 ms).

## ARM

| Option for unsigned rows times signed patches | Result |
| --- | --- |
| `usdot` | Not built. It needs the i8mm extension, which Jetson Orin lacks. |
| Signed codes in the index | Not built. Nodes and stations share the stored format. |
| `sdot` on rows with their sign bit flipped (kept) | One `eor` for each loaded register, and one correction for each patch and tile. The loop has 16 `sdot` for 4 loads of rows. |

The 4-bit codes need no flip, and 16-bit products keep the portable code.

Looking for `+dotprod` among the host's features would have passed under emulation and never matched
on a Jetson: this LLVM does not know the kernel's `asimddp` flag, and infers the feature from the
CPU's name. So the detection compiles a small dot product and looks for `sdot` in the result, and
`scripts/run-on-arm` no longer lists the feature.

The first emulated run failed on a tile of three patches: 16 registers give passes of 5 columns, and
the last pass ran beyond the tile. No x86 path has such a remainder. `test_simd.py` now has that tile.
