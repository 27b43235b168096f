# On a stalled disk, the first verdict on a version hung

**Found.** An independent tester of the clients: no response within 15 s, with `timeout_seconds=1`.

**Cause.** The floor was written on the verdict's thread. So were the cluster's identity after a
restore and the part type's ID at the first contact, and known defects were read there.

**Fix.** `DiskWorker` runs each of these on another thread, and the verdict waits until its
deadline. Once an operation is overdue and 2 s old, later calls fail at once, so that neither a
queue nor the service's threads fill up.

**Rejected and left.** A program that embeds a `Station` and logs to the stalled disk can still
block in its own log handler.

**Cost.** One thread switch for the first verdict on a version on the cluster.

**Test.** tests/station/test_stalled_disks.py.
