# Batches of audit entries keep a version from committing (V8)

**Found by:** an independent tester, as a lead without a complete failing run. I did not reproduce it.

**How it showed.** While entries arrived in batches of 100, version 2 had over 40 drafts, in one run with 792 MB of
blobs. It was published once they ended, and at 6 entries a second. No upload was shown to be late.

**Cause.** By the tester's reading, `RecordSet._add_batch` ignores the tail's lock, and rewrites the revision that
the commit checks.

**Fix.** None, and not tried, for lack of time. Batches need to wait for the tail's lock, or the commit must keep
the entries that follow its draft.

**Test.** None yet.
