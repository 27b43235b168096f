# One corrupt response of S3 made a backup loop forever (D3)

**Found by** an independent tester. The follower deleted and uploaded one manifest 45 times a second, and reported
nothing.

**Cause.** Blocks were cached by key and ETag, and a repaired object has the same ETag. The repair had no limit.

**Fix.** Each write clears the cache. A pass fails if one blob is corrupt twice. On S3, a blob that fails its digest is
no longer deleted, only overwritten, since the stored copy may be intact. A response whose body breaks is repeated.

**Cost.** None measured.

**Tests.** `test_a_corrupt_response_causes_no_endless_repair`, `test_a_response_whose_body_breaks_is_repeated`.
