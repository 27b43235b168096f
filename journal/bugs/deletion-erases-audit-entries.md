# Deleting a part type erased its audit entries (K22)

**Found by:** listed as known, and reproduced by an independent tester.

**How it showed.** A deletion erased 52 of 1,052 entries, and 10 of 10 while the storage group was down. It
exited with 0.

**Cause.** `keep_entries` copied the newest 1,000 entries to the cluster's records, and `prepare_deletion`
only logged a failure. Nothing tied the deletion to the copy, so an entry between the two was lost too.

**Fix.** All entries are copied. The deletion is conditional on the store's revision before the copy, and
otherwise copies the newer versions' entries and tries again. Without a copy it is refused, unless
`discard_audit_entries` is passed. A name's second part type can have a removal with the same ID as the
first's, so an entry whose ID is taken by another content gets a derived ID.

**Cost.** The metadata store keeps about 400 bytes for each entry of a deleted part type, and each voter a
file. A deletion needs a node of 0.7.0 in the storage group, or the option.

**Tests.** `test_a_deletion_keeps_every_entry_also_of_the_names_earlier_part_type` and
`test_a_deletion_without_its_storage_group_needs_an_option` in `tests/cli/test_audit_log.py`.
