# Distances below 1.2e-38 miss the relative error of 1e-6

**Found by** the developers' fault campaign: a distance of 4.9e-40 was off by 1.1e-6.

**Why no fix exists.** The interface returns float32. Below 2^-126, about 1.2e-38, every float32 is a
multiple of u = 2^-149. The row (0, 0) and the patch (u, u) are valid input, and their distance is
1.414 u. The nearest float32 is u, which is 29% off. So no search can meet the bound with this result
type. The search itself compares float64 values, so the nearest row is right, and the distance errs by
its final rounding.

Refusing such input would need a lower limit on every nonzero component, and ordinary features have
tiny ones.

**Test.** The expected failure in `tests/search/test_subnormal_distances.py`.
