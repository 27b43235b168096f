# A node never learned the current members

**Found by** independent testers of storage and of the operator's commands.

**How it showed.** After a one-node cluster had grown, or after replacements at new addresses, a node
with an empty disk, an old one or a corrupt `catalog` never rejoined. Three intact voters of five had
no quorum, because one had been down during two replacements. A plant's node that had missed the
replacement of all voters kept scoring a retracted defect. A grown cluster's first node formed a second
cluster from its original bundle.

**Cause.** The catalog traveled only in heartbeat replies, and a node sends heartbeats only to members
that it knows. The gate likewise asked only the bundle's members.

**Fix.** Each voter sends its signed catalog to every member that is silent, or whose state names another
revision of the members (`server/cluster/member_announcements.py`). It uses the endpoint that earlier
releases already have, so their running nodes learn too. The gate of an empty disk takes that catalog
to find whom to ask. A node that knows no other etcd voter waits 4 s for such a call.

**Rejected:** letting every node send its catalog to a peer that is behind. After snapshots of all
storage nodes, a plant's node would hand them heads whose blobs they lack, and `cluster recover` would
then refuse to run.

**Cost.** A voter makes up to 16 connection attempts a second to silent members. A one-node etcd cluster
accepts writes 4 s later after each start. Heartbeats and catalog updates have one more optional field.

**Tests.** `tests/faults/test_missed_member_changes.py`: the first three.
