# An object that MinIO cannot read stopped restores and repairs (D4)

**Found by** an independent tester, with one flipped bit on MinIO's disk in a shard or the index.

**Cause.** Every error of S3 counted as an outage, so nothing used the copy or replaced the object.

**Fix.** A read that fails before and after the successful read of another object returns zeros. Those fail every
checksum, so the code for corrupt files applies. I first meant to raise a media error, but markers, renames and the
restore's local copy would each have needed a second path. A damaged pack is moved in ranges of 8 MiB, which keeps its
readable parts.

Of the same kind: a bare 404, and a 403, mean an absent object only if the listing agrees. A gateway's 404 during an
outage could otherwise have made a pass write a new index without the old one's decisions.

**Cost.** One more request to confirm an absent index. Some seconds of retries for each unreadable range.

**Tests.** `test_an_unreadable_object_is_treated_like_a_corrupt_file`, `test_a_failing_server_makes_no_object_corrupt`,
`test_only_the_listing_confirms_an_ambiguous_absence`.
