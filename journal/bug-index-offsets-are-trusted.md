# Nodes trusted any index with a valid digest

**Found by** the developers' [release review](release-review.md): of 300 bit flips behind the digest,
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

**What remains.** A node does not run that search on an index that a storage node has built. It costs 25 to 90%
of a build, and guards against memory errors and malicious nodes, which no promise covers.
`test_an_index_with_wrong_codes_is_not_published` is expected to fail.

**Cost.** Two passes over a shard's row IDs when it is opened. A restore loads and searches each
shard once.

**Test.** `tests/search/test_offset_checks.py` and `test_restore_recomputes_shards_with_wrong_codes`.
