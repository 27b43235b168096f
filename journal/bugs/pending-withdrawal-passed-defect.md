# N10: a station passed the defect that it had withdrawn in an outage

**Found.** By an independent tester. The cluster was down for one withdrawal, which got status 503. The station
passed that defect until its hourly sync, with no error in its state. The same tester read that `withdraw_batch`
waits for a running sync without a timeout, and records nothing meanwhile.

**Cause.** Only a sync repeated a withdrawal, and the guard knew only the cluster's removals.

**Fix.** `PendingWithdrawals` stores each withdrawal until the guard has its rows' IDs from the ledger. It retries
every 2 s without the sync's lock, also after a restart, and reports its error. A station does not store the
vector IDs of its uploads, so meanwhile it searches each version for the batch's rows, and guards those at
distance 0. Beside a running sync, the call starts that at once, and waits only for its timeout.

**Rejected.** Refusing all parts while a withdrawal is pending would stop a line for the whole outage. Storing the
IDs at each sync would miss the usual case, an upload of the last sync.

**Cost.** Two small file writes and one ledger read for each withdrawal, and one search for each version while it
is pending. A plant's node does not know those rows, so a station that scores there also refuses, after a second,
the good parts whose nearest row is one of them. If the disk budget has evicted the batch and its upload's vectors
have expired, the rows cannot be found in an outage, and only the retry applies.

**Test.** `test_a_withdrawal_in_an_outage_is_guarded_at_once_and_sent_without_a_sync` and
`test_a_withdrawal_does_not_wait_for_a_running_sync` in tests/station/test_removal_guard.py.
