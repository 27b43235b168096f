# Values near 1e-20 made searches and merges far slower

**Found by** the developers' exactness checks, and by an independent tester of scoring: 300,000 such
rows of 48 dimensions were not published within 240 s.

**Cause.** Every float32 bound has an absolute margin of 1e-16 for underflow. Below it nothing is pruned,
and each pair costs a float64 distance. Subnormal arithmetic is not the cause on this processor: 1e-16
was as slow as 1e-40. Flushing subnormals would therefore not help, and no floating-point mode changes.

**Fix.** An index searches rows with norms below 2^-40 in a copy that is scaled by 2^80, and the
smallest in a copy of that. A power of two scales each step of the canonical distance exactly, so every
result keeps its bits. The copy is derived in memory, so stored indexes gain too. An update passes it
on. Not chosen: storing scaled codes, which older nodes would misread.

CPU seconds for 20,000 rows of noise with 48 dimensions, one run each on a busy machine:

| | Gain 1 | 1e-20, before | 1e-20, after |
| --- | --- | --- | --- |
| First search for 800 patches | 0.003 to 0.007 | 0.28 | 0.034, including the copy's build |
| Greedy selection of 2,000 of 8,000 rows | 0.12 | 0.51 | 0.09 |

**Cost.** Tiny rows take twice the memory, which `count_bytes` reports, and loading builds their index.
Rows of ordinary norm that differ by under 1e-15 remain near ties, whose cost admission samples.

**Test.** `tests/search/test_tiny_rows.py`.
