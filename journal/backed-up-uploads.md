# A follower copies uploads before their version

**Problem.** A pass copied an upload only after its merge, and at the earliest 2 s after the previous pass. A long
merge or a slow pass widened that to minutes, and a program that is no `Station` never resends.

Only the chosen options were built. The others were rejected by reasoning.

## How the follower learns of an upload

| Option | Outcome |
| --- | --- |
| A pending record for each upload, under the part type's subject | Rejected: a retraction's reply would wait behind a download of 256 MiB |
| Poll `pending/`, which each append writes anyway | Rejected: the commit deletes it, so a quick merge hides the upload |
| One record for each part type, under a subject of its own | Chosen. Its value is constant, so concurrent uploads still share a transaction. It is written only while a follower is registered |

The reply does not wait for the copy, and a receipt has no `is_backed_up`. A waiting reply polls the store 20 times a
second. Through an outage of the backup's medium, that would slow every upload by 4 s, and hold its request memory. A
lost upload only makes the bank smaller, whereas a lost removal passes a defect.

## What returns by itself

| Source | Result | Why |
| --- | --- | --- |
| The backup, in a restore | Published, with its receipt | The same backup has the removals, and lines wait for the holders' copies |
| An old disk | An orphan | That disk may have missed the retraction |
| The backup, on a running cluster | An orphan | Lines run, so nothing would wait for a lost retraction |
| A corrupt copy | An orphan without vectors | The status names its station until a resend or a discard |

A new record type for lost uploads would have needed its own problem, list and dismissal. Orphans have all three, keep
the vectors, and end with the station's resend.

## Wrong guesses

- I took `awaits_first_version` to cover a part type whose versions are all lost. It needs a station's claim, so my
  test found an upload from under `manual` in the first `stable`. Such a restore now publishes an empty version first.
- I first meant to refuse a cluster that lacks one of the backup's uploads, as for a decision. After `orphans discard`,
  that backup would have been refused for good. A pass now hands such an upload over as an orphan, and drops it.
- `incomplete_batch_ids` looked like the field to report. It also lists quarantined copies, which no disaster has lost,
  and it never shrinks. A mark on the outbox entry, which nothing could clear, had to expire after 7 days. The station
  now adds such batches to [the uncovered ones](evicted-covers.md), which `confirm_batch` dismisses.
