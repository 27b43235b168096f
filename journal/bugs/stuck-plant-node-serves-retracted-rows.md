# A plant's stuck nodes passed a retracted defect without a limit

**Found.** An independent tester of the core: with full disks on its site's nodes, a
`scoring="cluster"` station stayed on the old version, although the center served the new one.

**Cause.** Clients prefer the replicas of their site, and a gateway its own, whatever their version.

**Fix.** A route omits a replica that lacks the newest retraction if current replicas have all
shards: at once if its node cannot load versions, and otherwise after 60 s. Without such replicas,
it is omitted after 15 minutes, and only by a node that sees a quorum. A gateway below the
retraction follows the route too. Clients of earlier releases need no change.

**Rejected and left.** Omitting every lagging replica at once would send a plant's parts over its
link after each retraction.

**Cost.** That plant's parts cross its link until its nodes recover.

**Test.** tests/server/test_stuck_node_replicas.py.
