# Nodes trusted any index with a valid digest

**Found by** the developers' [release review](../release-review.md): of 300 bit flips behind the digest,
33 gave segmentation faults and 18 wrong answers. It takes a faulty builder or a forged backup.

**Cause.** The kernels follow an index's counts and offsets without bounds checks, and nothing checked
them at load.

**Fix.** Opening stored arrays, on nodes and stations, checks every dtype, length, count and offset.
It derives the chunks from the leaves with the encoder's own function, and compares them.

A wrong code or bound in a well-formed index shows only in a search for every row. A restore now runs
that search, and uploads no shard of a version that fails it, so the cluster recomputes them.

Of 2,700 further bit flips in three indexes, 740 were refused, 1,918 changed no answer, 41 gave wrong
ones, and one still crashed: only an infinite bound keeps the kernels from a box's unused lanes. The check
now covers those lanes and the projection error. Of 928 indexes with extreme float values, none crashes
any more, against 6 before. The search for every row exposed each index that answered wrongly.

A merge or a compaction also runs that search on each base that it has written, read back from the disk.
A failure fails the merge, so another node repeats it.

**What remains.** A memory error in an index that is already loaded, which no promise covers.

**Cost.** Two passes over a shard's row IDs when it is opened. A restore loads and searches each
shard once. The search of a new base of 200,000 rows of 256 dimensions took 0.6 core-seconds beside a
build of 4.2 (`clustered`), 1.4 beside 1.8 (`diffuse`), and 0.9 beside 2.6 (noise); one run each.

**Test.** `tests/search/test_offset_checks.py`, `test_restore_recomputes_shards_with_wrong_codes` and
`test_an_index_with_wrong_codes_is_not_published`.
