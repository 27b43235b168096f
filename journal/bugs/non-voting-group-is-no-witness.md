# A storage group that does not vote exposed no rollback

**Found by** an independent tester of the membership fixes.

**How it showed.** The only voter went back to a snapshot while another group kept running. That group's part type acknowledged uploads and published none, and the status named no cause.

**Cause.** A presented head was compared with the catalog of a node of its group, which still had the lost head.

**Fix.** A node that does not vote checks each head with a quorum.

**Cost.** One metadata read for each head that is presented to such a node.

**Test.** `test_group_that_does_not_vote_exposes_a_rollback_of_the_voters`.
