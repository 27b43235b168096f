# Screening held healthy uploads with a heavy tail

**Found by** the developers, who had [tried two rules](../screening-rule.md#features-with-a-heavy-tail).

**How it showed.** Most healthy uploads of raw pixel blocks were held.

**Cause.** The usual measures are 90% quantiles, which do not see a few percent of edges.

**Fix, in part.** The reference measures its own far rows: their share, distance and norm. If they are
at least 1.5% of most stations' rows, and an upload's far rows are like them in all three, only those
beyond their distance count. With a light tail, the rule is unchanged.

Uploads held, of 48: farthest-first 16 x 16 blocks of 8 or 24 tutorial plates, against 1 or 4 accepted
stations, on 12 seeds that were not used for tuning.

| | Healthy | Gain 0.3 | Gain 1.5, 2 or 3 | Matched noise; noise in 10% | Inverted |
| --- | --- | --- | --- | --- | --- |
| Before | 33 | 8 | 48 | 48 | 47 |
| **Within 1.1 times the tail** | 6 | 8 | 48 | 48 | 41 |
| Within 1.2 times | 2 | 8 | 48 | 48 | 33 |

**Failed attempts.** A limit on each row's distance alone passed 9 of 24 uploads at gain 1.5. Comparing
medians or quantiles without the share passed gain 2 in up to 9 of 24, since ordinary rows become far
and dilute the tail.

**Cost, and what is open.** Six more inverted uploads pass; the earlier rule held them for the edges
that healthy ones have too. The target of 0.1% is not met: an upload's 512 probes have about 20 edges.

**Tests.** In `tests/server/test_screening_rule.py`,
`test_edges_like_the_accepted_ones_pass_and_faulty_pixels_are_held`, and the expected failure after it.
