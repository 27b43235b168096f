# Holding uploads for review

## Problem

One station at the wrong gain owned 19,999 of a bank's 20,000 rows after two syncs. P1 and P4 forbid
dropping an acknowledged contribution, so a suspicious upload must wait before its acknowledgement.
This entry is about that waiting state; the statistical rule has its own.

## What a held upload answers

Stations of release 0.2.0 must keep working, and they read only an error's `code`. The first four
rows follow from that release's source; the last was run.

| Answer | A station of 0.2.0 |
| --- | --- |
| 202 with a body | Any status below 300 is success. `curl --fail` stations take it as an acknowledgement too |
| `conflict` | Renumbers and uploads again, without end and without delay |
| A new code, such as `held` | Maps it to `UnavailableError`: uploads to every node, at least once a second, until the timeout |
| `invalid_input` or `not_found` | One upload, but `sync_contributions` raises into the line's program |
| **`overloaded`** | Keeps its outbox, does not raise, and polls `admission` before it uploads again |

So the status is 429, and the state is in an extra field that old programs ignore. A header with
which new clients ask for cleaner codes lost: it needs two behaviors on the server, and forwarding
nodes drop request headers.

`overloaded` alone was not enough, because `admission` knows only a row count and says yes at once.
Each node therefore remembers for 60 s which (credential, part type, row count) it has just refused,
and refuses admission for that. Looking the station up in the metadata store would fail for stations
that share an administrator's token, and for uploads beyond the quota, which have no record.

Three stations of release 0.2.0 ran against five nodes, one with an administrator's token:

| Sync | Result | Uploads | Admission polls | Time |
| --- | --- | --- | --- | --- |
| Rows at gain 1,000 | No receipt, no exception, same sequence | 6 | 56 to 57 | 30 s, its timeout |
| Healthy rows, while those are held | They wait in the reference set | 2 | 60 | 30 s |
| After the approval | Receipts for both summaries | 2 | 0 | 1 to 2 s |
| After a rejection | As while held | 8 | 61 | 30 s |
| After that station's upgrade | Quarantines the rejected batch, and sends the healthy one | | | |

With the delay disabled, each of the client's first 20 requests was an upload.

A rejected station of 0.2.0 waits for good. The only way to release it is to list the upload as a
retracted contribution, and the station would then hand its program a receipt for something that
was never acknowledged. Upgrading it is the remedy.

## Where the vectors wait

The obvious design stores an ordinary contribution blob, so that an approval only appends to the
tail. But blobs are named by content: two stations with equal vectors share one, so a rejection can
delete it only through garbage collection, and that waits for the next version. An idle part type
would never free the space. A held blob now contains its contribution ID, so it is deleted at once.
An approval reads it and runs the ordinary ingest, which costs a second write and shares all code:
admission, the majority write and the checks against lost disks.

Repair fetches held blobs but does not insist on them, since a concurrent review deletes them. If
every node is up and none has the blob, an approval forgets the upload, and the station sends it
again. Otherwise a lost blob would leave an upload that can never be approved.

Holds first had to leave a fixed 1 GiB free. On the fault campaign's disks of 768 MiB, nothing could
then be held at all, so they now respect the reserve that compactions use, which scales with the disk.

## One outcome

A hold, an acknowledgement and a rejection are each one transaction, conditional on the held key,
the rejected key, the sequence's reservation, the tail's keys and the head, as the decision saw
them. Holds of one station are also ordered by one key, which makes its quota exact. The part type's
quota is not: one key for all stations would make 720 simultaneous holds retry each other.

## Proving an earlier acknowledgement

| Option | Why it lost |
| --- | --- |
| The station states the time of its first receipt | A station can lie |
| No screening for some hours after a restore | A broken camera is still broken then |
| An HMAC under the cluster secret | A restored cluster has a new secret, and a backup must hold none |
| **Ed25519, with a key derived from the secret; backups hold the public keys** | |

The signature covers the contribution ID, which binds the part type, the station and the vectors, but
not the sequence, so it survives renumbering. A subset of the rows is a new upload. Receipts compare
equal without their signatures, because a 0.2.0 merger or station drops the field. Unsigned receipts
of 0.2.0 prove nothing; one backup after the upgrade makes them unnecessary.

Defining `__eq__` alone was a mistake: a msgspec struct's `!=` does not derive from it, so equal
receipts were also unequal. The simulator's check of resends found that.

## Safety rules and their tests

Each rule was disabled once, and the named test failed.

| Rule | Test |
| --- | --- |
| An acknowledgement is conditional on the head; on the tail's keys; and sees published duplicates | `test_ingest_races.py::test_paused_upload_returns_the_receipt_of_its_resend`, gain 1 |
| A hold is conditional on the head; and on the tail's and the review's keys | The same, gain 1,000 |
| Both are conditional on the disks of their majority | `test_upload_is_replicated_again_after_the_reset_of_a_counted_disk` |
| An acknowledgement is conditional on the review's keys | `test_rejection_wins_over_a_paused_approval`, `test_held_upload_takes_the_sequence_of_a_paused_one` |
| A rejection is conditional | `test_approval_wins_over_a_paused_rejection` |
| A rejection is final | `test_ingest_decision.py`: `test_rejection_is_final` |
| A held upload reserves its sequence | `test_sequence_of_other_vectors_is_a_conflict` |
| A held upload is on a majority | `test_reviews.py::test_held_upload_is_acknowledged_only_by_its_approval` |
| Collection keeps held blobs; repair fetches them | `test_held_upload_outlives_collection_restarts_and_every_disk` |
| A station's holds are ordered (without it, 102 of 100 were held) | `test_quota_holds_under_concurrent_uploads_and_affects_nothing_else` |
| Only administrators skip the review; signatures are verified | `test_station_cannot_exempt_its_upload` |
| Admission refuses a held upload's resend | `test_client_without_reviews_waits_instead_of_resending` |
| A restore loads the receipt keys | `test_approved_upload_is_not_screened_after_two_restores_with_new_secrets` |
| A retraction by station includes the tail | `test_retraction_includes_unpublished_contributions` |
