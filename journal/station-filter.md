# What a station withholds

**Targets.** Radius over all raw patches at most 1.25 times pooled greedy at any version of a full
bank, and 1.05 once settled, with at most 10% of the patches uploaded. The filter and recheck alone
missed the first on three of five workloads; witnesses meet it on all five at capacity 4,000, and
at larger capacities once they take the third nearest row into account. docs/station.md has the
current table.

## Filter and recheck

Send what is beyond the separation `s`, and recheck on eviction. A station's own point covers other
patches only until a version lists it: after that the bank alone counts, because a kept point that
is not a bank row can be `R` from the bank, and the patch `R + s`.

On `clustered` through the cluster (capacity 4,000, 60 rounds of 2,000, `eps` 0.01):

| | Worst | Median | At the end | Uploaded |
| --- | --- | --- | --- | --- |
| No recheck | 1.60 | 1.38 | 1.35 | 2.2% |
| Recheck | 1.60 | 1.30 | 0.93 | 2.9% |
| Recheck, capacity 32,000, 24 rounds of 16,000 | 1.54 | 1.35 | 0.98 | 9.1% |

I expected the prototype's 1.19 for the worst round. Its code is not kept, but it is recorded beside
the ratio "6 rounds later", so it is probably the last round alone. Single rounds here range from 1.0
to 1.6, so one sample says little. I also guessed that a larger capacity would shrink the peaks; it does not.

The cause: a version evicts row `a` because row `b` is `s` away. A withheld patch within `s` of `a` is
then up to `2 s` from the bank, and only its station knows. The recheck repairs it one version later,
while that version's evictions uncover others.

## First attempts to meet 1.25

`experiments/station_filter.py`, as of commit cdb5d4d, simulates the same rounds on the product's
repair step (`eps` 0.01).
Each cell is worst / median / rounds above 1.25, of 58 / uploaded in the last 20 rounds.

| Policy | clustered | magnetic tile |
| --- | --- | --- |
| Threshold `s` (no witnesses) | 1.54 / 1.30 / 37 / 2.9% | 1.43 / 1.15 / 8 / 6.1% |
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

## Witnesses

Let `d1` and `d2` be a patch's distances to its two nearest rows, in multiples of `s`. Printing the
history of each round's worst patch showed three causes, where I had assumed one:

1. Its row is evicted and `d2` is 1.5 to 1.7: every peak above 1.4 on `clustered`.
2. Only a point of its own station's summary covered it (`d1` 1.4 to 2.7): the worst peak on tile.
3. One version evicts both rows: tile's other early peaks, while `s` grows by 4 to 8% a version.

The same simulation with `eps` 0.002 on `clustered`, one run each:

| Policy | Worst | Median | Rounds above 1.25 | Uploaded |
| --- | --- | --- | --- | --- |
| No witnesses | 1.58 | 1.28 | 32 | 3.0% |
| Own points never cover (*) | 1.58 | 1.29 | 32 | 3.3% |
| That, and evict the endpoint with the smaller largest withheld distance (*) | 1.47 | 1.23 | 24 | 3.1% |
| That, but the endpoint with fewer withheld patches (*) | 1.49 | 1.22 | 22 | 3.1% |
| Each station sends its farthest patch of each row in a pair within 1.03 (*) | 1.50 | 1.02 | 3 | 46% |
| Send if `d2` > 1.2 | 1.27 | 1.07 | 1 | 24% |
| Send if `d2` > 1.25 and `d1` > 0.6 (*) | 1.27 | 1.11 | 1 | 12% |
| Send if `d2` > 1.25 and the row is in a pair within 1.1 | 1.27 | 1.11 | 1 | 8.6% |
| `d2` > 1.2, largest first, up to 6% of the new patches (*) | 1.58 | 1.25 | 28 | 9.0% |
| The same, but up to 2 for each required patch | 1.43 | 1.13 | 6 | 8.2% |
| + rank by the risk `min(d2, 1 + 0.6 d1)` | 1.27 | 1.11 | 1 | 8.1% |
| + skip if `d2 - d1` > 1.1, which proves the row isolated; refresh `d2` only on an eviction | 1.27 | 1.09 | 1 | 7.6% |
| + no later witness from a patch that was once beyond 1.5 (*) | 1.27 | 1.09 | 1 | 7.6% |
| + **accept a risk of 1.25 minus the required share** | 1.20 | 1.07 | 0 | 7.4% |

The last row gave 1.25 and 1.20 on two other mixtures, and 1.21 on tile. These runs used a scratch
copy with a brute-force search; the committed experiment's nearest policy gives 1.24 at 7.2%.

- **Eviction hints are not enough.** I expected most from them. But every closest pair loses a row in
  the end, and a hint only chooses which. The merge stays unchanged.
- **The limit must follow the evictions.** A fixed 6% falls behind while the bank is young. The
  required patches predict the evictions, and a sync without any sends nothing, so rechecks settle.
- **`d2` alone ranks badly,** because it is largest at isolated rows, which are not evicted. `d1` and
  `d2` together replace the list of endangered rows that the server would have had to publish. The
  only protocol change is one excluded row for each scored patch.
- **A defect should stay in one contribution.** Its withheld patches look exposed, and a later
  witness would survive the retraction. Excluding them cost nothing.
- **Pacing the growth of `s`** was not run: the certificate forces `s` up to `R / (1 + eps)` in the
  version that lists the input.

Through the cluster, worst / median / uploaded in the last 20 rounds:

| | clustered | overlapping | diffuse | isotropic | magnetic tile |
| --- | --- | --- | --- | --- | --- |
| Before | 1.60 / 1.30 / 3.0% | 1.40 / 1.17 / 3.9% | 1.24 / 1.10 / 3.9% | 1.04 / 1.02 / 4.1% | 1.45 / 1.17 / 5.9% |
| Witnesses | 1.24 / 1.08 / 7.4% | 1.17 / 1.09 / 3.8% | 1.15 / 1.07 / 4.0% | 1.04 / 1.01 / 4.2% | 1.24 / 1.11 / 6.4% |

Two seeds that played no part in choosing the constants gave 1.22 and 1.24 on `clustered` (6.7 and
7.4%), and 1.23 and 1.22 on tile (6.1 and 6.8%).

**Costs.** Each approved patch takes 13 more bytes. Over all 60 rounds, uploads
rise from 13 to 22% on `clustered` and from 19 to 33% on tile. On `clustered` they fall below 10% at
about round 36 instead of 16. Never letting witnesses take a sync past 10% avoids that, but gave 1.29
with two rounds above 1.25 (*).

## The third nearest row

With those witnesses, `clustered` peaked at 1.38 at capacity 16,000. In a scratch simulation of the
same rounds, every peak at 16,000 and 64,000 was one version evicting both rows of a patch whose
third row was far: `d1, d2, d3` of 0.95, 1.02, 1.43, for example. A larger bank has more chances of that.

With `u` the required share and `q` the share of the bank that the last version evicted. Cells are
the worst round over the seeds run, and the largest upload share of the last 20 rounds:

| Policy | clustered 4,000 | 16,000 | 64,000 | tile 4,000 |
| --- | --- | --- | --- | --- |
| Risk above 1.25 - `u`, 2 witnesses each | | 1.35, 4.9% | 1.28, 3.7% | 1.21, 7.3% |
| 1.1 - `u` | 1.24, 7.5% | 1.26, 7.7% | 1.19, 5.8% | 1.17, 11.1% |
| 1.25 - 3 `u`, 3 each | 1.23, 9.4% | 1.22, 5.9% | | 1.18, 12.2% |
| 1.25 - `u` - 4 `q`, 2 + 20 `q` each | 1.24, 7.9% | 1.26, 5.9% | 1.21, 3.8% | 1.14, 12.7% |
| `d3` in place of `d2` | 1.31, 7.5% | 1.18, 8.4% | 1.17, 4.2% | |
| `d3`, ranked below any `d2` beyond 1.27 | 1.29, 7.8% | 1.16, 8.1% | | 1.21, 7.9% |
| The same, filling up to 9% of the patches | 1.29, 9.9% | 1.16, 8.6% | | 1.21, 7.9% |
| **The same, 2.5 each (built)** | 1.24, 9.0% | 1.15, 8.6% | | 1.17, 8.4% |

I tried the first three changes to avoid a protocol change. They fail because `d2` does not predict
`d3`: a remaining peak had 0.83, 0.96, 1.33, and a cutoff that low sends too much of the tile. At
4,000 the witness limit binds, so a distant `d3` must not displace a distant `d2`. One stored distance
combines the two, so the station's format is unchanged. Each patch is now searched three times.

At capacity 256,000, the simulation of the built policy peaked at 1.21, when a patch lost four rows,
with 3.7% uploaded. 2M was not run. One run of a nearby policy at 4,000 reached 1.43, at a patch that
the rule for defects had excluded; I kept that rule.
