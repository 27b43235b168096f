# A running etcd member served a corrupt revision

**Found by** the developers, from the design of the checksums.

**How it showed.** With one flipped bit in a key's revision in the database file, a member returned that
revision, and reported success for a write that was conditional on it. The other members refused the same
write. This lasted until the next comparison of the databases, up to 30 s.

**Cause.** A value's checksum is computed before etcd assigns the revision.

**Fix.** `storage/etcd_revisions.py` reads the same keys, without values, from a second member at the same
revision. It does so for each conditional write, and for each read with a revision that two members have not
yet agreed on. If members answer and none agrees, the call fails over.

| Rejected | Why |
| --- | --- |
| Deleting each key before its put, so that two revision fields must be equal | etcd refuses both in one transaction |
| A second key for each, with the same revision | Doubles the operations, and 0.4.0 would not write it |
| Reading from one member and writing through another | The corrupt member still applies the write, and the next read finds it |
| Failing if no second member answers | A blocked client port would stop a node that has a quorum |

**Cost.** One more etcd read, without an fsync, for those calls. It adds up to 1.5 s while the client ports
of all other members drop packets.

**Test.** `test_corrupt_revision_of_a_running_member_is_never_served`.
