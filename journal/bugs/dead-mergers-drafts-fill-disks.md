# Dead mergers' drafts stopped publishing for good

**Found by** an independent tester of distribution, in two of two runs.

**Symptom.** Uploads had filled the disks. A merger was killed after its replication, the tail changed, and the same happened
to the next merger. The third draft then never fitted, with all nodes up.

**Cause.** A node kept each draft that it had confirmed to another merger until the next version, and the account has room
for only one spare draft. Nothing told it that such a draft could no longer commit.

**Fix.** A draft's store request has the tail's revision on which its commit is conditional. A node that lacks the space for a
draft, or whose own merge has failed, reads that revision from a quorum, and deletes the recomputable blobs that only older
drafts count on. It then repeats the write. A confirmation is now recorded before the blobs' presence is checked, also for the
node's own draft, so that no deletion falls between the two. Deleting by the lease would be wrong: a merger that has lost it
can still commit.

The same tester read the first fix, and found two ways in which it could delete a copy that a majority counts. A draft could
commit between the listing and that read, which now checks the head too. And a restart loses the confirmations, so a process
rewrites the pending key once before its first deletion. That fails every earlier draft's commit.

A second reader then showed three more with unit tests. Another collection could forget a committed draft's confirmation while
the deletion waited, so that now ends once a later version has been indexed. And the rewrite was skipped if every blob had a
confirmation, although a stale merger's could have replaced a lost one; it is now unconditional. Last, a collection trusted a read
that preceded another collection's rewrite.

**Cost.** That rewrite costs a running merge one more round. A live merger's next round may send such blobs again. The drafts of a merger of 0.6.0 have no revision, and stay.

**Tests.** `test_a_full_node_deletes_only_the_drafts_that_cannot_commit` and the five after it, in `tests/server/test_disk_account.py`.
