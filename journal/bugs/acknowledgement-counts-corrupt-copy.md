# An acknowledgement could count a corrupt copy

**Found by** the developers, from reading: the scrubber can delete a copy that a paused upload has
already counted.

**Cause.** The first guess, that the deletion must count as a disk reset, was outdated: the last step
of an upload stores its entry on a majority, and fetches a deleted blob again. But that step only
checked that the file exists, so it counted a corrupt copy that the scrubber had not reached yet.

**Fix.** Each node verifies the blob in that step, and fetches it again if it is corrupt.

**Cost.** Each node of the group reads and hashes an upload once more, normally from the page cache.

**Test.** `test_an_acknowledgement_counts_no_corrupt_copy`.
