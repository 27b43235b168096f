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

**Tests.** The last two of `tests/metadata/test_store_contract.py`, and
`test_an_unreadable_tail_hides_no_other_part_type_from_the_scheduler`.
