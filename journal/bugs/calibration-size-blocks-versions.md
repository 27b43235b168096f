# Some calibration sizes kept a replica on its version

**Found.** An independent tester of the clients: with 299 to 318 parts of 64 dimensions at a rate of
5%, the replica loaded no new version, and a retracted defect passed.

**Cause.** The threshold's sample has the shape (part, 4, dimension). It went through the check for
callers' arrays, which refuses a shape whose first and last axes are equal.

**Fix.** The sample is reshaped to rows first.

**Cost.** None.

**Test.** `test_replica_follows_the_head_with_as_many_calibration_parts_as_dimensions` in
tests/station/test_stuck_replicas.py.
