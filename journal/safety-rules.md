# The safety rules of P1 to P3, each disabled once

## Problem

With the acknowledgement hold and the guard against serving drafts disabled, 276 tests still passed.
A rule that matters only after a second fault changes nothing in an ordinary test, and the fault
campaign meets it by chance. So the rules were listed from the promises and the source, and each was
disabled alone in a copy of the source:

```sh
python experiments/safety_rules.py                 # every trial must fail a test
python experiments/safety_rules.py --keep-rules    # the control: none may
python experiments/safety_rules.py --locate        # after a refactoring: is each rule's code found?
```

`experiments/safety_rules.toml` holds each rule's code and its replacement. All 170 trials fail a
test, and those tests pass with the rules in place. For 85 rules the test is new. No rule was found
to be wrong.

These rules were disabled when they were written, and some are repeated below:
[held uploads](held-uploads.md#safety-rules-and-their-tests),
[an old or lost store](metadata-lost-store.md#rules-that-were-disabled-once),
[cluster identity](cluster-identity.md#rules-and-the-test-that-fails-without-each) and
[retractions at a station](station-retractions.md#each-rule-disabled-once).

## Options

| Option | Result |
| --- | --- |
| The whole suite for each rule | Not run: it would take many hours |
| Disable many rules at once, to learn which the older tests miss | Tried with 61 of the rules that have a new test. 18 of 510 older tests failed before a hanging one was interrupted. The failures were not attributed to rules |
| A cluster test with failpoints for each rule | The two for disk resets took over 100 s to fail, because they wait for a step that never comes |
| **A storage group in one process** (`tests/server/conftest.py`), and mock replicas for clients | Real archives, ingest, leases, commits and SQLite, without a network, kernels or races. One node accepts no blobs, so the majority is known |

"New" therefore means that no quick test was aimed at the rule, not that every older test passed.

## Wrong guesses

Four rules seemed to be covered, but the test that was expected to fail passed:

- **etcd's log is verified at start.** All nine kinds of corruption were still replaced, by other
  checks. Those run only after etcd has started and could vote.
- **An etcd write is not resent.** The test covered the client's flag, not the store that sets it.
- **A cache discards its banks.** The end-to-end test passed with the old files left on disk.
- **A station renumbers an upload.** With an old disk, the ledger gives an unused sequence first.

One trial hung for 12 minutes despite `--timeout`: the test polled without a limit, and the timeout
did not end its event loop. That loop now has its own.

## Limits

- A sync is tested by observing the call. Only the campaign's power losses show its effect.
- Four trials fail only when a wait times out: the empty directory, the other cluster's file, and a
  recovery's skipped numbers and republication.
- The search filters' margins were disabled together, through their shared constants. `HEIGHT_MARGIN`,
  `WIDE_MARGIN` and `RECONSTRUCTION_MARGIN` were not disabled.
- A trial shows that a rule's removal is noticed, not that the list is complete.

## Durability

| Rule | In `src/refbank/` | Test that fails, in `tests/` | New |
| --- | --- | --- | --- |
| A file is synced before its rename | `files.py` | `test_durability.py`: `test_file_is_synced_before_its_rename_and_its_directory_afterwards` | yes |
| Its directory is synced after the rename | `files.py` | `test_durability.py`: `test_file_is_synced_before_its_rename_and_its_directory_afterwards` | yes |
| A new directory is synced | `files.py` | `test_durability.py`: `test_parent_of_each_new_directory_is_synced` | yes |
| A SQLite revision is synced before it is returned | `storage/sqlite_store.py` | `metadata/test_sqlite_store.py`: `test_no_store_returns_a_revision_before_it_is_synced` |  |
| A revision mark is synced | `storage/sqlite_guard.py` | `test_durability.py`: `test_revision_mark_is_synced` | yes |
| A blob that is already present is synced | `server/ledger/archive.py` | `server/test_replication.py`: `test_blob_that_is_already_present_is_synced_before_it_counts` | yes |
| An entry copy that is already present is synced | `server/ledger/entry_copies.py` | `test_durability.py`: `test_entry_copy_that_is_already_present_is_synced` | yes |
| A station's transactions are synced | `station/database.py` | `test_durability.py`: `test_station_database_syncs_each_commit` | yes |

## Acknowledgement

| Rule | In `src/refbank/` | Test that fails, in `tests/` | New |
| --- | --- | --- | --- |
| Blobs reach a majority of the group | `server/ledger/archive.py` | `server/test_replication.py`: `test_majority_has_the_vectors_and_reports_its_disks` | yes |
| A failed replica does not count | `server/cluster/broadcast.py` | `server/test_replication.py`: `test_majority_has_the_vectors_and_reports_its_disks` | yes |
| A replica fetches the blob before it confirms | `server/ledger/archive.py` | `server/test_replication.py`: `test_majority_has_the_vectors_and_reports_its_disks` | yes |
| A node that is catching up does not count | `server/ledger/archive.py` | `server/test_replication.py`: `test_upload_stays_out_of_the_tail_without_a_majority` | yes |
| A node of another group does not count | `server/ledger/archive.py` | `server/test_replication.py`: `test_upload_stays_out_of_the_tail_without_a_majority` | yes |
| The vectors are replicated before the append | `server/ledger/ingest.py` | `server/test_replication.py`: `test_upload_stays_out_of_the_tail_without_a_majority` | yes |
| The entry is copied before the receipt | `server/ledger/ingest.py` | `server/test_replication.py`: `test_majority_has_the_entry_before_the_answer` | yes |
| A resend completes those copies | `server/ledger/ingest.py` | `server/test_replication.py`: `test_resend_completes_the_copies_of_a_writer_that_crashed` | yes |
| A retraction is copied before the answer | `server/ledger/ingest.py` | `server/test_replication.py`: `test_majority_has_the_entry_before_the_answer` | yes |
| A repeated retraction completes those copies | `server/ledger/ingest.py` | `server/test_replication.py`: `test_resend_completes_the_copies_of_a_writer_that_crashed` | yes |
| A replica writes the entry's copy | `server/ledger/archive.py` | `server/test_replication.py`: `test_majority_has_the_entry_before_the_answer` | yes |
| The append requires the same head | `server/ledger/ingest.py` | `server/test_ingest_races.py`: `test_paused_upload_returns_the_receipt_of_its_resend` |  |
| The append requires absent tail keys | `server/ledger/ingest.py` | `server/test_ingest_races.py`: `test_paused_upload_returns_the_receipt_of_its_resend` |  |
| The append requires the counted disks | `server/ledger/ingest.py` | `server/test_replication.py`: `test_upload_is_replicated_again_after_the_reset_of_a_counted_disk` | yes |
| The append rewrites the pending key | `server/ledger/ingest.py` | `server/test_commit.py`: `test_upload_that_is_acknowledged_during_the_merge_is_in_its_version` | yes |
| The append requires that there is no hold | `server/ledger/ingest.py` | `server/test_replication.py`: `test_hold_stops_acknowledgements` | yes |
| The history catches up before the duplicate check | `server/ledger/ingest.py` | `server/test_replication.py`: `test_node_that_missed_a_commit_recognizes_its_contributions` | yes |
| A published sequence is a duplicate | `banks/history.py` | `banks/test_history.py`: `test_queries_after_reopening` |  |
| Published vectors are a duplicate | `banks/history.py` | `banks/test_history.py`: `test_queries_after_reopening` |  |
| Other vectors cannot take a sequence | `server/ledger/ingest_decision.py` | `server/test_ingest_decision.py`: `test_sequence_of_other_vectors_is_a_conflict` |  |
| The same vectors under a new sequence get the first receipt | `server/ledger/ingest_decision.py` | `server/test_ingest_decision.py`: `test_resend_returns_the_original_receipt` |  |
| SQLite requires a live majority | `server/cluster/coordinator.py` | `server/test_replication.py`: `test_sqlite_takes_no_transaction_without_a_majority_of_admitted_voters` | yes |
| Only admitted voters form that majority | `server/cluster/coordinator.py` | `server/test_replication.py`: `test_sqlite_takes_no_transaction_without_a_majority_of_admitted_voters` | yes |
| An etcd read passes through the Raft log | `storage/etcd_store.py` | `test_durability.py`: `test_etcd_read_has_a_write_operation_so_that_it_passes_through_the_raft_log` | yes |
| An etcd write is not resent after an unknown outcome | `storage/etcd_store.py` | `test_durability.py`: `test_etcd_write_is_not_repeated_after_an_unknown_outcome` | yes |
| SQLite checks a transaction's conditions | `storage/sqlite_store.py` | `metadata/test_store_contract.py`: `test_conditions_decide_whether_all_writes_or_none_apply` |  |
| No SQLite write overlaps a checkpoint | `storage/sqlite_store.py` | `metadata/test_sqlite_store.py`: `test_no_write_overlaps_the_checkpoint_after_a_commit` |  |

## Held uploads

| Rule | In `src/refbank/` | Test that fails, in `tests/` | New |
| --- | --- | --- | --- |
| A suspicious upload is held, outside the tail | `server/ledger/ingest_decision.py` | `server/test_ingest_decision.py`: `test_unknown_upload_is_screened_before_anything_is_stored` |  |
| A resend does not release it | `server/ledger/ingest_decision.py` | `server/test_ingest_decision.py`: `test_held_upload_stays_held` |  |
| A rejection is final | `server/ledger/ingest_decision.py` | `server/test_ingest_decision.py`: `test_rejection_is_final` |  |
| An approval loses to an earlier rejection | `server/ledger/ingest.py` | `server/test_ingest_races.py`: `test_rejection_wins_over_a_paused_approval` |  |
| A held upload reserves its sequence | `server/ledger/ingest_decision.py` | `server/test_ingest_decision.py`: `test_sequence_of_other_vectors_is_a_conflict` |  |
| Collection keeps held blobs | `server/ledger/archive.py` | `server/test_reviews.py`: `test_held_upload_outlives_collection_restarts_and_every_disk` |  |

## Commit

| Rule | In `src/refbank/` | Test that fails, in `tests/` | New |
| --- | --- | --- | --- |
| The commit requires the lease | `server/merging/decisions.py` | `server/test_merge_decisions.py`: `test_a_commit_requires_its_lease_head_tail_and_disks` |  |
| The commit requires the same head | `server/merging/decisions.py` | `server/test_merge_decisions.py`: `test_a_commit_requires_its_lease_head_tail_and_disks` |  |
| The commit requires the same tail | `server/merging/decisions.py` | `server/test_merge_decisions.py`: `test_a_commit_requires_its_lease_head_tail_and_disks` |  |
| The commit requires the counted disks | `server/merging/decisions.py` | `server/test_merge_decisions.py`: `test_a_commit_requires_its_lease_head_tail_and_disks` |  |
| The commit deletes the tail | `server/merging/decisions.py` | `server/test_merge_decisions.py`: `test_a_commit_requires_its_lease_head_tail_and_disks` |  |
| A lease is replaced by compare-and-swap | `server/merging/decisions.py` | `server/test_merge_decisions.py`: `test_only_one_node_replaces_a_lease_and_it_ends_the_hold` |  |
| A lost lease is not renewed | `server/merging/leases.py` | `server/test_commit.py`: `test_lost_lease_is_neither_renewed_nor_released` | yes |
| A lost lease is not released | `server/merging/leases.py` | `server/test_commit.py`: `test_lost_lease_is_neither_renewed_nor_released` | yes |
| Only the lease holder sets the hold | `server/merging/publication.py` | `server/test_commit.py`: `test_merger_that_lost_its_lease_neither_commits_nor_holds` | yes |
| A retry holds acknowledgements | `server/merging/publication.py` | `server/test_publication.py`: `test_a_version_is_committed_although_an_upload_arrives_in_every_round` |  |
| A merge ends if the head has moved | `server/merging/publication.py` | `server/test_commit.py`: `test_draft_is_abandoned_when_the_head_changes_under_its_lease` | yes |
| The draft is replicated before the commit | `server/merging/publication.py` | `server/test_commit.py`: `test_committed_version_is_on_a_majority_with_its_contributions` | yes |
| So are its contributions | `server/merging/publication.py` | `server/test_commit.py`: `test_committed_version_is_on_a_majority_with_its_contributions` | yes |
| The merger passes the counted disks to the commit | `server/merging/publication.py` | `server/test_commit.py`: `test_draft_is_replicated_again_after_the_reset_of_a_counted_disk` | yes |
| A version takes the head's next number | `server/merging/publication.py` | `server/test_commit.py`: `test_version_numbers_continue_where_a_restore_or_a_recovery_says` | yes |
| A first version takes the number that a restore chose | `server/merging/publication.py` | `server/test_commit.py`: `test_version_numbers_continue_where_a_restore_or_a_recovery_says` | yes |
| A draft lists no contribution twice | `banks/draft_ledger.py` | `banks/test_merging.py`: `test_state_of_another_bank_is_refused` |  |
| A later round keeps the earlier rounds' entries | `banks/draft_ledger.py` | `banks/test_merging.py`: `test_drafts_on_drafts_accumulate_relative_to_the_committed_parent` |  |
| A retraction removes the vectors | `banks/draft_ledger.py` | `banks/test_merging.py`: `test_retraction_removes_the_outlier_and_everything_can_be_retracted` |  |
| The history refuses a fork | `banks/history.py` | `banks/test_history.py`: `test_append_is_idempotent_and_refuses_a_fork` |  |
| A store that has lost commits takes no other | `server/cluster/coordinator.py` | `server/test_entry_copies.py`: `test_store_that_lacks_a_known_catalog_change_takes_no_other` |  |
| The catalog never goes back | `server/cluster/catalog.py` | `server/test_catalog.py`: `test_older_snapshot_and_update_with_a_gap_are_ignored` |  |
| The catalog refuses an update with a gap | `server/cluster/catalog.py` | `server/test_catalog.py`: `test_older_snapshot_and_update_with_a_gap_are_ignored` |  |
| The head is read from a quorum | `server/ledger/archive.py` | `server/test_archive.py`: `test_head_comes_from_a_quorum_and_not_from_the_catalog` | yes |

## Collection and repair

| Rule | In `src/refbank/` | Test that fails, in `tests/` | New |
| --- | --- | --- | --- |
| A blob stays until a later version is indexed | `server/ledger/collection.py` | `server/test_collection.py`: `test_blob_survives_until_a_version_after_its_write_is_indexed` |  |
| So does a blob from before a restart | `server/ledger/collection.py` | `server/test_collection.py`: `test_delayed_old_write_cannot_expose_a_blob_written_before_a_restart` |  |
| A delayed write does not shorten the protection | `server/ledger/collection.py` | `server/test_archive.py`: `test_lagging_node_keeps_a_blob_that_it_confirmed_for_a_later_head` | yes |
| A replica protects what it confirms | `server/ledger/archive.py` | `server/test_archive.py`: `test_lagging_node_keeps_a_blob_that_it_confirmed_for_a_later_head` | yes |
| Permanent blobs are kept | `server/ledger/archive.py` | `server/test_archive.py`: `test_collection_deletes_only_the_shards_of_old_unpinned_versions` | yes |
| The shards of retained versions are kept | `server/ledger/archive.py` | `server/test_archive.py`: `test_collection_deletes_only_the_shards_of_old_unpinned_versions` | yes |
| So are those of pinned versions | `server/ledger/archive.py` | `server/test_archive.py`: `test_collection_deletes_only_the_shards_of_old_unpinned_versions` | yes |
| The blobs of entry copies are kept | `server/ledger/archive.py` | `server/test_archive.py`: `test_lost_version_is_replaced_and_its_contribution_is_kept_as_an_orphan` | yes |
| Repair fetches the tail's blobs | `server/ledger/archive.py` | `server/test_archive.py`: `test_repair_fetches_the_published_and_the_unpublished_ledger` | yes |
| Repair fetches permanent blobs | `server/ledger/archive.py` | `server/test_archive.py`: `test_repair_fetches_the_published_and_the_unpublished_ledger` | yes |
| Repair copies the tail's entries | `server/ledger/archive.py` | `server/test_archive.py`: `test_repair_fetches_the_published_and_the_unpublished_ledger` | yes |
| Corruption starts a complete repair | `server/ledger/archive.py` | `server/test_repair_schedule.py`: `test_corruption_found_during_a_complete_repair_causes_another` |  |
| The catalog is saved before a copy is deleted | `server/ledger/archive.py` | `server/test_entry_copies.py`: `test_copy_stays_until_the_saved_catalog_has_its_version` |  |
| The history is synced before a copy is deleted | `server/ledger/archive.py` | `server/test_archive.py`: `test_history_is_synced_before_the_copy_of_a_published_entry_is_deleted` | yes |
| The entries of a lost version stay as copies | `server/ledger/archive.py` | `server/test_archive.py`: `test_lost_version_is_replaced_and_its_contribution_is_kept_as_an_orphan` | yes |
| A history that forks from the head is replaced | `server/ledger/archive.py` | `server/test_archive.py`: `test_lost_version_is_replaced_and_its_contribution_is_kept_as_an_orphan` | yes |
| The scrubber verifies every blob | `server/ledger/archives.py` | `server/test_scrubbing.py`: `test_scrubbing_reports_a_corrupt_blob_but_no_collected_one` |  |

## Checksums

| Rule | In `src/refbank/` | Test that fails, in `tests/` | New |
| --- | --- | --- | --- |
| A blob is verified when it is read | `storage/blobs.py` | `banks/test_history.py`: `test_a_corrupt_ledger_chunk_is_an_error_and_not_a_missed_duplicate` |  |
| Also when it is read in chunks | `storage/blobs.py` | `server/test_scrubbing.py`: `test_scrubbing_reports_a_corrupt_blob_but_no_collected_one` |  |
| A fetched blob has the requested digest | `storage/blobs.py` | `test_durability.py`: `test_fetched_blob_with_another_digest_is_not_stored` | yes |
| A state file is verified | `files.py` | `server/test_entry_copies.py`: `test_corrupt_copy_is_ignored_until_it_is_written_again` |  |
| An etcd value is verified | `storage/etcd_store.py` | `metadata/test_etcd_store.py`: `test_only_intact_values_of_the_known_format_are_read` |  |
| The history log is verified | `banks/history.py` | `banks/test_history.py`: `test_a_damaged_log_is_only_shorter` |  |
| A block of an assignment run is verified | `banks/runs.py` | `banks/test_runs.py`: `test_corruption_at_any_offset_is_reported_and_the_blob_removed` |  |
| Rows read from a contribution are verified | `banks/vector_reader.py` | `banks/test_segments.py`: `test_no_damage_to_a_contribution_reaches_a_result` |  |
| A station's stored vectors are verified | `station/database.py` | `station/test_contributions.py`: `test_corrupt_patches_are_never_sent` |  |
| A client verifies a downloaded blob | `client/calls/versions.py` | `test_durability.py`: `test_downloaded_blob_with_another_digest_is_an_error` | yes |

## Rejoining nodes

| Rule | In `src/refbank/` | Test that fails, in `tests/` | New |
| --- | --- | --- | --- |
| A lower counter than a peer recorded is stale | `server/rejoin/progress.py` | `metadata/test_progress.py`: `test_only_an_older_disk_is_stale` |  |
| A restored disk cannot count past its lost history | `server/rejoin/progress.py` | `metadata/test_progress.py`: `test_restored_disk_cannot_count_past_its_lost_history` |  |
| A disk from before a recovery is stale | `server/rejoin/progress.py` | `metadata/test_progress.py`: `test_generations_and_epochs_supersede_counters` |  |
| Another node's disk counts as empty | `server/rejoin/state.py` | `metadata/test_progress.py`: `test_corrupt_or_foreign_state_file_neither_resumes_nor_bootstraps` |  |
| An empty directory does not bootstrap | `server/membership/rejoin.py` | `metadata/test_returning_nodes.py`: `test_empty_directories_never_form_a_cluster` |  |
| A boot is recorded on a majority | `server/rejoin/exchange.py` | `metadata/test_rejoin_rules.py`: `test_boot_counts_as_recorded_only_once_a_majority_has_synced_it` | yes |
| Only a synced record confirms a boot | `server/rejoin/exchange.py` | `metadata/test_rejoin_rules.py`: `test_boot_counts_as_recorded_only_once_a_majority_has_synced_it` | yes |
| A majority waits for late peers | `server/rejoin/exchange.py` | `metadata/test_returning_nodes.py`: `test_majority_waits_for_a_peer_that_starts_late` |  |
| A stale verdict is stored first | `server/membership/rejoin.py` | `metadata/test_rejoin_rules.py`: `test_stale_disk_is_recorded_locally_and_in_the_store_before_its_repair` | yes |
| A stale disk resets its key | `server/membership/rejoin.py` | `metadata/test_rejoin_rules.py`: `test_stale_disk_is_recorded_locally_and_in_the_store_before_its_repair` | yes |
| A stale disk is repaired before it counts | `server/membership/rejoin.py` | `metadata/test_membership.py`: `test_one_node_grows_to_three_and_is_removed` |  |
| A stale disk does not score | `server/membership/rejoin.py` | `metadata/test_returning_nodes.py`: `test_old_disk_counts_only_after_its_blobs_are_repaired` |  |
| A removal resets the node's key | `server/membership/changes.py` | `metadata/test_rejoin_rules.py`: `test_removal_needs_complete_copies_on_a_majority_and_resets_the_disk` | yes |
| A removal waits for complete copies on a majority | `server/membership/changes.py` | `metadata/test_rejoin_rules.py`: `test_removal_needs_complete_copies_on_a_majority_and_resets_the_disk` | yes |
| etcd's log is verified at start | `server/etcd/member.py` | `metadata/test_rejoin_rules.py`: `test_etcd_does_not_start_on_a_log_that_has_lost_entries` | yes |
| etcd's database equals the majority's | `server/etcd/verification.py` | `metadata/test_corruption.py`: `test_corrupt_member_is_replaced_before_it_serves` |  |
| A SQLite file below a revision mark is refused | `storage/sqlite_store.py` | `metadata/test_sqlite_guard.py`: `test_node_that_missed_the_last_commit_refuses_the_old_file` |  |
| A replaced SQLite file is refused | `storage/sqlite_store.py` | `metadata/test_sqlite_guard.py`: `test_current_copy_cannot_fork_from_the_open_file` |  |
| A SQLite file that is older than its log is refused | `storage/sqlite_store.py` | `metadata/test_sqlite_guard.py`: `test_old_main_file_beside_the_current_log_is_refused` |  |
| A SQLite file that is older than a node's disk is refused | `server/rejoin/sqlite_check.py` | `metadata/test_sqlite_guard.py`: `test_empty_and_lagging_nodes_form_no_majority_on_an_old_file` |  |
| A recovery skips the lost version numbers | `deployment/recovery.py` | `metadata/test_real_nodes.py`: `test_recovery_replaces_a_lost_sqlite_file` |  |
| So does a restore | `server/api/restore.py` | `banks/test_backup.py`: `test_a_restored_cluster_continues_above_every_version` |  |
| A recovery keeps the unpublished entries | `deployment/recovery.py` | `faults/test_lost_metadata.py`: `test_recovery_without_a_store_publishes_exactly_what_was_acknowledged` |  |
| A recovery keeps held and rejected uploads | `deployment/recovery.py` | `faults/test_reviews_after_disasters.py`: `test_recovery_keeps_held_and_rejected_uploads` |  |
| A recovery publishes every bank above the lost versions | `deployment/recovery.py` | `faults/test_disasters.py`: `test_station_that_saw_lost_versions_inspects_and_completes_the_bank` |  |

## Cluster identity

| Rule | In `src/refbank/` | Test that fails, in `tests/` | New |
| --- | --- | --- | --- |
| A write requires the store's cluster ID | `server/identity/store.py` | `server/test_identity_decisions.py`: `test_store_of_another_cluster_is_neither_read_nor_written` |  |
| A foreign store is not read | `server/identity/store.py` | `server/test_identity_decisions.py`: `test_store_of_another_cluster_is_neither_read_nor_written` |  |
| A foreign catalog is ignored | `server/cluster/catalog.py` | `server/test_identity_decisions.py`: `test_catalog_ignores_a_later_catalog_of_another_cluster` |  |
| A storage disk never joins another cluster | `server/identity/standing.py` | `server/test_identity_decisions.py`: `test_storage_disk_is_refused_by_any_other_cluster_with_a_quorum` |  |
| A cache adopts only a confirmed cluster | `server/identity/standing.py` | `server/test_identity_decisions.py`: `test_cache_adopts_only_a_confirmed_descendant` |  |
| A cache adopts only a descendant | `server/identity/standing.py` | `server/test_identity_decisions.py`: `test_cache_adopts_only_a_confirmed_descendant` |  |
| A cache discards its banks when it adopts | `server/identity/label.py` | `metadata/test_rejoin_rules.py`: `test_only_a_cache_loses_its_banks_when_it_joins_another_cluster` | yes |
| A storage disk keeps them | `server/identity/label.py` | `metadata/test_rejoin_rules.py`: `test_only_a_cache_loses_its_banks_when_it_joins_another_cluster` | yes |
| A running node stops once another cluster prevails | `server/identity/monitor.py` | `faults/test_cluster_identity.py`: `test_running_scoring_node_client_and_station_follow_siblings_and_a_chain` |  |
| A station refuses another cluster | `station/cluster_binding.py` | `station/test_restores.py`: `test_a_rebuilt_cluster_is_named_and_refused_until_it_is_adopted` |  |
| A node refuses another cluster's requests | `server/identity/monitor.py` | `metadata/test_rejoin_rules.py`: `test_node_refuses_a_request_for_another_cluster` | yes |
| A disk with another cluster's file is refused | `server/identity/label.py` | `faults/test_cluster_identity.py`: `test_single_file_of_another_cluster_is_refused` |  |
| A client refuses another cluster | `protocol/cluster_tracker.py` | `protocol/test_identity.py`: `test_client_follows_a_restore_and_never_returns_to_the_ancestor` |  |

## Floors

| Rule | In `src/refbank/` | Test that fails, in `tests/` | New |
| --- | --- | --- | --- |
| A client's floor never decreases | `scoring/remote/scorer.py` | `client/test_version_floor.py`: `test_request_carries_the_highest_version_so_far` | yes |
| A score raises it | `scoring/remote/scorer.py` | `client/test_version_floor.py`: `test_request_carries_the_highest_version_so_far` | yes |
| Waiting for a version raises it | `client/calls/ledger.py` | `client/test_version_floor.py`: `test_waiting_for_a_publication_raises_the_floor` | yes |
| A request carries it | `scoring/remote/scorer.py` | `client/test_version_floor.py`: `test_request_carries_the_highest_version_so_far` | yes |
| A call that a newer one overtook is repeated | `scoring/remote/scorer.py` | `client/test_version_floor.py`: `test_call_is_repeated_if_a_concurrent_one_has_returned_a_newer_version` | yes |
| All batches of a call use one version | `scoring/remote/scorer.py` | `client/test_version_floor.py`: `test_later_batches_name_the_version_of_the_first` | yes |
| One number with two digests is refused | `scoring/remote/scorer.py` | `client/test_version_floor.py`: `test_batches_with_different_digests_are_refused` | yes |
| Also if the other digest is the floor's | `scoring/remote/scorer.py` | `client/test_version_floor.py`: `test_other_digest_for_the_version_of_the_floor_is_refused` | yes |
| A station's floor never decreases | `station/floor.py` | `station/test_floor.py`: `test_part_is_scored_again_if_its_version_is_below_an_earlier_verdict` | yes |
| It is stored before the verdict | `station/floor.py` | `station/test_floor.py`: `test_version_of_a_verdict_binds_the_next_client_without_a_quorum` | yes |
| A verdict below it is repeated | `station/station.py` | `station/test_floor.py`: `test_part_is_scored_again_if_its_version_is_below_an_earlier_verdict` | yes |
| A station passes its floor to the client | `station/station.py` | `station/test_floor.py`: `test_version_of_a_verdict_binds_the_next_client_without_a_quorum` | yes |
| A station reads the head when it opens | `station/station.py` | `station/test_floor.py`: `test_old_disk_takes_the_head_as_its_floor_when_it_opens` | yes |
| A station without a floor needs a quorum | `station/station.py` | `station/test_recovery.py`: `test_without_a_quorum_only_a_station_with_a_floor_inspects` |  |
| A station renumbers an upload whose sequence is taken | `station/delivery.py` | `station/test_sequences.py`: `test_upload_gets_a_new_sequence_if_other_vectors_have_just_taken_its_own` | yes |
| A station resends what the cluster has lost | `station/delivery.py` | `station/test_recovery.py`: `test_a_restored_cluster_gets_the_retained_contributions_and_a_full_recheck` |  |
| A station reads the ledger before each upload | `station/delivery.py` | `station/test_retractions.py`: `test_a_retraction_that_is_published_during_the_recheck` |  |

## Scoring

| Rule | In `src/refbank/` | Test that fails, in `tests/` | New |
| --- | --- | --- | --- |
| A draft answers only a query that names it | `scoring/local/version_selection.py` | `server/test_version_selection.py`: `test_draft_answers_only_a_query_that_names_it` |  |
| A staged version starts as a draft | `scoring/local/subscriber.py` | `server/test_version_selection.py`: `test_staged_draft_is_not_served_before_its_commit` |  |
| A named version is the only one that answers | `scoring/local/version_selection.py` | `server/test_version_selection.py`: `test_draft_answers_only_a_query_that_names_it` |  |
| No version below the floor answers | `scoring/local/version_selection.py` | `server/test_version_selection.py`: `test_draft_answers_only_a_query_that_names_it` |  |
| No version below the node's head answers unasked | `scoring/local/version_selection.py` | `server/test_version_selection.py`: `test_old_version_does_not_replace_a_head_that_lacks_a_shard` |  |
| A node's head never decreases | `scoring/local/subscriber.py` | `server/test_replica.py`: `test_current_version_never_decreases` | yes |
| A node answers only with all requested shards | `scoring/local/subscriber.py` | `server/test_replica.py`: `test_version_is_searched_only_with_all_requested_shards` | yes |
| A shard extends only a prefix of its layout | `banks/shards.py` | `server/test_replica.py`: `test_shard_does_not_extend_the_shard_of_an_abandoned_draft` | yes |
| A shard has the manifest's row count | `banks/shards.py` | `server/test_replica.py`: `test_shard_does_not_extend_the_shard_of_an_abandoned_draft` | yes |
| A query is refused without a replica of every shard | `scoring/remote/replicas.py` | `client/test_fan_out.py`: `test_shard_without_a_replica_refuses_the_query` | yes |
| Also if no patch needs that shard | `scoring/remote/fan_out.py` | `client/test_fan_out.py`: `test_unreachable_shard_refuses_the_query_although_it_is_pruned` | yes |
| Every shard is asked for the same version | `scoring/remote/fan_out.py` | `client/test_fan_out.py`: `test_all_shards_answer_for_one_version_at_or_above_the_floor` | yes |
| Every shard confirms the digest | `scoring/remote/fan_out.py` | `client/test_fan_out.py`: `test_shard_with_another_digest_is_refused` | yes |
| A fan-out respects the floor | `scoring/remote/fan_out.py` | `client/test_fan_out.py`: `test_all_shards_answer_for_one_version_at_or_above_the_floor` | yes |
| It uses its version's router | `scoring/remote/fan_out.py` | `client/test_fan_out.py`: `test_each_version_is_pruned_by_its_own_router` | yes |
| A second round searches every shard within the bound | `scoring/remote/fan_out.py` | `client/test_fan_out.py`: `test_nearest_row_is_found_outside_the_home_shard` | yes |
| The router's bounds allow for rounding | `protocol/routing.py` | `banks/test_routing.py`: `test_bounds_never_exceed_the_distance_to_a_row_of_the_shard` |  |
| top_count keeps the largest distances | `protocol/scores.py` | `server/test_cluster.py`: `test_spread_shards_give_the_same_answer` |  |
| A filter allows for the row's quantization error | `search/cpu/query/workspace.py` | `search/test_exactness.py`: `test_search_equals_brute_force` |  |
| Filters allow for relative rounding errors | `search/cpu/format/projection.py` | `search/test_exactness.py`: `test_search_equals_brute_force` |  |
| Filters allow for underflow | `search/cpu/format/projection.py` | `search/test_exactness.py`: `test_search_equals_brute_force` |  |
| Tied rows are settled only at their bounding box's distance | `search/cpu/query/ties.py` | `search/test_far_data.py`: `test_strata_equal_brute_force` |  |
| Wrong kernels are refused | `search/cpu/self_check.py` | `search/test_self_check.py`: `test_wrong_hyperplanes_are_noticed` |  |

## A node's scoring path

The 22 rules of the workers, the queue and the frames are in `experiments/safety_rules.toml`, and each
trial fails a test. Six got a new test: the four conditions of a merge key, a frame's exact size, and its
upper bounds. Seven trials fail only by the test's timeout, since the request is never answered or the
connection never closed. The check of a revocation on each frame has no trial, because the revocation
also closes the connection.
