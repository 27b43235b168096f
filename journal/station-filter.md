# What a station withholds

**Targets.** Radius over all raw patches at most 1.25 times pooled greedy at any version of a full
bank, and 1.05 once settled, with at most 10% of the patches uploaded. **The first is missed** on
three of five workloads; the others are met. docs/station.md has the current table.

## The built policy

Send what is beyond the separation `s`, and recheck on eviction. A station's own point covers other
patches only until a version lists it: after that the bank alone counts, because a kept point that
is not a bank row can be `R` from the bank, and the patch `R + s`.

On `clustered` through the cluster (capacity 4,000, 60 rounds of 2,000, `eps` 0.01):

| | Worst | Median | At the end | Uploaded |
| --- | --- | --- | --- | --- |
| No recheck | 1.60 | 1.38 | 1.35 | 2.2% |
| Recheck | 1.60 | 1.30 | 0.93 | 2.9% |
| Recheck, capacity 32,000, 24 rounds of 16,000 | 1.54 | 1.35 | 0.98 | 9.1% |

I expected the prototype's 1.19 for the worst round. Single rounds here range from 1.0 to 1.6, so one
sample says little. I also guessed that a larger capacity would shrink the peaks; it does not.

The cause: a version evicts row `a` because row `b` is `s` away. A withheld patch within `s` of `a` is
then up to `2 s` from the bank, and only its station knows. The recheck repairs it one version later,
while that version's evictions uncover others.

## Attempts to meet 1.25

`experiments/station_filter.py` simulates the same rounds on the product's repair step (`eps` 0.01).
Each cell is worst / median / rounds above 1.25, of 58 / uploaded in the last 20 rounds.

| Policy | clustered | magnetic tile |
| --- | --- | --- |
| Threshold `s` (built) | 1.54 / 1.30 / 37 / 2.9% | 1.43 / 1.15 / 8 / 6.1% |
| 0.9 `s` | 1.53 / 1.22 / 20 / 8.1% | 1.43 / 1.13 / 5 / 46% |
| 0.8 `s` | 1.32 / 1.13 / 4 / 20% | not run |
| 0.7 `s` | 1.22 / 1.08 / 0 / 43% | not run |
| 0.6 `s` | 1.19 / 0.99 / 0 / 66% | not run |
| Continue farthest-first up to 9% of the new patches | 1.54 / 1.26 / 30 / 9.2% | 1.43 / 1.15 / 8 / 9.5% |
| Add 6%: patches of the rows that cover the fewest (*) | 1.53 / 1.21 / 19 / 8.5% | not run |
| The server evicts the endpoint that covers more (*) | 1.61 / 1.36 / 49 / 3.2% | not run |
| Add patches whose second nearest row is beyond 1.25 `s`, if the nearest is in a pair within 1.1 `s` | 1.27 / 1.12 / 1 / 7.4% | 1.43 / 1.14 / 3 / 6.4% |

(*) Temporary patches of the experiment, not kept: `_order_endpoints` reversed; and each station
adding the 15 patches a round with the largest distance divided by a power (0.3 or 1, with equal
results) of the number of its patches that share the row.

No threshold meets both targets: 1.25 costs 43% of the patches. A patch's distance does not predict
whether its row is evicted, or how far the next row is, so the extra uploads are the wrong ones.

The second-nearest policy predicts both, and nearly meets the target within 10%. What remains are
the first rounds of a full bank, probably because `s` then grows by more than 10% in one version.
It is not built: it needs a second search with an excluded row through the shard fan-out, a list of
the endangered rows with each version, and two covering rows a patch. It is the next step if the
transient matters. The transient can only raise scores, so it causes false rejects and no false
passes at a given threshold.
