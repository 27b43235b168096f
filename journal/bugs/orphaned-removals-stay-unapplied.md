# A lost retraction stayed unapplied after its node returned

**Found by** the developers. After a recovery, a node returned with an acknowledged retraction or
withdrawal. The defect passed until an operator ran `orphans restore`.

**Cause.** Every orphan waited for a decision. That is safe only for contributions.

**Fix.** An admitted node appends its orphaned removals to the ledger. If their contribution is lost
too, it records an unmatched retraction or deferred withdrawals, which a resend or a restore appends
in its own transaction. Removals name a contribution ID, which determines the rows, and never a vector
ID, which another history may have reused. The node keeps its copies until a version lists them.

**Rejected.** Repeating them before the node's admission: the node may be needed for the majority
that stores them. Leaving the choice to the operator, as an earlier fix did: no retraction can be undone.

**Cost.** A lost removal can no longer be discarded. At most 100,000 rows of a lost contribution, and
4 MiB for a part type, are deferred; further rows leave one version after the resend. Removals under a
deleted or replaced part type ID still return only with `orphans restore`.

**Tests.** `test_lost_retraction_applies_when_the_node_that_holds_it_returns`, and on node processes with
etcd, `test_a_returning_node_repeats_exactly_the_lost_removals`.
