# Search: no faster scan for real tiles

## Problem

The target was 1.5 times the speed on one core, on magnetic tiles split by physical tile. It was not
reached, and no change was made. Two shards of 0.33M rows take 70 ms a part: scans 75%, refinement 7%,
verification 4%, anchors 4%, seeds 4%. The hyperplanes leave 33% of the leaves in one shard and 55% in
the other, whose rows have small norms. That is 4.4M scans of the first 32 axes and 1.5M later ones,
at 8.9 ns each; their multiplications alone take 5.3 ns.

## Simulated in NumPy

The share of the pairs of a patch and a leaf that pass, with the answer plus 2-3% as the bound, for
the first / second shard. A change had to remove a third of them.

| Instead of the hyperplanes of 1,160 groups | Pass |
| --- | --- |
| Today, including the padding of each group's last leaf | 0.353 / 0.599 |
| Three more k-means iterations on all rows | 0.338 / 0.590 |
| Also with each axis weighted by its variance to the power 0.15; 0.3; 0.5 | 0.330 / 0.582; 0.334 / 0.580; 0.358 / 0.587 |
| 2,600 groups and 512 anchors | 0.331 / 0.599 |
| 5,200 groups and 512 anchors; without any padding | 0.326 / 0.611; 0.233 / 0.427 |

| In another sample of 300 groups | Pass |
| --- | --- |
| Today | 0.300 / 0.548 |
| The hyperplane intersected with the group's ball, or the leaf's | 0.299 / 0.547, 0.298 / 0.546 |
| One support for each leaf, in a table five times as large | 0.238 / 0.474 |

| First stage, in the first shard | 8 axes | 16 | 24 | 32 |
| --- | --- | --- | --- | --- |
| The cell's basis (today) | 0.348 | 0.204 | 0.129 | 0.087 |
| Tail norms measured from the part's mean | | 0.206 | | 0.090 |
| The part's own principal axes, into which each leaf is rotated | 0.307 | 0.176 | 0.112 | 0.076 |

Wrong guess: that one image's patches span far fewer axes than the bank. Their variance is 83% of
their mean squared distance from the bank's center, and what the bound loses is texture noise in the
tail, which no basis holds.

## Estimated, not built

- A first stage in integers, with the row term and the tail norm as one more int16 product, needs 44
  vector instructions instead of 58 and stores no sums. The 27% that pass would start again from axis
  0, which cancels the gain.
- The answer as the initial bound saves 3% of the scans, 6% of the multiplications, 34% of the
  refinements and 43% of the verifications (counted): about 8% of the time, for a perfect order.

Groups of exactly one full leaf are the largest gain here, about 1.4 times fewer first stages. They need
balanced k-means, five times the group centers to score, and a new stored format. With the other costs
unchanged, that is under 1.2x.
