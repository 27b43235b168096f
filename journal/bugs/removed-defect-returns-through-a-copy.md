# A removed defect returned through another upload

**Found by** the project's own review (another station's copy), and by an independent tester of
upgrades (a station of release 0.3.0).

**How it showed.** After a withdrawal or a retraction the defect failed, and after the next sync it
passed again at every station. The status listed no problem.

**Cause.** A station withholds patches that a bank row covers, and sends them when that row leaves
the bank. Only the row's own station knew why it had left, and 0.3.0 knows no withdrawals.

**Fix.** Screening holds an upload in two more cases:

- A row is far from all live rows, and within a share of that distance of a removed row. The share
  is at most 0.5, and lower if the live rows have isolated pairs themselves. The sender's own removed
  rows are exempt where it quarantines their copies, so that a later approval there is sent.
- The sender withholds patches but names no origins, and a row is nearer to one of its withdrawn rows
  than to any live row. Those are exactly the patches that the row covered, so this needs no outlier.

**Wrong guess.** I first meant to use the stations' share of 0.5 everywhere. In `clustered`, a healthy
row of a rare cluster lay at 0.09 of its distance to the live rows, so nearly every upload after a
retraction would have been held. A fixed outlier factor of 1.5 then held up to 10 of 10 healthy
uploads of a Gaussian in two dimensions; it now grows as the degrees of freedom fall.

**Measured** with `python benchmarks/removed_copies.py`: 60 trials each, with 1, 4 or 30 live images,
and 1 or 9 retracted ones of which one is defective. Before the fix, no upload was held for this reason.

| Workload | Healthy uploads of 10 images held | Copies held, with noise of 0.05 | 0.1 | 0.25 | 0.4 of the defect's distance |
| --- | --- | --- | --- | --- | --- |
| `clustered` | 1 | 59 | 30 | 0 | 0 |
| `overlapping` | 1 | 60 | 60 | 50 | 14 |
| `diffuse` | 0 | 60 | 60 | 60 | 58 |
| `isotropic` | 1 | 54 | 48 | 15 | 15 |
| The tutorial's ResNet features | 0 | 58 | 58 | 54 | 24 |

The three false holds had at most 4 live images. Real second exposures were not measured.

**Cost.** One more metadata read for each screened upload. After a retraction of 40,000 `clustered`
rows, a node spent 2.4 s of CPU on selecting the removed outliers, which it repeats hourly and after
each removal, and 0.9 s on each upload of 16,416 rows. No format changed.

**What remains.** An image that differs as much as rare normal patches do is not held: the cluster
sees the same distances in both cases. Neither is a copy that was acknowledged before the removal,
or one that arrives while the part type has fewer than 16 live rows. Of a large retraction, only the
first rows of each contribution are read, 32 MiB and 131,072 rows in all.

**Tests.** `tests/server/test_removed_copies.py`, with the distant image as an expected failure.
