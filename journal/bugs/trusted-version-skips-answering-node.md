# `trust_stored_version` applied although a node answered

**Found.** An independent tester of the station: with two of three nodes paused, the version went
back, and a retracted defect passed.

**Cause.** The first requests try the nodes in turn within 2 s, and their failure counted as proof
that none answers.

**Fix.** The stored version is trusted only after a request to all nodes at once has failed too. It
is not trusted if a node answers with an invalid head or with the token's revocation.

**Cost.** Opening with that option takes up to 2 s longer while all nodes are silent.

**Test.** `test_stored_version_is_not_trusted_while_any_node_answers` in
tests/station/test_opening.py.
