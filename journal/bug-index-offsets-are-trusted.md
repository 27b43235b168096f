# Nodes trusted any index with a valid digest

**Found by** the developers' [release review](release-review.md): of 300 bit flips behind the digest,
33 gave segmentation faults and 18 wrong answers. It takes a faulty builder or a forged backup.

**Cause.** The kernels follow an index's counts and offsets without bounds checks, and nothing checked
them at load.

**Fix.** Opening stored arrays, on nodes and stations, checks every dtype, length, count and offset.
It derives the chunks from the leaves with the encoder's own function, and compares them.

**What remains.** A wrong code or bound in a well-formed index still gives wrong answers. Only a search
for every row shows that, which `refbank verify` runs. It costs 25 to 90% of a build, and was not tried
at each load.

**Cost.** Two passes over a shard's row IDs when it is opened. No search changes.

**Test.** `tests/search/test_offset_checks.py`.
