# The catalog of an old snapshot stopped the healthy majority

**Found by** an independent tester of storage.

**How it showed.** A one-node cluster grew to three. Its first node started from a snapshot of before,
with its link down, and published alone. When the link returned, the two healthy nodes adopted its
catalog, whose only member it was, and refused uploads, also after a restart.

**Cause.** Any signed catalog with a higher revision was adopted. Revisions order only the catalogs of
one store.

**Fix.** `server/cluster/member_history.py` recognizes catalogs that have diverged: one has passed the
revision of the other's change of members without recording it, or its members are not among the other's
earlier ones. Such a catalog is ignored, unless the receiver is stale and the sender has a quorum, or
most of the receiver's own voters have it. The fork's node then unloads its versions, keeps their entries
as orphans, and raises the next version number above those that it issued.

The fork itself cannot be prevented: [the proof](../../docs/proofs/old-disks.md) covers it.

**Wrong guesses.** Ordering catalogs by the revision of their members is not enough. A fork can change its
members too, and after snapshots of all storage nodes a plant's node would never follow them again.
Refusing the catalog of a stale node races with the verdict, and scoring nodes never learn it.

**Cost.** One more catalog key, `catalog/member-history`, which earlier releases carry and ignore.

**Tests.** `test_snapshot_that_ran_alone_harms_no_other_node`,
`test_catalog_that_missed_a_change_of_the_members_is_ignored`.

**Release audit.** The script's three remaining violations are the isolated node's, which the proof covers; the two healthy nodes keep their members and publish.
