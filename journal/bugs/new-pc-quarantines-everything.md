# A replacement PC quarantined all of its approvals

**Found by.** An independent tester of contributions.

**How it showed.** A new PC that restarted before its first sync sent none of its 8,000 patches,
because of an old retraction.

**Cause.** For a retracted contribution that its outbox lacks, a station blamed every batch that it
had when it opened.

**Fix.** It reads that contribution's approvals from the cluster, and quarantines the batches with
the same ID and time. For an upload without origins, it quarantines those with a patch that equals
one of the rows.

**Attempts and alternatives.** Comparing approval times with the time of acknowledgement would trust
two clocks.

**Cost.** One new endpoint.

**Tests.** `test_another_disk_quarantines_only_the_batches_behind_a_retraction` in
tests/station/test_removals.py.
