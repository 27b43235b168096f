# A retryable 409 of S3 ended the follower (D6)

**Found by** an independent tester. It exited with "another writer has changed" the index.

**Cause.** 409 was handled like 412, and the follower outlasted only three listed kinds of error.

**Fix.** A conditional write is repeated after a 409. Every error now fails only its pass, including a lost lock, a
corrupt file and an absent index. The follower ends only if it refuses the cluster, its credential is refused, or
another follower has replaced it. A response without an ETag is an error of S3, not a `KeyError`.

**Cost.** A follower whose backup has been deleted stays, with `backup_failing`, until it is restarted.

**Tests.** `test_a_conditional_write_is_repeated_after_a_concurrent_one`,
`test_only_a_refusal_or_a_successor_ends_the_follower`, `test_a_follower_outlasts_an_unmounted_backup`.
