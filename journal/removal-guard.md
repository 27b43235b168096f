# The removal guard

**Problem.** A removal reached a verdict only through a merge. A retraction took 1.5 s on an idle
cluster and 36 s beside uploads, a bulk retraction spanned versions, and with full disks it never
arrived: on disks of 300 MB, both scoring paths still passed the defect after 15 s.

## How the rows reach a station

| Option | Outcome |
| --- | --- |
| The IDs in the catalog or the head | Rejected: every node holds the whole catalog, and the list only grows |
| A task that publishes a list after each removal | Rejected: it needs an owner and a failover, and a crash between the two writes loses time |
| A marker in the removal's own transaction; each storage node derives the list | Chosen. No node waits for another |
| Deltas by version or revision | Rejected: a recovery renumbers both |
| Deltas by the digest of the caller's list | Chosen. The signature covers the whole list's digest, so a delta needs no trust |
| The replica's long poll of 10 s | Rejected: a hung node hides a removal for 15 s, and stations without a replica have no such poll |
| Keep-alive bytes in a long poll | Rejected: a buffering proxy holds them back |
| A poll of 2 s, hedged after 0.7 s | Chosen. It costs the nodes 0.14 cores for 720 stations, so about 1.4 for 7,200 |

A random list takes 7 kB for 1,000 ranges, 575 kB for 100,000 and 5.1 MB for a million. Adding a delta
to those takes 0.3, 9 and 101 ms.

## How a pass is checked

| Option | Outcome |
| --- | --- |
| Look only at the reported nearest rows | Wrong in the top and threshold modes, which omit most patches |
| Search again with the two excluded IDs that a patch can have | Rejected: with half of the bank retracted, one patch in eight has three removed neighbors, so no good part would pass |
| Send the ranges with each request | Rejected: they can exceed the part, and any station could make a node build views |
| The request names a list that the node must have | Rejected: nodes skip intermediate lists, and a restore makes lists incomparable |
| The node uses its own list and names a covering row, which the station checks | Chosen. A lagging node causes a retry or a refusal, never a pass |

A patch whose reported nearest row is not removed needs no second search. A view only clears live bits.
`ExactIndex.update` was no option, since it rebuilds an index that has lost half of its rows. The first
part that needs a view builds it: 27 ms for one range in 2M rows. With 100,000 ranges that took 480 ms,
mostly in random binary searches; in the order of the IDs, those take 92 ms instead of 374.

## Restores

A station keeps the union of all lists. Lost vector IDs are never issued again, so it goes on guarding
rows whose removal a restore has lost. Its list then exceeds the cluster's, and no version counts as
clean. The cluster's statement therefore names the skipped IDs, which ends that at the next removal.

At first the list itself included them. That was wrong: "never issued again" does not mean "never
valid again". After a restore of an old backup and then of a newer one, the gap's rows are back, but
the union still named them, so the guard refused every part that needed one, for good.

A removal that no version had applied was in no signed page, so only the stations' lists survived its loss.
The nodes then proposed those rows as covers, and a station that scores on the cluster refused good parts.
The first plan was to present the list, and turn its vector IDs back into removals. That is unsafe: a cluster
that has gone back in time unnoticed issues those IDs again, and would retract other contributions for good.
The list's statement now carries a signed page of the unpublished removals, which name contributions and
keep their authors, and a station presents its last eight in each new epoch.

A recovery has the opposite gap. It gives up versions whose vector IDs the cluster then lacks, so no list
can name their rows. A replica of such a version passed a defect for 26 s after the retraction of its lost
contribution, until the bank was published again; with a part type that was created again empty, until
its first version. Now no part passes on a version that the head check finds given up. The list's poll
starts that check: with only the head polls, which back off in an outage, a station took 7 s. The cost is
that replicas of a lost version pause until the next version, as the cluster's path already did.

## Full disks

| Disks of 300 MB, three nodes with etcd | 0.5.0 | With the reserve |
| --- | --- | --- |
| Filled by uploads | 0.1 MB free; acknowledged; the defect passes | 24 MB free; acknowledged in 0.15 s; refused at once |
| Then filled by another program | Not acknowledged; the defect passes | Acknowledged in 0.45 s; refused within 0.05 s |

Neither release published those retractions within 25 s. The second row needs the preallocated file.
An upload that meets the reserve raises no `OSError`, because a node that counts as unwritable starts
no merge.

The cause of the missing version was found later, on disks of 400 MB. A burst of uploads into a bank that
still grows took the space down to the reserve, and their merge, which writes those rows again, then never
fitted. Each version lists all acknowledged uploads, so the retraction waited too, and the status showed no
problem of a disk. A larger reserve would only move that limit. Admission now counts the space of all
pending merges, and the status lists `disk_full`. Both scoring paths refused the defect within 0.3 s of the
acknowledgement in every run, on two cores for three nodes.

| Capacity; the disks were filled by | Retraction published, before | After |
| --- | --- | --- |
| 5,000; uploads | 0.8 s | 2.4 s, with the first version below |
| 5,000; then another program | 14.6 s | 0.2 s, likewise |
| 200,000; uploads | Not within 180 s | 0.3 to 1.4 s in 7 runs |
| 200,000; then another program | Not within 120 s | 0.2 to 12.7 s in 7 runs |

A first version of that check failed in one of two runs: it forgot a merge at its commit, seconds before the
nodes' reports showed what it had written. After another program, the merge has only the 16 MB of the preallocated file, so a larger one waits for space.

## Measurements

Median verdict times in ms, with 100,000 `overlapping` rows and the releases in turn, on three shared
Xeon cores. A test suite started on the same machine during the third pair.

| | 0.5.0 | No removed row | With 10,000 removed rows |
| --- | --- | --- | --- |
| Replica, all distances | 16.0, 17.4, 18.4 | 16.3, 16.7, 21.1 | 15.6, 19.0, 29.4 |
| Replica, `top_count=1` | 4.9, 4.9, 5.2 | 5.1, 5.2, 6.9 | 7.0, 7.2, 10.4 |
| Replica, threshold | 2.1, 2.3, 2.1 | 2.3, 2.2, 2.6 | 3.9, 3.8, 3.9 |
| Cluster, all distances | 12.8, 12.4, 13.1 | 12.8, 13.7, 31.0 | 15.5, 14.9, 28.2 |
| Cluster, `top_count=1` | 7.0, 7.0, 8.4 | 7.3, 7.2, 9.4 | 11.0, 10.6, 13.7 |
| Cluster, threshold | 3.9, 4.1, 5.3 | 4.3, 4.1, 4.6 | 7.5, 7.3, 10.4 |

## Wrong guesses

- I first let a replica pass nothing once it lacked a retraction's version while the cluster had no list.
  A rolling upgrade then lost parts in 2 of 5 runs. The nodes' check and the 15 minutes stay for that
  case, in `unlisted_retractions.py`, which can go once no cluster has a node of 0.5.0.
- The list was first read from a quorum. A node that lost its quorum just after the marker would have
  stopped its stations for the whole outage, so it reads its own copy of the store.
- A benchmark waited forever for a refusal. Its synthetic defect was within the threshold on a small bank.
