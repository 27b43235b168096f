# The gate trusted a scoring-only node's distances

**Found by.** Listed as known, from reading; no script shows it.

**How it showed.** A storage node without the bank sent the gate's patches to any replica. A plant's node could
read the protected defects, and answer so that a version which passes them is promoted.

**Cause.** `VersionScorer` used the gateway's route, which has every replica.

**Fix.** It searches with `is_storage_only`, on a route without scoring-only nodes. If no storage node has a shard,
the existing fallback for old versions loads the version on the gate's node. The search for copies and the
admission estimate still use any replica: they have no such fallback.

**Cost.** Where only scoring-only nodes hold a bank, a storage node loads all of it for each judged version. That
time and memory were not measured.

**Tests.** `test_the_gates_search_omits_the_node` in tests/security/test_scoring_node_exposure.py, and the
assertion in tests/server/gate_plant.py.
