# A voter without a link to etcd's leader was never admitted

**Found by** the developers, when a test timed out. That test was then changed to choose the leader.

**How it showed.** With a broken link between two of three members, and one of them the leader, the other
stayed out, although it reached the third.

**Cause.** etcd replicates only from the leader, and pre-voting keeps that member from causing an election.

**Fix.** Voters tell each other how many links their etcd has. After three checks in which a linked member has
more, the leader transfers its role to it (`server/etcd/peer_links.py`). The count rises with each transfer,
so an isolated member causes none.

**Cost.** One more exchange with each voter every 3 s, and one optional field in it.

**Test.** `test_a_broken_link_is_reported_until_it_works`: the original case `any`, and `first`.
