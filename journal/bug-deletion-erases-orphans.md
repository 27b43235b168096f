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

**Open.** A node that is down from the recovery until after the deletion of a part type that is not
empty cannot tell its orphans from that part type's data, and deletes both. So does release 0.4.0.

**Cost.** The optional field `Tombstone.was_empty`, the file `entries/orphan-ids`, and disk space for
one copy of the orphans' blobs before the deletion frees any.

**Test.** `test_deleting_a_recreated_part_type_keeps_the_orphans`, with the open case as an xfail.
