# A growing bank that fit was not loaded (L5)

**Found by:** an independent tester.

**How it showed.** After a restart, a node with room for the codes of 134,000 rows refused all parts.

**Cause.** The plan rounded each bank up to a power of two, also if that left one without a replica.

**Fix.** The plan is then made again with all banks at most a sixteenth above their rows, and that one is used if it
places more. Retrying only the last bank would not do, since the others' rounding takes its room. The status names
`shard_memory_bytes`.

**Cost.** A growing bank causes up to 16 plans for each doubling instead of one.

**Test.** `test_growing_banks_are_loaded_if_their_codes_fit` in `tests/server/test_planning.py`.
