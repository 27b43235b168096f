# A restore or recovery gave lost vector IDs to new rows

**Found by** the developers; an independent tester of upgrades reproduced it.

**How it showed.** An ID from a stored verdict traced to another station's row.

**Cause.** IDs continued from the count in the last surviving version.

**Fix.** The version that skips lost version numbers also skips IDs, to 4,096 times its number's
milliseconds since November 2023. The manifest records `skipped_vector_id_count`, so `vector_count`
stays a count. Screening, recomputation, `verify`, the simulator's check and the status page had
assumed contiguous IDs.

**Rejected.** A fixed gap: two restores of one backup would choose the same IDs. A higher rate:
IDs above 2^53 are rounded by many JSON parsers.

**Cost.** Such IDs need 64 bits. Ledger chunks after a gap have format 3, which release 0.4.0
refuses; its stations read no chunks. So no IDs are skipped while a node of the storage group runs
that release. Like version numbers, the rule needs one right clock; it also needs under 4 million
vectors a second, averaged between two restores.

**Tests.** `test_restore_gives_no_lost_vector_id_to_another_row` and
`test_a_bank_with_skipped_vector_ids_is_recomputed_and_verified`. The first replaces the tester's
script, which expects the lost ID to trace to its lost row; it now raises `NotFoundError`.

**Second reader.** The first test is as strict as the script: it also forbids a trace to another
row, and adds a second restore and a part type that the backup lacks. With the skip disabled, it
fails (first new ID 50, lost ID 99). The script's control, which traces a backed-up ID, still passes.

**The same fault after a fork.** A tester read that `skip_lost_versions` chose the lost version plus 1.
That skipped no ID on a cluster that was never restored, and 4,096 for each version otherwise. It now
chooses the number as a recovery does, so version numbers jump there too. A merger also read
`first_version` from its own catalog, which can lag. tests/server/test_lost_versions.py shows it.

**Large IDs.** Packing, a background compaction, a station's replica, exports and `verify` needed no change:
tests/cli/test_large_vector_ids.py.

**Open.** IDs are reused if a node of the storage group runs 0.4.0 at that version. That case of
`test_first_version_after_a_restore_skips_lost_vector_ids` is an expected failure.

**Release audit.** The script ends with the right answer, `NotFoundError` for the lost ID; the first test requires it, and is stricter.
