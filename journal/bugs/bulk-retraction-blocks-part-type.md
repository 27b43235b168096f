# A large revert stopped its part type for good (L4)

**Found by:** an independent tester.

**How it showed.** After 30,000 retractions with a long reason, every read of the tail failed with "no quorum", and so
did merges and uploads.

**Cause.** Nothing bounded the tail's retractions, and all pages of a read shared 5 s.

**Fix.** A bulk request waits for a version at 4 MiB. Each response of etcd restarts the timeout, and pages have about
2 MiB ([the list](../growing-messages.md)).

**Cost.** A large revert is no longer recorded at once: the tester's 45,000 took 151 s and about 35 versions, with
three nodes on three busy cores. The guard knows only the recorded ones, and under `auto` the versions in between are
promoted like any other. The command has not returned by then.

**Test.** `test_a_bulk_retraction_waits_for_a_version_but_a_single_one_does_not` in
`tests/server/test_removal_set.py`, and the last three of `tests/metadata/test_etcd_store.py`.
