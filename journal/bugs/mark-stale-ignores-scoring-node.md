# `cluster mark-stale` did nothing on a scoring-only node

**Found by** an independent tester of the membership fixes. The command reported success. Started while
no storage node answered, the node then scored a retracted defect at 0, for a revoked token.

**Cause.** The command cleared only the progress record, which such a node lacks.

**Fix.** It discards that node's cached state, so the node waits for a voter like a new one.

**Cost.** The node downloads its banks again.

**A variant,** found by an independent tester of the operator's tools: a marked storage node still sent
its old catalog to such a node, or to an empty one, which then scored from it. A stale node
now gives no first catalog to a node without storage. It still sends changes, which can only
make a catalog newer, and a recovery still reads its catalog.

**Test.** `tests/deployment/test_stale_scoring_disk.py`.
