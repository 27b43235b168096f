# Leads on merging

Three leads were bugs of [slow removals](bug-slow-removals-block-other-work.md) and of
[unfit mergers](bug-unfit-node-keeps-merge-lease.md), and one [lost rows](bug-old-node-lists-retraction-parts.md).

## Admission refuses a fleet's ordinary load: ruled out

The admission rules, for 720 uploads to 30 full banks of 2M x 256 on five nodes, all before any merge ends.
Each cell has the refused uploads with equal shares of the stations, and then with Zipf shares:

| Rows of an upload, sampled cost | 4 cores a node | 8 | 16 |
| --- | --- | --- | --- |
| 4,000, `clustered` or `diffuse` | 0, 0 | 0, 0 | 0, 0 |
| 16,384, `clustered` | 144, 176 | 0, 42 | 0, 0 |
| 16,384, `diffuse` | 375, 386 | 107, 142 | 0, 33 |

4,000 rows is the benchmarks' hourly upload, and 16,384 a station's whole budget. A refused upload stays in
its station's outbox and is resent.

The scaled run used one real node with 3 cores and one merge thread, 30 full banks of 100,000 x 256, and
720 uploads of 4,000 rows within 90 s. Their worst-case estimate is twice the limit, as for a fleet with 4
cores a node. None was refused, and all were published 251 s after the start. Acknowledgements waited up to
38 s for samples. In another run, beside other work on those cores, 10 requests got a 429 and were retried,
and one upload timed out after 60 s. With one credential for all uploads, within 30 s and also beside other
work, that credential's limit on request memory refused 438.

## The history behind evicted rows: confirmed, and open

A merge rescores the vectors that its evicted rows covered, and admission does not count them. Core-seconds
for 4,000 rows into a full `diffuse` bank of 10,000, whose worst-case estimate is 0.6 (one run each):

| History | Healthy rows | Gain 1,000 |
| --- | --- | --- |
| 10,000 vectors | 0.9 | 1.1 |
| 200,000 vectors | 0.3 | 2.7 |

Healthy rows get cheaper with age, so a worst case of one cell for each new row would refuse ordinary uploads.
The estimate needs a sample of how many rows evict one, which was not built. `merge_slowdown` reacts one
version later. `test_the_work_of_an_upload_does_not_grow_with_the_history` is expected to fail.

## From an independent tester of the core, settled by reading

- **A resize was interrupted after 10 s, not 150 s.** A round that holds acknowledgements only because
  it was expected to be short releases the hold first. The 10 s apply only once steady uploads have
  made the hold necessary, and keep a resize from blocking uploads. The resize continues in later
  versions. The manual now states this limit too.
- **A merge that fails before its lease has no backoff.** `_run_merge` now records a failure to open
  the archive or to fetch the inputs. A failure to take the lease is one of the metadata store, which
  affects every part type alike.
