# The restore's warning had the backup machine's time (T13)

**Found by** an independent tester. With a fast clock, it excluded lost retractions from those to repeat.

**Cause.** The index had only that machine's time.

**Fix.** It also stores the cluster's, which dates the retractions. For an older backup, the warning names the
clock.

**Cost.** One request in each pass.

**Test.** `test_the_warning_has_the_clusters_time`.
