# A proxy that removes `Upgrade` stopped all scoring

**Found by** an independent tester of the scoring path: every call raised `InvalidInputError`.

**Cause.** The node's status 400 was taken for the caller's mistake, and the fallback follows only
an unreachable node.

**Fix.** An upgrade that gets 400 counts as a failed connection, so the client posts to `scores`.

**Cost.** Behind such a proxy, calls keep trying the upgrade, which costs them a round trip and a
connection.

**Test.** `test_scores_are_posted_if_the_header_upgrade_is_removed`.
