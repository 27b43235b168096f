# A forked child hung in its parent's ONNX session (D8)

**Found by** an independent tester.

**How it showed.** After a few hundred forks during inspections, a child's own station never returned a verdict.

**Cause.** The process-wide cache of extractors survived the fork, but the session's threads did not.

**Fix.** The child empties the cache, and leaks the inherited sessions, since destroying one hung too.

**Cost.** Each child loads the model again.

**Test.** `test_a_forked_child_loads_its_own_extractor`.
