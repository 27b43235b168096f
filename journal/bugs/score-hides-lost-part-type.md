# A score with a token for a lost part type waited for its timeout

**Found by** a tester, as a lead.

**How it showed.** After a rollback to before a name's second part type, a client that had already scored got
"this node lacks the credential's part_type" at its timeout. A new client got the cause at once.

**Cause.** Only HTTP requests asked a quorum whether the part type was lost. Score frames always took the
node's catalog to lag.

**Fix.** Such a frame is refused after the same quorum read, with `NotFoundError` if the part type is lost.

**Wrong guess.** A restore into a new cluster did not show it; a snapshot of the disk does.

**Test.** `test_a_token_for_a_later_part_type_proves_a_rollback`.
