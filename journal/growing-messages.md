# Every read with a limit, and every message that grows

L1 and L4 had one shape: a producer without a bound, and a reader with a fixed limit that it repeated for good. This
is the list of all such pairs, from reading every `read_message`, `read_body` and `timeout_seconds`. Sizes are by
calculation, at the manual's limits, unless a test is named.

## The metadata store

| Read | Grows with | Limit in 0.6.0 | Now |
| --- | --- | --- | --- |
| Any range of etcd: tails, the catalog, credentials, audit records, holders, protections | History, part types, stations | 5 s for all pages; hedged after 0.7 s; pages of 500 keys, each of which scans the rest | 5 s without a response; hedged after 0.7 s without one; pages of about 2 MiB. Tested with 120,000 keys. A later page's failure is not "no quorum" |
| Retractions in a tail | A revert | None | A bulk request waits at 4 MiB. Single ones and a restore's have no bound, and rely on the paging |
| Withdrawals, uploads and records in a tail | | 16 MiB; 10,000; 256 KiB starts a version | Unchanged |
| The comparison of revisions with a second member | The read | 1.5 s, unpaged | Unchanged: a timeout skips the comparison |
| A transaction of records | Near copies (128 each), protections (35 bytes for each of 22,000 defects) | 100 records, whatever their size; etcd takes 1.5 MB | Also at most 1 MB. Tested with three full protections |

## Between nodes

| Message | Grows with | Limit in 0.6.0 | Now |
| --- | --- | --- | --- |
| A heartbeat's loaded banks, both ways | Nodes x part types x shards: 5.6 MB for one node | 1 MiB and 2.5 s | Pages of 128 KiB. Tested with 5,000 banks of 256 shards. 64 MiB is accepted from 0.6.0 |
| Its states without banks | 450 bytes for each changed node; 70 for each bank that is loading, limited or late | Same | 64 MiB and 2.5 s, unpaged. A node that loads 5,000 banks sends 700 kB, and so needs 2.3 Mbit/s |
| The catalog in a heartbeat's reply | Part types; up to 7 kB of removal notices for each | 2.5 s | Above 128 KiB, one request of its own, with 10 s of silence or 600 s |
| The catalog that a voter pushes; catalog and head checks | Same: at most about 45 MB | 64 MiB; 10 s or 60 s | Unchanged. The push is only needed by a node that knows no running member |
| The confirmation of missing blobs | 22,000 record blobs | 1 MiB, or 15,600 digests | Pages of 10,000, tested |
| Store requests, merge tasks, batches of reports and tallies | Bounded by their senders | 64 MiB | Unchanged |
| `/internal/state`, `/internal/report` | Loaded banks | 3 s; the status's timeout | Unchanged. The first is only asked within one machine |

## To and from clients

| Message | Grows with | Limit in 0.6.0 | Now |
| --- | --- | --- | --- |
| Removal notices in a signed head | | New | 16 notices and 4 KiB, dropped by the writer; the reader takes 1 MiB |
| The signed list of removed rows | Removals; sent as a delta | 3 s of silence, 600 s | Unchanged |
| Its `copy_bounds` and `kept_bounds` | About 18 bytes for each isolated copy, whole with each change | New | No size limit, and the same timeouts. 100,000 copies cost each station 1.8 MB for each removal |
| Its unpublished removals; pages of signed removals | | 32 KiB; 16 KiB | Unchanged |
| The signed list of holders | Stations, and all revocations | New | 8 MiB, or about 100,000 stations with the longest IDs. A wait in the catalog names only 20 |
| An override's `accepted_defects` | 22,000 defects: 3.5 MB | New, 1 MiB | 8 MiB |
| A stored protection | 770 kB | New | Fits a transaction, and a restore's request of 1 MiB |
| `review keep` | One contribution's copies | 1 MiB | Unchanged: above about 110,000 it is refused, with the size in the message |
| Restoring or discarding orphans | Orphans | 1 MiB, or 29,000 IDs | The client sends pages of 10,000 |
| A revert's scope | At most 10,000 unpublished IDs | 1 MiB | Fits |
| Lists of removals and records | 32 versions in a page | The caller's timeout | Unchanged; the bound on the tail now bounds a version's retractions |
| Lists of credentials and of the cluster's records | Stations, history | 5 s in etcd; the caller's timeout | Paged in etcd, and one response |

## Heartbeats

Each change of a loaded bank has its own number, so a cursor can point into one node's state. The format is that of
0.6.0, which reads pages as ordinary changes. Every page has the states of all changed nodes, so liveness never waits
for the banks. A receiver keeps the banks of its earlier copy until the last page, or else a change of the relay would
make every placement see empty nodes. Without an earlier copy, its view counts as outdated until then.

Raising the limit alone would have passed L1's script. But 16 plants with 5,000 part types are 8 MB, which no plant's
link carries in 2.5 s. Shards as ranges would gain up to ten times for 256 shards, nothing for 2, and change the format.

## Bulk retractions

Storing a request as one entry would keep a revert atomic, but 0.6.0 cannot read it, and each reader would still expand
it. Refusing at the bound would leave the repetition to the user. So the request waits for the next version, and goes
on. The unpublished contributions come first, so that no version in between publishes them.

## Open (K64)

The follower's 30 s with thousands of part types, and the timeouts of thousands of simultaneous registrations, are
matters of throughput and not of a limit. I did not work on them.
