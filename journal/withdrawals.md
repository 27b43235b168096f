# Withdrawing one part

**Problem.** In a pilot, retracting one image quarantined 50 batches, and made all seven other
contributions of that station suspect. A retraction names a contribution, which is an hour's summary.

## The ledger entry

| Option | Result |
| --- | --- |
| Retract the contribution and resend the rest | Not built: two steps, between which an hour of normal rows is missing, and the resend needs a station that still has the rows |
| Row indices as a field of a retraction | Not built: release 0.3.0 ignores the field, and would retract everything |
| **A third kind of entry** | Repair already took any set of vector IDs. One transaction records all contributions of a batch, so one version applies them |

An entry holds row indices, since an unpublished contribution has no vector IDs yet. A chunk with
withdrawals has format 2, so an older reader refuses it; every other chunk keeps format 1. For a held
upload, the entry waits beside the review, and the approval appends both.

## Finding the batch from a row

| Option | Result |
| --- | --- |
| Only the station knows | It must be running, and the withdrawal takes two versions. Kept for uploads without origins |
| Origins in the ledger entry | Not built: about 100 KB for a full upload, twice, in the metadata store |
| A second blob | Not built: every list of blobs changes, and an old node would collect it |
| **A trailer of the contribution's blob** | Replication, repair and backups carry it unchanged |

For 16,416 rows from 72 parts, origins add 0.9% to the upload and 0.6% to the blob, and take 0.19 s
of the station's CPU. A replaced disk issues batch IDs again, so the time of approval is part of a
batch's identity.

## Near copies

I first kept the retraction's rule: a copy lies within half of a patch's novelty. The defect then came
back to only 79% of its earlier score, because the other exposures' remaining patches stayed near it.
On 30 defective tiles with two more exposures each, against 50 normal images each:

| Share of the novelty | Score kept: median, worst | Normal images with a false copy, of 1,500 |
| --- | --- | --- |
| 0.5 | 78%, 58% | 0 |
| 0.75 above 1.5 times the typical novelty | 86%, 65% | 0 |
| **0.75 above 1.25 times** | 92%, 78% | 1 |
| 0.9 above 1.5 times | 88%, 65% | 4 |
| 0.75 everywhere | 96%, 83% | 13 |

A copy that was sent earlier hides a patch's novelty, so an isolated patch is measured to its third
nearest row. The filter threshold, which a retraction adds, is not used: it would quarantine normal
patches around every row of the image.

## Result

`python benchmarks/withdrawals.py DIRECTORY`, 12 trials with 87 approvals each, on a busy machine:

| | Share 0.5 | Final rule |
| --- | --- | --- |
| Rows withdrawn, in one version | 508 to 737 | the same |
| Other batches quarantined; falsely reported | 0; 0 | 0; 0 |
| Sent second exposure reported | 10 of 12 | 12 of 12 |
| The defect's score over that before its approval: median, worst | 79%, 67% | 89%, 68% |
| Until the version is published: median, worst | 1.4 s, 2.3 s | 1.4 s, 2.3 s |

While it was approved, the defect had 50% of its score. What remains below 100% is the unsent third
exposure's patches outside the radius, and 84 further normal images; I did not separate the two.
