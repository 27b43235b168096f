# A promoted spare that missed a recovery never reported its orphans

**Found by** an independent tester of the operator's tools, on real processes. The node had the only copy of a
contribution. It stayed `node_catching_up`, and after a restart was a healthy spare; no orphan was listed.

**Cause.** The recovered members predated its promotion. A running node did not notice the loss of its roles, and only
storage nodes search for orphans.

**Fix.** A node that the catalog lists as a spare restarts as one. In a recovered cluster, a spare whose disk has entry
copies joins a storage group as an additional node, under the majority check of `add-node`. It then reports orphans
and repeats lost removals like any other. Until then it shows `orphans_unreachable`. Serving orphans from a spare was
rejected: it has no access to the metadata store, which the search and the repeated removals need.

**Cost.** The group has one more node, and the cluster one spare fewer, until the operator changes that. One internal
endpoint, `/internal/readmissions`.

**Test.** `test_a_spare_whose_assignment_a_recovery_lost_reports_its_orphans`.
