# An old disk published rejected or withdrawn rows

**Found by.** An independent tester of contributions; the withdrawals, by reading the code.

**How it showed.** All 800 rows of a rejected upload were published from a disk image that predated
it. The same held for a batch that was withdrawn from a held upload, or before any upload.

**Cause.** A station learned only of removals in the ledger, and of reviews of its own outbox
entries.

**Fix.** Before each upload it also lists its held and rejected uploads with their waiting
withdrawals, and its withdrawn approvals. A review now holds the range of its approval times, which
tells an old disk's batches from a new PC's with the same IDs. For a review from an earlier release,
batches with those IDs that were approved up to a day after the hold are quarantined.

**Attempts and alternatives.** The range alone also matched a batch from a third state of the disk, as
the model-based test showed, so a review has a short checksum of each approval time too.
Storing every approval in the review could add a megabyte to the
metadata store for one upload.

**Cost.** One more quorum read for each sync and each upload, and two new endpoints. The cluster
keeps the newest 1,024 withdrawn approvals of each station. `withdraw_batch` of an unsent batch
still returns during an outage; only that disk knows of it until the next sync.

**Tests.** `test_old_disk_learns_of_a_removal_from_a_held_upload` and
`test_old_disk_does_not_send_a_batch_that_was_withdrawn_before_its_upload` in
tests/station/test_removals.py.

**A withdrawal during an outage has no fix.** Take an image of the disk after an approval. In one run,
the station then withdraws the batch while it reaches no node; in the other, it does nothing. Then the
disk returns to the image. The disk and the cluster are now the same in both runs, so the next sync
does the same, and in the second it must send the confirmed approval. Refusing withdrawals during an
outage would only leave the batch to be sent from an intact disk too. The expected failure is
`test_old_disk_does_not_send_a_batch_that_was_withdrawn_in_an_outage`, in the same file.

**Narrowed in 0.7.0 (K18).** The station now sends such a withdrawal as soon as a node answers, instead of at the next
sync (`test_a_withdrawal_in_an_outage_reaches_the_cluster_before_the_next_sync`). The expected failure now stops the
nodes, and covers a disk that goes back before the outage has ended.
