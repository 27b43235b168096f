# Old disks without a witness lose writes and reuse version numbers (K8): narrowed, still open

**Found by.** Listed as known. [The proof](../../docs/proofs/old-disks.md) covers the loss, but not the reuse.

**Fixed part.** A backup follower saw that the cluster had lost a version, and only stopped. A backup now stores each
signed head, and presents them when it refuses its own cluster, which then stops publishing. That costs a request for
each copied part type, and about 600 bytes in the index.

**Failed attempt: skip numbers after a cold start.** A prototype continued at the clock's time whenever the wait for
witnesses ran to its end. One node with etcd returned to a snapshot from before a retraction, and a client with the
lost floor then scored the defect. One run each:

| | Version after a plain restart | First version on the old disk | The client |
| --- | --- | --- | --- |
| Today | 3 | 4, which is reused | Refused until the cluster reaches its floor, 9 |
| Prototype | 1799597081731 | 1799597198293 | Distance 0 at once |

No number is reused, but the floor no longer protects anyone, so the retracted defect passes sooner. Every power loss
would also end consecutive numbers. It was dropped.

**Not tried.** A longer wait for an absent voter stops publishing in an ordinary outage.

**Tests.** `test_a_backup_follower_proves_a_rollback` in tests/station/test_version_continuity.py. The expected
failures in tests/faults/test_witnesses.py and test_missed_member_changes.py remain.
