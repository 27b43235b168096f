# Deleting a recreated part type erased the lost one's orphans

**Found by** an independent tester of the operator's procedures. After a recovery had lost a part
type, the operator created it with a wrong dimension and deleted it. That erased the only copy of
acknowledged contributions.

**Cause.** Both part types have one ID, hence one directory, which the deletion removed.

**Fix.** A deletion moves the orphans and their blobs to a subdirectory, from which they are listed,
restored and discarded. A node records the IDs of its orphans whenever it reads the ledger. If the
ledger was empty, the tombstone says so, and even a node that was down keeps all of its entries.

**Rejected.** Refusing the deletion, since the operator could not correct the part type. Comparing
receipts with a creation time, since that compares clocks.

**Incomplete at first.** A node that was down from the recovery until after the deletion of a part type
that was not empty still erased them. The tombstone now has the epoch of the part type's creation, and
each directory has the epoch in which it last read a ledger. An older directory holds only the lost part
type's entries, and keeps them all.

If the deleted part type survived the recovery, such a node erases its entries. That is what the operator
asked for: they are contributions to the deleted part type. A node of release 0.4.0 always erases them.

**Cost.** Two optional fields of `Tombstone`, the keys `catalog/creation-epochs/`, the file `entries/orphan-ids`, and disk space for
one copy of the orphans' blobs before the deletion frees any.

**Test.** `test_deleting_a_recreated_part_type_keeps_the_orphans`.
