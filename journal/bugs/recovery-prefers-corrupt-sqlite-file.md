# A recovery preferred a corrupt SQLite file to an intact catalog

**Found by** an independent tester of the [witness fixes](paused-witness-stops-publishing.md), before
any release had it. One bit of a head's key was flipped in a stopped node's `metadata.sqlite`.
`cluster recover` succeeded, gave up that part type's published version, and the restarted node did not
score it. Release 0.4.0 recovered everything.

**Cause.** A running node must let the store replace a catalog of the same position, since a rollback can
reuse a revision. The recovery shared that rule, although SQLite's records have no checksum, and the
catalog file has one. etcd's values have one too, so that recovery refuses the store.

**Fix.** A recovery adopts the old store's catalog only if its position is higher.

**Cost.** None.

**Test.** `test_a_corrupt_sqlite_file_does_not_replace_an_equally_new_catalog`.
