# `stable` stopped while the gate's node was cut off

**Found.** An independent tester (H3): if the node that runs a gate lost its outgoing connections, or only those to
etcd, `stable` stayed behind until the link returned. By reading, the review of protections, the backups' records and
the collector of verdict counts had the same rule.

**Cause.** Each job went to the first node that answers heartbeats.

**Fix.** A node that has reached no majority of its group, or as a voter no etcd, for 5 s says so in its heartbeats, and
those jobs and merges prefer the others. A gate can also hang for other reasons, so the node of rank n runs one that has shown no result
for n times 15 s (`is_due_by_rank`). The other three jobs leave no result from which a standby could tell that they are overdue.

**Rejected.** Reporting the cut as a large delay, which 0.6.0 would understand. A healthy leader of etcd whose check has
failed would then pass its role to a slow node.

**Cost.** A gate that takes over 15 s runs on two nodes, and over 30 s on three. Nodes of 0.6.0 ignore the new field.

**Test.** tests/server/test_takeovers.py.
