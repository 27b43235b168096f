# A split retraction removed other contributions' rows during a rolling upgrade

**Found by** an independent tester of merging, by reading. It was never released.

**How it showed.** A station sent one batch in two uploads to nodes of 0.3.0, which store no origins. Later,
with one of three nodes still on 0.4.0, the first upload was retracted in two versions. The station synced
through the old node, and withdrew all 110 rows of its second upload. With every node upgraded, it withdrew
none, and neither did a station of 0.4.0. One run each, on real processes.

**Cause.** The ledger stores each part of a split retraction as a withdrawal, and only 0.5.0 omits those
from a record. A station extends a withdrawal of rows without origins to their batches.

**Fix.** No removal is split until the cluster's feature level shows that every member, also a stopped one,
runs 0.5.0. The same run then withdrew no row. A filter in the station would have left the wrong listing to
every other reader.

A recovery returns a lost version's parts to the tail, where every release listed them. They are now omitted
there too, and a part's ID differs from that of a request for the same rows.

**Cost.** Until the last node is upgraded, one large retraction is merged whole, as in 0.4.0. It yields to
pending uploads, and further ones are refused while it is repeated.

**Tests.** `test_no_retraction_is_split_while_a_node_may_run_release_0_4` and
`test_a_recovered_part_of_a_retraction_is_not_listed_as_a_withdrawal`.
