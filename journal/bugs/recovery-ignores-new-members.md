# A recovery ignored survivors that had joined while its node was down

**Found by.** An independent tester of the operator's tools, on real processes.

**Symptom.** A voter was down while a spare replaced another one, and three disks were then lost.
`cluster recover` on that voter gave up a published contribution and a retraction, although the former
spare was running and held both. It became a spare again, so no orphan was listed.

**Cause.** The recovery polled the members of its own catalog once, and judged them by their roles in
that catalog. Its transport also had a separate copy of that catalog, so it could not address a token
to a node that only a newer one names.

**Fix.** It polls until no newer signed catalog, and not the old store either, names a member that it
has not polled with those roles. Only a storage node's catalog is adopted, as before: adopting every
signed one was rejected, since no survivor may have the blobs of a scoring-only node's head. The
transport shares the adopted catalog. A node that this catalog no longer lists is refused; that
recovery used to report success.

**Cost.** One more round of heartbeats for each newer list of members. A former spare that has its
roles but not yet the blobs now counts like any such storage node: the recovery refuses while it runs
and no survivor has them. A new member that no reachable node knows is still not found.

**Tests.** `test_recovery_reads_a_survivor_that_it_knows_as_a_spare` and
`test_recovery_reads_a_survivor_that_only_a_newer_catalog_names`.
