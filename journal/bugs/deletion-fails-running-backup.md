# A deletion failed a running backup

**Found by** the developers, and reproduced on a real node.

**How it showed.** If a part type was deleted during `refbank backup`, no part type got a new backup.
Depending on the moment, the error said to retry, that the part type did not exist, or, wrongly, to use
a new directory.

**Cause.** The command read the tombstones once, and each later step assumed that they were current.

**Fix.** After a failure, it reads the tombstones again, and starts over if they have changed. Copied
blobs are reused. `--prune-deleted` covers only the deletions that preceded the command, so a
concurrent mistaken deletion can still be undone.

**Rejected.** Skipping the part type at each step: every step would need its own rule, and the
backup would lack the next part type of a reused name.

**Cost.** Each repetition checks all copies again with `--verify`. A failed backup makes one more
request, so a cluster that becomes unreachable during it is reported one timeout later.

**Test.** `test_backup_completes_if_a_part_type_is_deleted_meanwhile`.
