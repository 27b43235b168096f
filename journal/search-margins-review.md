# Search: a review of the leaf planes' margins

A second reader checked "The integer scan", "Leaf planes" and "Row copies" of
[the proof](../docs/proofs/search-bounds.md) against the code, and then tried to get a wrong answer.
Reading found two faults. Random inputs found none, and would have missed both.

## The two faults

**Shared row copies gave wrong answers.** A version that loads its rows from disk loads only the
live ones, and has zeros for the others. Two versions of one base still shared the pointer to their
int8 copies, so one pruned its live rows with the other's zeros: 105 of 600 nearest rows were wrong.
It needed anchors, a padded width of at least 512, and two separate loads. Each loaded array of rows
now has its own copies.

**A leaf plane pruned a row at distance 0.** The products with a center's two stages carry opposite
offsets of 128 times a sum of codes, which cancelled only in float32. That errs by up to 724 u s |y|,
with the whole leaf's scale s, but the margin covers only the half's rows. A half of zero codes in a
leaf of large rows, with an anchor that makes the plane tight, had an error of 1.1 times its slack.
A first sweep of 3,479 such cases found nothing. With the product just above a power of two, 93 of
3,196 lost the row. The two products are now added as integers, and none of 7,808 does.

## Method

A comparison of results hides most invalid bounds: a seed is verified without any filter, a quarter
passes if any of its rows does, and only the nearest row matters. So
`tests/search/test_leaf_plane_margins.py` has two sharper checks. One reads the kernel's own slots and
blocks, and evaluates the plane and both integer stages in float64 for every pair of a patch and a row,
with their true distance as the bound. The other runs the kernel without seeds on a view of one live
row, with that bound.

The random cases had 96 to 4,096 dimensions, 1 to 2,100 rows, scales from 1e-14 to 3e15, offsets of up
to 1e4 times the scale, and trained, tight, zero, huge or random anchors. The rows were real, collinear,
one-hot, duplicated, zero, one ulp apart, heavy-tailed or exactly representable. Each case was searched
in the full, top and threshold modes (the last also serves a distance floor), with exclusions, with the
answer and its predecessor as the bound, and again after an update in one of the three residencies.
The instruction sets ran prefixes of the same sequence of cases.

| Instruction set | Cases | Pairs in float64 | Pairs in the kernel | Patches searched |
| --- | --- | --- | --- | --- |
| AVX-512, with and without AMX | 330 | 3.3M | 266,000 | 427,000 |
| AVX2 | 337 | 3.4M | 273,000 | 434,000 |
| AVX-VNNI | 200 | 1.9M | 158,000 | 257,000 |
| Portable | 122 | 1.3M | 98,000 | 156,000 |

No check failed, and distances and IDs were bit-identical. After both fixes, 206 new cases passed on
AVX-512 and 233 on AVX2. Trained indexes of 600,000 x 256 and 100,000 x 1,536 real rows matched a
float64 scan for 1,501 patches each: on 1 to 4 threads, in each residency, and while other threads
derived the leaf planes.

| Least slack, relative to R² | Plane | 32 axes | 64 axes |
| --- | --- | --- | --- |
| Random cases | 0.008 | 0.00044 (7 μ) | 0.00044 |
| Real rows, 5.6M pairs | 0.099 | 0.053 | 0.040 |
| The tuned case above, before its float32 rounding | 0.0019 (31 μ) | | |

Real indexes of 120,000 x 256 and 55,000 x 1,536 rows gave right answers in 0.5.0, also after an update
there, and the reverse. But 0.5.0 cannot derive the codes of a base with anchors from its rows, because
the first two stages share a scale. `derive_arrays` refuses, so such a replica downloads them. The
portable path's codes differ from the others' in most cases, which has the same effect.

## Not covered

ARM's dot products, AVX-512 without VBMI2, free-threaded Python, more than 600,000 rows, and corrupted
arrays. The later stages, 4-bit codes and row copies ran only in the kernel, so their slack is unknown.
The bounds that 0.5.0 already had were not derived again.
