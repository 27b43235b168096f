# An old or lost metadata store

## Problems

1. Three nodes on SQLite: one had been down since the file's backup, one had an empty disk. They
   formed a majority on the old file and committed a version number again. The third node knew
   better, but its evidence only kept itself out.
2. The tail existed only in the store. Its blobs were on a majority, but named no station, sequence
   or receipt, and retractions had no blob. `cluster recover` lost both and reported nothing.
3. A node that returned after a recovery dropped the lost versions, and garbage collection then
   deleted the only copies of acknowledged contributions.

## Detecting an old SQLite file

| Option | Result |
| --- | --- |
| Peers exchange their highest revision | Reasoned only. Fails if the one node that knows is stopped |
| An empty node needs n - majority + 1 witnesses | Reasoned only. Fails for an old disk, and needs exceptions after a recovery and for a second node |
| Skip version numbers at every cold start | Reasoned only. Always safe, but numbers jump at each restart, and lost writes go unnoticed |
| A mark beside the file, written before each transaction returns | Chosen. Also covers running nodes, and the half second by which `progress` lags |
| Read every node's data directory at admission | Chosen too, for marks that are lost or restored with the file. SQLite nodes share a machine |

No write reaches a refuted file, so its revision never overtakes the evidence, and the file needs no
lineage ID. A recovered file continues the revisions, so the marks also refute earlier epochs.

Three cases are not visible in the revision:

- **An old main file beside the current write-ahead log.** SQLite opens the pair. The revision's page
  is in the log and looks current, while checkpointed records are old. Triggers keep the sum of all
  record revisions, which is compared with the records. Triggers also run in 0.2.0's processes.
- **A current copy renamed over the open file** would fork into two stores. The inode is checked.
- **A deleted file.** A restarting node created a new one, which deletes the log that the running
  nodes use. It is no longer created once a mark exists.

My first marks ignored the cluster ID. A new cluster in the same directory would have been refused,
and one read of a foreign file would have raised the marks for good.

## What is replicated before an acknowledgement

| Option | Result |
| --- | --- |
| Put the receipt into the blob, before the commit | No extra round. But a recovery cannot tell which of two uploads for a sequence was committed, nor whether any was |
| An intent before the commit, and a confirmation after it | The same rounds as the next option, with more states |
| One copy of the entry, after the commit | Chosen: acknowledged implies copied on a majority, and copied implies committed |

A resend that finds its entry in the tail must replicate it too, since the first writer may have
crashed between the two steps. Median time of an acknowledgement of 100 x 256 values, three nodes and
the client on three shared cores, alternating runs of 25 uploads:

| | Without copies, ms | With copies, ms |
| --- | --- | --- |
| SQLite | 23.0, 25.2, 27.9 | 30.7, 31.4, 33.3 |
| etcd | 35.5, 31.5, 36.0 | 42.6, 38.9, 37.7 |

The same copies solve the third problem. Lost versions are turned back into copies before the index is
discarded, so one rule defines an orphan: a copy in neither the history nor the tail. Orphans are not
restored automatically, because a contribution's retraction may be on a node that is still down.

A station can reuse a lost contribution's sequence. Renumbering the orphan would change its receipt,
so both stay. `refbank verify` then failed on the shared sequence, which only the end-to-end test
showed; it now exempts entries that missed a version or follow skipped numbers.

## A majority of old etcd disks

This stays undetectable until a node with the later state returns. I expected etcd to fail then. It
did not: all three nodes were admitted on the old log, with the returning node's newer catalog. So a
catalog write now first checks that the store is not behind the catalog, at the cost of one read. If
the others have already published past it, the returning node finds another digest under its version
number; 0.2.0 compared only numbers.

## etcd's database ahead of its log

The test puts an older log beside a database that is 100 credentials ahead.

| etcd | `--force-new-cluster`, read through the log | Remedy |
| --- | --- | --- |
| 3.4.23 | Times out: each new entry counts as applied | A serializable read |
| 3.5.30 | Exits: `state.commit 403 is out of range [0, 70]` | Start a new member on the database alone |

I took the first remedy for complete until I ran 3.5.30. With both, 3.4.23, 3.5.16 and 3.5.30 pass.
The database alone is only the fallback, because it can lack the last committed entries.

## Rules that were disabled once

| Rule | Test that then failed |
| --- | --- |
| Revision marks | `test_node_that_missed_the_last_commit_refuses_the_old_file` |
| Other nodes' directories | `test_empty_and_lagging_nodes_form_no_majority_on_an_old_file` |
| No new file | `test_deleted_file_serves_running_nodes_and_is_not_created_again` |
| Inode | `test_current_copy_cannot_fork_from_the_open_file` |
| Sum of revisions | `test_old_main_file_beside_the_current_log_is_refused` |
| Store not behind the catalog | `test_store_that_lacks_a_known_catalog_change_takes_no_other` |
| Copies before an acknowledgement; also for a resend | `test_recovery_without_a_store_publishes_exactly_what_was_acknowledged` |
| Catalog saved before a copy is deleted | `test_copy_stays_until_the_saved_catalog_has_its_version` |
| Collection spares orphans; lost versions become copies | `test_returning_node_keeps_and_reports_what_the_cluster_lacks` |
| Forks are found by digest | `test_majority_of_old_etcd_disks_loses_nothing_that_a_returning_node_has` |
| Reading past etcd's log | `test_recovery_reads_an_etcd_whose_database_is_ahead_of_its_log` |
| A collected blob is not corrupt | `test_scrubbing_reports_a_corrupt_blob_but_no_collected_one` |

Two test faults: the fixture that blocks merges did not load at first, and its tests passed by speed
until one run published early; it now asserts that it loaded. And the campaign's workload pinned the
first number after a recovery before that version existed, and counted the correct 404 as an error.
