# Cluster identity

**Problem.** Nothing said which cluster a disk, a catalog or a request belonged to. One node on an
earlier cluster's `data/` had a higher catalog revision and higher progress counters, so four healthy
nodes adopted its catalog and declared themselves stale. After a restore, a surviving scoring node
had a higher revision than the restored cluster, ignored every update for good, and was shown as up.

## Where the ID comes from

| Option | Result |
| --- | --- |
| A digest of the secret or the authority | The same for a cluster rebuilt on its original bundles, which is the restore that the docs describe. Kept only for 0.2.0 data, where all nodes must agree without a quorum |
| A random ID in the bundle | The same flaw. Kept as `deployment_id`, because it lets a node refuse a disk without asking anyone |
| A random ID, written to the store after etcd has started | My first plan. But etcd's own cluster ID derives from the secret and the peer URLs, so an old member that ran through the rebuild could exchange Raft messages with the new ones, and win an election with its longer log before any check of ours ran. Found by reading; not built |
| **A random ID, agreed by single-decree Paxos before etcd starts** | 50 lines without I/O. The ID goes into etcd's cluster token, and a node's ID is fixed for the life of its process |
| The lowest candidate of the reachable voters | Two overlapping majorities can commit different values, and five nodes can split 2 + 2 + 1 for good. Not built |

## Who is foreign

With the same bundles, the two sides are symmetric: each sees a peer with another ID.

| Rule | Result |
| --- | --- |
| Any peer with another ID fences a node | One foreign disk stops a healthy cluster |
| The later cluster wins | A disk from a restore drill stops a cluster at a cold start, for good |
| A majority wins | After the loss of a majority, the recovered survivor ties with one foreign disk. Worse, the empty nodes follow whichever answers first, and then outvote it |
| **A quorum, then a majority, then the latest creation, restore or recovery; followers do not count** | An empty disk's label is provisional until its cluster has had a quorum |

A fenced node restarts into the start-up gate instead of switching state in place. No component then
needs to forget a catalog, a loaded shard or a pooled connection, and a scoring node deletes its cache
while nothing has it open. The price is one process start for each restore.

Nodes with bootstrap markers still join a running old node instead of outvoting it. That state equals
a cluster that lost a majority of its disks and was reinstalled from bundles, where a new cluster would
reissue version numbers.

An empty SQLite node once followed a refused foreign peer, because the recovered survivor started a
moment later, and then exited on "its" foreign SQLite file. The end-to-end test found it. An empty node
now ignores a peer that the file contradicts.

## Data without a label

The derived ID makes every 0.2.0 disk look like the upgraded cluster's own. I first accepted that as a
limit, but it is the reported fault for every existing installation. Catalog keys are never deleted and
their revisions only grow, so an own disk's catalog is an earlier state of the current one, and its
heads are in the cluster's history. The first start after the upgrade checks both.

## Restores

- The ancestors are recorded last. Recorded first, they would let stations contribute to a part type
  before its head is loaded, which fails the restore. The cost: a plant's nodes stop serving from the
  new cluster's start until the restore ends, since until then it equals an unrelated one.
- The restored cluster keeps the ID that it chose at its start, so no storage disk is relabeled.
- Siblings have no ancestry between them. They are ordered by the time of the restore, on which the
  version numbers already depend.
- A client that only scores keeps its route's endpoint, to save TLS handshakes, so it stayed with an
  isolated old node indefinitely. A route now says whether its node sees a quorum. Without one, each
  refresh asks a random endpoint.
- A node that reaches no voter and no node of its site cannot know that its cluster was replaced, so its callers
  decide. A station without a recent quorum stops judging once an endpoint shows a later cluster, signed with the key in
  its token. A cluster with other keys needs most endpoints, and one with an untrusted certificate looks like an outage.
- A client names its cluster in each request. Checking only the response would be too late for a write.
  Each store write is likewise conditional on the ID, because an old node's etcd client fails over to
  the new cluster's members.

## Judging a restore in the fault campaign

Tolerating "lost" contributions and versions in the existing checks would also have hidden real losses.
The history is split at each restore instead. Each period must keep every promise, starting from the
backup's versions and receipts; floors and version numbers are checked across all periods. The plants'
processes are killed before the loss, so that every call belongs to one period.

Three restores and three foreign disks, alternating, on five nodes under load:

| Store | Seed | Versions checked | Scores | Violations |
| --- | --- | --- | --- | --- |
| SQLite | 2 | 916 | 29,745 | 0 |
| etcd | 3 | 839 | 30,297 | 0 |

A version that a restore keeps is checked, and counted, again in each later period. Two earlier runs
failed in the harness: a client without the CA certificate, and a final audit that did not skip the
lost version numbers.

## Rules, and the test that fails without each

Each rule was disabled once. The tests are in `tests/faults/test_cluster_identity.py` and
`tests/server/test_identity_decisions.py`.

| Rule | Test name contains |
| --- | --- |
| A proposer keeps an identity that may have been chosen | `concurrent_proposers` |
| Each store write is conditional on the cluster ID | `neither_read_nor_written` |
| A catalog ignores another cluster's | `catalog_ignores` |
| Provisional labels do not vote | `recovered_survivor_prevails` |
| A disk must be its bundle's | `new_bundle_on_an_old_data_directory` |
| A node refuses a request that names another cluster | `same_bundles_is_refused` |
| An unlabeled disk's history is compared | `unlabeled_disk` |
| An adopting node discards its catalog and cache | `scoring_disk_under_a_new_bundle` |
| A running node stops when it is outvoted | `siblings_and_a_chain` |
| etcd's cluster ID derives from the identity | `runs_through_the_rebuild` |

The last test at first passed without its rule: the old member was fenced before it won an election,
so that hazard remains unreproduced. The test now compares etcd's cluster IDs. Disabling the client's
own refusal also failed no end-to-end test, because the old node refuses the request too; it matters
against nodes of release 0.2.0, and `tests/protocol/test_identity.py` asserts it directly.
