# A verdict blamed a healthy disk while the station adopted a restored cluster

**Found by.** An independent tester of the operator's tools, three times on real processes.

**Symptom.** One part was `not_inspected` with `StalledDiskError`: the disk "has not answered for
0.0 s".

**Cause.** After a failed inspection, the station checks the cluster's identity, so that it can name
a foreign cluster as the cause. If the inspection had used up its timeout, storing the new identity
got 0 s, and that error replaced the real one.

**Fix.** That check ignores `StalledDiskError`. The write still completes in the background, and the
part is `not_inspected` with its original reason.

**Cost.** None.

**Test.** `test_adoption_after_a_timeout_does_not_replace_its_reason`, which injects the failed
inspection and delays the write.
