# A voter of 0.4.0 erases the review decisions that only it has (open)

**Found by** an independent tester of recoveries, on real processes.

**How it showed.** A survivor of 0.4.0 was restarted without a quorum before a recovery on a lagging node. Its
rejection was missing afterwards, so the upload could be approved.

**Cause.** Without a quorum, that release runs no etcd, and it has no endpoint that reads its etcd directory. When it
catches up, it deletes that directory without reading it.

**Can a fix exist?** None that keeps both the decisions and the cluster's availability. No request makes the released
code read or keep that directory. This release can only delay the node until an operator upgrades it:

| Not done | Why |
| --- | --- |
| `cluster recover` refuses while such a survivor runs | The way around it is to stop that node, which erases the same data when it returns |
| The recovered cluster keeps such a node from catching up | A majority that needs it would not publish. The cluster also cannot tell it from one with an empty disk |

The report names the node as unread. If it is upgraded before the recovered node starts, it repeats its decisions.

**Test.** The expected failure `test_recovery_keeps_the_rejection_of_a_restarted_survivor_of_release_0_4`. It hides
the endpoint from the recovery, and so needs no old release. It does not run the deletion.
