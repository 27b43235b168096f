# A returning voter lost the held uploads that only it had

**Found by** the developers, as a limit of [an earlier fix](recovery-undoes-review-decisions.md).

**How it showed.** A voter was down during a recovery on a lagging node. After its return, the uploads that had been
held during the lag were unknown, its withdrawn approvals were forgotten, and its credentials were unlisted.

**Cause.** It repeated only rejections and removals from its old store.

**Fix.** It also writes the missing withdrawn approvals and credentials, and holds each upload again after it has
recorded that upload's withdrawals. It skips an upload that is acknowledged, rejected or retracted, whose sequence is
used or cancelled, or whose blob is on no node. A station cancels a lost upload's sequence before it changes the rows, so
a withdrawal in the meantime prevents the hold. Until then the node collects no garbage, which the blob would be.

**Rejected.** Replicating the blob to a majority first: the node is not admitted yet, so a group of one or two would
wait forever. The other nodes fetch the blob in their next repair, or for the approval.

**Limit.** Held uploads of a part type that the recovery lost, or of another storage group, are not restored; their
stations resend them. A repeated withdrawn approval applies only to uploads that are acknowledged afterwards.

**Cost.** In a recovered cluster, an etcd voter deletes no garbage until it has read its old store or is admitted.

**Tests.** `test_lost_decisions.py`, and the case `stopped` of
`test_recovery_on_a_lagging_node_keeps_the_metadata_of_a_survivor`, which no longer resends the upload.

**A revoked credential** was still listed as the station `unknown`, as a tester of this fix saw in every run: the repeated
revocation had recorded its ID first. The old store's record now replaces that placeholder, and stays revoked. Test:
`test_a_credential_that_was_revoked_by_its_id_is_listed_in_full`.
