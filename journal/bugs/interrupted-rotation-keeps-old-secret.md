# An interrupted rotation left the old secret in `authority/cluster.secret`

**Found by** a new test that interrupts both steps of `cluster rotate-secret` after each file.

**How it showed.** The repeated command exited with 0, but that file still held the old secret. The
manual signs an emergency administrator's token with it, which the nodes would have refused.

**Cause.** `keys.json` is written first and defines the state, so the repetition skipped both files.

**Fix.** Each run rewrites both from `keys.json`. It costs nothing.

**Test.** `test_both_steps_of_a_rotation_resume_after_each_file`.
