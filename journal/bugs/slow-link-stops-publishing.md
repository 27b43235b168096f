# Publishing stopped when the majority needed a slow link

**Found.** Listed as known (K45). On three nodes, a link of 2 Mbit/s beside a killed node or a slow disk published
nothing for 180 s, so `faults gaps` exited with 1. 36c99cbc still had no leader of etcd after 180 s.

**Cause.** A collapse, not only bulk transfers. Counts of each request and each port showed:

| Traffic on the link of 250 kB/s | Why |
| --- | --- |
| A third of the packets lost | Up to 200 connections competed, and the Raft log is one of them. It got 13 to 24 kB/s |
| 10 to 15 TLS handshakes a second | Each late etcd read was repeated at all members, and each loser's connection was closed |
| 66 kB/s of etcd calls from the healthy node, without a leader | One timeout had moved its own member to the end of its list |
| 135 kB/s of Raft messages, without a leader | A follower that is far behind gets its entries again and again |
| A read's Raft entry had each key four times | As start and end of a range, in both branches of a transaction without conditions |

**Fix.** In the order of the attempts; each cell is one run of the slow link beside a kill.

| Change | Outcome |
| --- | --- |
| [All bulk transfers are paced](../link-pacing.md) | No leader |
| While other members are no faster, only one call in 0.5 s tries them. Losers finish. A member that answers keeps its position. Reads have one branch | No leader |
| Single keys have no range end | No leader |
| The pacer claims nothing of a long queue that overflows | Published after 56 s |
| A node with a slow link is called only if the majority needs it | 60 s; beside another cluster on the same three cores 83, 118 and 132 s |
| Transfers compete on a slow link until 6% are lost | 31 s |

A slow disk beside a kill passed narrowly, at 141 and 179 s. A bundle's blobs were synced one after another, and each
transaction waited 1.5 s for a confirmation that the slow member never gave in time: 161 s without those. The slow node also took the lease from the faster
merger, which then could not lock the tail, and needed seven rounds. It now waits 180 s before it joins a late merge: 106 s.

`faults gaps` then exited with 0 for each of the three pairs. The longest publications of three seeds, on busy cores:

| Slow link, killed | Slow disk, slow link | Slow disk, killed |
| --- | --- | --- |
| 34, 39, 42 s | 26, 35, 96 s | 82, 92, 126 s |

Single runs of the other slow faults passed: 7 and 8 s alone, 9 and 16 s beside a storm, and 22 s for the disk beside a busy
node. The link beside a busy node took 71 s on three shared cores, against 32 s for 0.6.0 on a whole machine; that was not examined.

**Cost.**

- While a node's link is slow, new blobs have two copies until its repair fetches them, as when it is down.
- After a futile failover, a call can wait 0.7 s longer for the next one.
- Once no other member has confirmed revisions for 5 s, only one transaction in 2 s waits for a confirmation. The others pass at
  once instead of after the timeout, so [a corrupt revision](corrupt-etcd-revision.md) goes unchecked until that one succeeds.

**Left.** With an fsync above etcd's election timeout in every majority, elections take 30 to 45 s, and a version about two minutes.

**Tests.** tests/client/test_link_pacing.py; the last four of tests/metadata/test_etcd_store.py;
`test_a_slow_link_carries_a_call_only_if_the_majority_needs_it`, `test_a_slow_disk_syncs_the_blobs_of_a_bundle_together`,
`test_few_calls_wait_for_a_member_that_has_long_confirmed_nothing` and
`test_a_node_with_a_slow_disk_leaves_a_late_merge_to_its_holder`.
