# A service's part types shared an option and a directory (N3, N13, N14)

**Found by** an independent tester.

**How it showed.** One `min_patch_count` let half of a larger part type's part pass (N3). With `--state-directory`,
commands omitted the other part types (N14). The new `state_directory` that a reused name needs also reset them (N13).

**Cause.** All part types got the same options, and the others' directories are inside the first one's.

**Fix.** A number applies to `part_type` alone, and a table names others. `--state-directory` needs `--part-type` if it
holds several.

**Cost.** Another part type that relied on the number passes no part below its smallest calibration part until the
table names it.

**Open: N13.** The service cannot know its previous directory. Preferring `part-types/NAME` for the first part type was
rejected: 0.6.0 leaves an empty one when it refuses swapped names, which would then hide the real state. The error and
the manual now give the step that keeps the others' state, and nothing is deleted.

**Tests.** `tests/cli/test_station_part_types.py`, with one expected failure.
