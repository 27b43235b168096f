# A node was told of its predecessor's removal

**Found by** an independent tester of the membership fixes.

**How it showed.** In a half-upgraded cluster, a node at a removed node's address logged that it is no member and serves no request.

**Cause.** A node of release 0.4.0 had added it, and left the address in the list of removed members.

**Fix.** The catalog omits removed members whose address a member has. It has no cost.

**Test.** `test_no_removal_is_announced_to_the_address_of_a_member`.
