# Eight large withdrawals stopped a cluster on etcd 3.4.16

**Found by** an independent tester of dependencies. After eight withdrawals of 100,000 rows, no part
type was published, and no node was admitted after a restart.

**Causes.** That release's gateway drops a response above 4 MiB, and a page was limited only to 500
keys. The scheduler read all tails in one loop, so one error hid every part type's work.

**Fix.**

- A page that is too large is read again with fewer keys.
- A transaction's own response cannot be requested again, since it may have written. After the first
  such error, a store lets transactions only count their keys, and reads them in pages at the
  transaction's revision. The one write that met the error has an unknown outcome, as after a timeout.
- An error in one tail is logged, and the other part types are scheduled.
- Both stores check etcd's limits on operations and bytes, so tests on SQLite meet them too.

Not chosen: refusing etcd below 3.4.23, which would stop working clusters at an upgrade; and always
reading in pages, which adds round trips to every transaction on every release.

**Cost.** On 3.4.16, after one oversized response and until the node restarts, one more local request
for each key or prefix that a transaction finds.

**Their total had no limit.** With etcd and failing merges on a busy machine, a withdrawal of 100,000
rows took 0.2 s at first, and up to 9 s with 6M to 8M rows pending. Publishing still resumed afterwards,
but the time of each read of the tail grows without a bound. A part type now has at most 8 MiB of
unpublished withdrawals, about a million rows, and as much for held uploads. Beyond that a request gets
the retryable `OverloadedError`. Requests of up to 4,096 rows have twice the room. The approval of a held
upload is not refused for this limit.

**Tests.** `tests/server/test_withdrawal_limits.py`. The last two of `tests/metadata/test_store_contract.py`, and
`test_an_unreadable_tail_hides_no_other_part_type_from_the_scheduler`.
