# Leads on merging

Three leads were bugs of [slow removals](bugs/slow-removals-block-other-work.md) and of
[unfit mergers](bugs/unfit-node-keeps-merge-lease.md), and one [lost rows](bugs/old-node-lists-retraction-parts.md).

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

## The history behind evicted rows: confirmed, and fixed

A merge rescores the vectors that its evicted rows covered, and admission did not count them. Core-seconds
for 4,000 rows into a full `diffuse` bank of 10,000, whose worst-case estimate is 0.6 (one run each):

| History | Healthy rows | Gain 1,000 |
| --- | --- | --- |
| 10,000 vectors | 0.9 | 1.1 |
| 200,000 vectors | 0.3 | 2.7 |

Healthy rows get cheaper with age, so a worst case of one cell for each new row would refuse ordinary uploads.
`merge_slowdown` reacts one version later.

**An attempt to sample the evictions failed.** A prototype searched a sixteenth of the bank, as admission does
for 2,000,000 rows. It counted a new row as evicting one mean cell if it was beyond the separation from the
other new rows, and beyond a limit from the sample: the separation, or the largest distance of 512 other bank
rows. Rescored vectors for 1,000 rows into a bank of 8,000 x 32 with a history of 400,000 (one run each):

| Features, upload | Actual | Limit: separation | Limit: largest distance |
| --- | --- | --- | --- |
| Clustered, healthy | 647 | 4,550 | 0 |
| Clustered, gain 1.5 | 62,987 | 38,250 | 3,150 |
| Clustered, gain 1,000 | 67,978 | 50,000 | 50,000 |
| Gaussian, shifted | 14,772 | 200 | 200 |
| Heavy tails, healthy | 85 | 450 | 0 |
| Heavy tails, gain 1,000 | 11,651 | 50,000 | 50,000 |

The first limit overestimates healthy uploads up to 7 times. The second misses most of a moderate change, and
overestimates another 4 times. An estimate above 600 s refuses an upload for good, also an approved one, which
could then only be rejected. So neither is used.

**Scoring 256 rows on the whole bank works.** The errors above came from the sample of the bank. A row now counts if it is beyond the
separation from the loaded bank, divided by the number of the upload's rows within that distance of it, and evicts 1.5 mean cells.
Actual and estimated rescored vectors for 1,000 rows into a bank of 4,000 x 32 with a history of 200,000 (one run each):

| Upload | Clustered | Gaussian | Heavy tails |
| --- | --- | --- | --- |
| Healthy | 73; 143 | 241; 287 | 680; 6 |
| Gain 1.5 | 57,349; 70,820 | 38,350; 41,630 | 9,995; 10,730 |
| Gain 1,000 | 61,749; 73,500 | 64,723; 73,500 | 89,800; 73,500 |
| Shifted by 1 | 9,198; 3,969 | 8,314; 1,261 | 2,495; 1,016 |

The costly cases are within 25%. A shifted upload is underestimated up to 7 times, since its rows are near each other but still need
many centers. For 400 shifted rows, a farthest-first pass over the upload gave 56 centers where 49 and 63 entered and the estimate had 6 and 9; it
does not extend from a sample to a larger upload, so it is not used. An upload is refused for good only on a measured share; without a replica it counts at the worst case, and is retried.

The fixed cost of a version, 1 s and 3 ms for each part type, fits two measurements of 0.5.0 on three nodes: 3.3 versions a second with
30 part types, and 0.75 with 1,000. It must fall when the catalog gets cheaper.

## A node with a full disk: ruled out

Run on three nodes with SQLite and on four with etcd, with one replica's file system filled.

- **It answered an HTTP score without `min_version` on version 1 after version 2.** It did so for 26 s, until
  it had handed its shards over, and named version 1. With `min_version=2` it answered on version 2 at once.
  P2 and P3 hold, since the HTTP API tells a station to send `min_version`. When the new version was a
  retraction, the first score without it was on the new version (one run, with SQLite).
- **Pinned versions.** Every node scored three of them, pinned before and after the disk had filled.
- **`remove-node` treats a full node as a dead one.** With etcd, removing a healthy node and then the full one
  succeeded, and left two nodes that published and scored all three versions. Each removal still requires
  that a majority of the remaining nodes holds all blobs. Only the refusal to leave a group without redundancy
  is skipped, and with a full node that group cannot publish after another failure either.

## From an independent tester of the core, settled by reading

- **A resize was interrupted after 10 s, not 150 s.** A round that holds acknowledgements only because
  it was expected to be short releases the hold first. The 10 s apply only once steady uploads have
  made the hold necessary, and keep a resize from blocking uploads. The resize continues in later
  versions. The manual now states this limit too.
- **A merge that fails before its lease has no backoff.** `_run_merge` now records a failure to open
  the archive or to fetch the inputs. A failure to take the lease is one of the metadata store, which
  affects every part type alike.
