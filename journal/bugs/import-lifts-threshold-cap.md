# A replacement PC lost the threshold cap

**Found by** an independent tester of the clients.

**How it showed.** After the export, the bank grew and lost those rows again. The old PC stayed at
2.24 with `needs_recalibration`. The import gave 3.12 without it, and up to 43 of 50 defects passed.

**Cause.** An export holds the lowest threshold as of its own time.

**Fix.** Every old version can be scored, and only a removal raises a threshold. So the import
recalibrates on the versions just before each retraction or withdrawal,
and each rise of the coverage radius by 1%, and chains the cap through them. Exports of earlier
releases gain that too.

**Rejected.** Reports are soft state, so they forget the cap of a PC that has been dead for a day. A
durable record would be a new write path, and would be missing for the PCs of today.

**Cost.** An import more than one version after its export needs the cluster, and a node rebuilds one
old index for each removal. The cap may be lower than that of an old PC that skipped such a version.

**Failed attempt.** Scoring only the 12 largest and latest removals missed a small, early one
(`test_an_import_finds_the_cap_before_a_small_and_early_retraction`). Not examined: a radius that rises
by under 1% in each of many versions.

**Split retractions** were missed, as an independent tester of merging found: a record names only the
last version, and the import gave 0.076 instead of 0.025. The import now also scores the version before
each rise of `retraction_gap`, which every part and every withdrawal causes
(`test_import_finds_the_cap_before_the_first_part_of_a_split_retraction`).

**Test.** `test_an_import_keeps_the_cap_that_was_reached_after_the_export` in
`tests/station/test_accepted_parts.py`.
