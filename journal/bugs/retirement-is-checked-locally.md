# Uploads checked a retirement only in the node's own catalog

**Found by** an independent tester of the core. A node that was cut off during `retire` acknowledged a
later upload. One that was cut off during `reactivate` refused uploads for good, without failover.
Approving a held upload had no check at all.

**Cause.** One node's view was taken for the cluster's.

**Fix.** Every upload and approval reads the part type with its other keys, from a quorum, and its write
is conditional on that. A node whose catalog says "retired" confirms it with a quorum before it refuses.

**Cost.** One more key in two transactions that each upload already has.

**Test.** `test_a_node_whose_catalog_lacks_a_retirement_acknowledges_nothing`.
