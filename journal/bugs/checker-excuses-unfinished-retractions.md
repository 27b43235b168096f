# The history checker excused too much of a split retraction

**Found by** a second reader of the changes to the fault tests.

**How it showed.** Two planted histories passed: rows left the bank after an unacknowledged retraction
that never completed, and a retraction erased the record of an earlier withdrawal.

**Cause.** To allow the parts of a split retraction, the checker accepted any withdrawn rows once a
retraction was requested, and any change of them once it was applied.

**Fix.** A later version must complete the retraction, and requested rows must stay listed. No cost.

**Tests.** `test_rows_removed_by_a_retraction_that_must_complete` and
`test_retraction_that_erases_the_record_of_a_withdrawal`.

**Checked, and as strict.** The scan with `max_distances` gave the plain scan's 292,641 distances over 48
versions, with ties and extreme scales. All 80 planted errors of 0.01% in a radius or separation were caught.
