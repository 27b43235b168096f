# A restore found a corrupt blob only after changing the cluster

**Found by.** An independent tester of the operator's tools, on real processes.

**Symptom.** With one flipped bit in a contribution, `restore` failed after creating the part type.
`restore --skip` was then refused, because the cluster was not empty.

**Cause.** The check before the first change tested only that the blobs exist.

**Fix.** It verifies their digests. Passing `verify=True` alone would have deleted the corrupt file
from the backup, so the check now also keeps corrupt files.

**Cost.** A restore reads the permanent blobs once more.

**Test.** `test_a_corrupt_blob_is_refused_before_any_change`.
