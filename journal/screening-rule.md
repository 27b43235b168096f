# The rule that holds an upload

## Problem

On 0.2.0, two syncs of a station that omitted `/255` took 19,999 of a bank's 20,000 rows. The check
must come before the acknowledgement, must not need a scoring node, and must be fast on far data,
which is exactly where the exact search was slow. At most 0.1% of healthy syncs may be held.

## What harms a bank

Junk costs one bank row for each of its rows that is far from the bank *and from the other junk*.
A rare mode of 300 similar rows costs a few. Distance does not matter: a row at gain 1,000 displaces
one row, like a row at gain 10. So the rule counts *modes*, and ignores how far they are. A few far
rows pass at any distance, which is what an approved unusual part needs.

Zeros and gain 0.001 are the exception. They collapse to one row, but that row lets a dead camera
pass, so they have their own test on the norm.

## Where the reference comes from

| Option | Why not |
| --- | --- |
| Score on the replicas | Acknowledgements would depend on scoring nodes |
| Load the shards on the receiving node | 2.5 GB for each part type |
| The ledger's `Novelty` records | They exist only after the merge, and only as a median and a maximum |
| **8,192 rows of the accepted contributions** | Chosen. Every storage node has them, the cost is two small matrix products, and unpublished contributions count at once |

None of the first three was built. Half of the sample comes from the newest quarter of the ledger.
Once a bank is full, stations send only their outermost patches, and those become the usual ones.

## Rules tried

`python benchmarks/screening_errors.py --features-directory D --round-count 8 --seeds 24 --rules ...`:
the four profiles and the tiles, each with a small, a filling and a full bank. Healthy syncs include
drift, a new plant, rare modes, duplicates and, on the tiles, other exposures. *Matched noise* has the
features' own mean and variance on each axis.

| Rule | Healthy syncs held, of 1,350 | Matched noise passed, of 60 |
| --- | --- | --- |
| **Chosen: (distance and norm) or (distance and low-variance share)** | 0 | 0 |
| Whitened distance to the sample only | 8 | 30 |
| Whitened norm only | 0 | 22 |
| Distance and norm, without the noise test | 0 | 36 |
| Chosen, without whitening | 0 | 22 |
| Chosen, with the noise test from 1.3 times the usual distance, not 1.15 | 0 | 0 |
| Chosen, without a margin for few stations | 0 | 0 |
| Chosen, without the tolerated 1% | 0 | 0 |
| Chosen, with all stations in one vote | 0 | 15 |

Every rule held all 360 uploads at gain 0.001, 10, 255 or 1,000, of unit noise and of zeros. The
margin and the tolerated share show no gain at this size. They stay because a healthy tile reached
2.0 times the usual distance and 2.1 times the usual norm against a single station, and because
without the tolerated share a station's sum could only grow.

The chosen rule on three further seeds, with 20 rounds: **0 of 8,095** healthy syncs held. Of 1,080
gross faults none passed; of 180 with matched noise 2 passed, both on `diffuse`. In 40 uploads of 16
rows, a faulty station got its limit into the bank and no more: 32 to 256 rows by the bank's size.

## Effect on verdicts

`benchmarks/faulty_station.py` runs real stations on a one-node cluster, at a false-reject rate of 5%.
Screened, the faulty station got 0 to 320 rows into a bank. Missed defects rose by at most 1.0 points
and false rejects by at most 0.5, in 105 trials, and not at all in 7 trials at 2M rows.

The control sends 16,000 rows at gain 255 with `skip_review`. In a small bank every normal part then
fails, since the threshold is capped. In a full bank of 20,000, false rejects rose by 19 points on
`clustered` and by at most 0.5 elsewhere. A filling bank and the 2M bank did not change, so those
trials would have passed without screening: two syncs are too few to hurt a large bank.

## Wrong guesses

- **Distance to a sample is enough.** It held 11 of 270 healthy `clustered` syncs. A sample misses the
  components of 2 to 8% of an upload's rows, and each missed one looks like a far mode. Their whitened norm is
  ordinary, so the rule now needs both.
- **Whitening exposes noise.** Matched noise is only 1.5 to 1.7 times as far as usual on `diffuse` and
  the tiles, and so are the farthest healthy rows. Direction separates them: noise has 1.8 to 3 times
  the usual share of its energy on the low-variance half of the axes, and far healthy rows 0.8 to 1.1.
- **The upper median of the stations is the careful vote.** With one healthy and one faulty station
  it is the faulty one's. The lower median holds a faulty first contributor's next upload.
- **Duplicates are harmless.** The first validation, on three new seeds, held 39 of 8,091. All followed
  a first upload of repeated rows, which made the usual distance 0. The sample is now deduplicated,
  and the figures above are from seeds that were not used before that fix.
- **The benchmark's uploads were like a station's.** They were in image order until the bank was full.
  A station sends farthest first, so both halves of its sample are of the same images, and whitening
  magnified every other image. The independent check found it with real stations. Every figure above
  is from before this fix.

  | Share of healthy tile syncs held, after a first summary of | 1 image | 3 | 5 | 12 |
  | --- | --- | --- | --- | --- |
  | As it was | 100% | 100% | 97% | 43% |
  | Calibrated on the more unusual half | 100% | 100% | 77% | 17% |
  | That, and below 100,000 accepted rows an outlier must stand out without whitening | 0 | 0 | 0 | 0 |

  I first suspected that adjacent patches make the usual distance tiny; it was 0.8 to 0.9 of the usual
  norm. Unwhitened, healthy tiles reach 1.4 times the usual norm, and the features of a camera that
  sends pixel noise 1.25 to 1.56. A factor of 2 passed all of those, 1.5 some, and 1.35 none. For the
  ratio of the two halves of the axes, 0.8 passed matched noise on tiles in 4 of 24 trials, 0.7 held 1
  of 40 healthy syncs after one image, and 0.6 held 9. So it is 0.8 below 4,096 rows and 0.7 above.
  [The manual](runs-stations.md#screening) has the final figures, from new seeds. One of its 105
  trials misses the target: 80 rows of matched noise entered the 2,000-row tile bank, since the rule
  now finds only part of such rows there, and missed defects rose by 5.1 points.

## Features with a heavy tail

Raw 16 x 16 pixel blocks of the tutorial's plates have edges in a few percent of the rows, at 5 to 6
times the usual distance. The usual measures are 90% quantiles, which do not see them, so 3 of 4 healthy
uploads of 8 images were held.

| A far row must also exceed 1.5 times the accepted rows' 97.5% quantile | Healthy held | Newly passed |
| --- | --- | --- |
| In the far test and the noise test | 0 of 4 | Matched noise on `clustered` and `diffuse`, and small uploads beyond the limit |
| In the far test, counting only accepted rows with a large norm | 0 of 4 | Pixels at gain 2 in 3 of 4 trials, and at gain 3 in 1 |

Neither was adopted: a hold is visible and costs a review, and a passed fault is silent. In those
trials, with one and four accepted stations, the unchanged rule passes every upload at gain 0.3, and
`clustered` at gain 2 against one station. [A third rule](bugs/heavy-tails-are-held.md) was adopted later.

## Cumulative influence

Each station has one sum in the metadata store, changed by compare-and-set, so concurrent uploads
share it: 24 parallel uploads of 8 far rows got 4 acknowledgements. Ordinary rows repay it at 1%, so
it needs no clock, and a station whose sum is 0 causes no write. A station needs more accepted rows
for a vote than its limit admits, or junk in small uploads would become the measure of more junk.

An approval resets the sum and lets that station's own newest rows vouch for its next uploads.
Otherwise a new lens would need a review every hour.

## Limits

- Nothing screens a part type's first contributor. If it is at gain 255, the next station's upload
  is held as near zero, and the reason names the first one. Its rows stay until a retraction.
- Junk below 1% of each upload passes, as does a drift that is slow against the ledger's growth. The
  alerts on the radius and on a station's share cover those.
- The features of a black image passed in all trials below 100,000 accepted rows, and in half above.
  They are nearly one mode at an ordinary norm. Approved by mistake, they let a covered lens pass.
- A defect that was approved by mistake is a rare mode, and passes.
