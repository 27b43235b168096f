# A retracted defect never returns

**Problem.** An independent check brought a retracted defect back without any fault. A sync read the
published ledger, in which the retraction was still missing, then rechecked on a newer version that
lacked the defect, found its second image uncovered, and sent it. Reading the code gave four more
paths: an unsent summary, a bank that is not full, a replacement disk, and two restores.

## When the station looks for retractions

| Option | Result |
| --- | --- |
| Read each related contribution from a quorum before a send | Release 0.2.0. "Related" meant a shared batch, and a second image has its own |
| Recheck only on the head that the ledger read saw | Not built: closes the reproduced path, but not an unsent summary or a filling bank, where the second image is sent regardless |
| Make each upload conditional on the retractions that the station knows | Not built: a new field in ingest, for no gain. A retraction after the last read is concurrent with the upload, and the result equals that of an upload just before it |
| **Read the station's unpublished changes from a quorum before each upload** | One new endpoint. Any version that lacks the defect follows the retraction's acknowledgement, so this read sees it |

The read also shows contributions whose receipt was lost, and replaced one request for each
unpublished entry. It needs upgraded nodes; the sync waits for them instead of running unprotected.

## What counts as the same defect

The filter threshold is 0 until the bank is full, so it quarantined nothing there. The new rule adds
*copies*: patches within a share of a retracted row's novelty, its distance to the rest of the bank.

I first chose 1/4, reasoning that a second image is nearly identical. Real features disagreed. On up to 40
defective magnetic tiles with two exposures, against a bank of 40 normal images:

| Share | Second image's 337 defect patches quarantined | Of 313,600 comparisons with normal patches |
| --- | --- | --- |
| 0.25 | 7% | 0 |
| 0.35 | 44% | 0 |
| **0.5** | 76% | 0 |
| 0.75 | 93% | 0 |
| 1 | 98% | 1.0% |

0.75 is better on these features. 0.5 is the largest share at which a copy is provably nearer to the
retracted row than to the bank, and in few dimensions a larger ball holds many good patches, which a
quarantine loses. A full bank adds the filter threshold.

The novelty is the larger of the stored distance from when the row was sent, and a fresh score that
excludes the row. Neither suffices: an offline summary has no stored distance, and before the
retraction is published, a defect's rows hide each other.

Only copies count in contributions that are already acknowledged. A retracted summary also holds
normal rows, so the filter threshold would make nearly every contribution suspect.

A replacement disk has neither the entry nor the rows. Stored covering IDs miss the patches that were
never scored, so a station may now download its own retracted rows.

## Restores

- 0.2.0 took a different receipt for the same vectors as a new approval. A resend after one restore
  has such a receipt, so a second restore undid its retraction. Retractions are now kept by digest,
  also those of contributions that the outbox lacks.
- An entry's digest no longer changes. Dropping quarantined rows creates a new entry that names the
  old one, so a backup with either is recognized.
- A lost contribution past its retention period was never resent. Rechecking its patches would
  resend them under a new ID, which is screened again and defeats a retraction repeated by ID. An
  expired entry now keeps an 8-byte fingerprint of each row, and is rebuilt exactly. Entries that
  0.2.0 expired have none, and fall back on the recheck.
- **Not solved:** a retraction after both the backup and the station's last sync. It existed only on
  the lost disks, and the station resends that contribution like any other. Withholding every
  unconfirmed contribution would instead lose each station's last hour.

## Held uploads

A held upload's rows cover nothing. Alone, that makes the next sync select the rest of the same junk,
farthest first, so it takes the upload budget and gets healthy patches held with it. The rest of those
batches therefore waits for the review; a rejection would quarantine it anyway.

## Each rule, disabled once

| Rule | Test that failed, in `tests/station/` |
| --- | --- |
| Read the ledger before each upload | `test_retractions.py`: published during the recheck; also the fault `retract_during_sync` |
| That read includes unpublished retractions | `test_retractions.py`: no version lists it |
| Quarantine rows in the outbox | `test_retractions.py`: an unsent summary |
| Quarantine copies | `test_retractions.py`: a bulk retraction |
| Download a foreign contribution's rows | `test_retractions.py`: a replacement disk |
| Repeat own retractions; repeat foreign ones | `test_restores.py`: every later restore |
| Rebuild expired entries | `test_restores.py`: after the retention period |
| Check the cluster before a sync | `test_restores.py`: a rebuilt cluster |
| Held rows cover nothing; their batches wait | `test_reviews.py`, one test each |
| Cap the recalibration; cap the verdict's lower bound | `test_threshold_cap.py`: obsolete parts |
| Count filter thresholds in the residual radius | `test_shared_id.py`: withholds everything |
