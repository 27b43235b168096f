# Leads about the operator's tools

Testers had these from reading, or had seen them once. "Read" means that the outcome was not run.

| Lead | Outcome |
| --- | --- |
| A restarted station with a replica accepts the old head of a node that is marked as stale | No bug. On real processes, that node answered 503 and the station judged no part |
| `orphans discard`, `foreign_node`, `etcd_failing`, unmatched retractions, step 4 of a restore, `--undelete` with `--skip`, and `--new-group` may not work as written | No bug. Each was followed on real processes |
| `restore --skip` leaves no tombstone, so old stations may feed a new part type of that name | No bug. Read: a skip is no deletion. It is for a corrupt copy, and a tombstone would keep the stations from refilling the bank. A deletion in the backup or on an old disk is kept; one in neither is a known issue |
| Expired certificates cannot be renewed as written | Reproduced: the rolling restart waits for the first node, which is not `up` while its peers' certificates are expired. The procedure now restarts all of them |
| After `restore --undelete`, the warning names the newest backup's time | Fixed: `test_the_warning_after_an_undeletion_names_the_time_of_that_copy` |
| An `add-node` whose response is lost leaves a member that `remove-node` does not know | [Fixed](bugs/membership-commands-cannot-resume.md) |
| With a company's `ca.crt` in the directory, `add-node` signs with the wrong key | Fixed there: refused before any change |
| `renew-certificates` fails halfway if bundles were moved | Fixed, also in `rotate-secret`: `test_a_missing_bundle_is_named_before_any_change` |
| Commands for every part type may miss one | [Fixed](bugs/stale-node-answers-for-the-cluster.md) |
| Without `ca_certificate`, a restore skips the refusal of original bundles | [Fixed](bugs/restore-drops-revocations.md): the signing keys are compared |
| A removal during a secret rotation revokes nothing | [Fixed](bugs/lost-scoring-node-not-revoked.md) |
| `station import-calibration` as root | [Fixed](bugs/recovery-as-root.md): `test_another_user_than_the_stations_imports_no_calibration` |
| Three orphaned withdrawals of 100,000 rows exceed etcd's request size | [Fixed](bugs/orphan-restore-exceeds-transaction.md): `test_a_transaction_holds_at_most_100_000_withdrawn_rows` |
| Merged orphaned withdrawals take the first one's ID, so its rows past the limit are never withdrawn | Ruled out by that test: the ID is a digest of the rows |
| A recovery may lose an unmatched retraction, which waits for the catalog's periodic save | Read: each change triggers the save on every node, so only a loss of the store and all nodes within that write loses it. Such a retraction repeats one that a disaster lost, and is repeated again after the next |
| With etcd below 3.4.16, a recovery reads the database without the log | Read: revocations and tails come from the catalog files and entry copies, stations resend held uploads, and an unlisted token can be revoked. A rejection of the last moment may be missed, and that upload is then screened again |
| A name that is created, deleted and reused after the last backup gets its first ID back | Open. The backup equals that of a cluster which only created it, whose stations must resend. The manual says to create it with its last ID, which refuses the deleted one's stations |
| `review reject --retract-recent`, interrupted after its rejections, retracts nothing when repeated | Reproduced and fixed: it retracts first |
| A retried `create_credential` lists two credentials | Read: nobody has the token of the first, since its response was lost |
| A corrupt `backup-index` has no second copy | [Fixed](bugs/backup-index-has-no-copy.md) |
| A restore takes no lock on the backup | Read: a concurrent backup deletes only shards, which are recomputed, and blobs that it has packed. The restore can fail, and be repeated |
| A reader gets the rows of a retracted contribution | Read: as `openapi.json` says. A reader can export the versions that had those rows |
| Shards of failed backups stay until a run succeeds | Read: true, but the command fails loudly, and the previous backup stays usable |
| A new node under libfaketime was not up after 240 s | Seen again. The node had exited, since running `etcd --version` failed with EINVAL under that library. No hang |
| A node whose addition a recovery lost never has its orphans listed | Read: it is no member, like a removed one, and erases nothing by that. The manual's procedure for a removed node names this case |
| A second recovery restores the orphans of a node that has not searched its disk since the first | Read: intended. They are acknowledged, and return with their recorded removals. Rejected ones [did too](bugs/second-recovery-publishes-rejected-orphan.md) |
| An orphan that is restored, lost and restored again stays in a stopped node's `entries/undecided` | Read: a third recovery takes it from the store's tail or the history. Otherwise it is an orphan again, and keeps its copies |
| In a cluster that 0.4.0 restored, a new part type gets ledger format 3 while a node of 0.4.0 is down | Read: true. That node cannot catch up until it is upgraded, and loses nothing. It is [the same choice](bugs/old-node-fails-orphans-list.md), and the same expected failure |
| `data/etcd` as a symbolic link stops a rejoin | Reproduced and [fixed](bugs/linked-etcd-directory.md) |
| `withdraw_rows` raises `InvalidInputError` after it has applied some selections | Reproduced; [the error now says so](bugs/partial-withdrawal-looks-refused.md) |
| A long `extractor_id` or token exceeds the HTTP parser's limits | Reproduced and [fixed](bugs/long-values-exceed-http-limits.md) |
| Stations on different mounts cannot link each other's blobs | Read: a failed link is ignored, and the station downloads its own copy |
| Not run: upstream etcd 3.4 on arm64 without `ETCD_UNSUPPORTED_ARCH`; journald's split of a line above 48 KiB; the duration of 10,000 unmatched retractions; nodes of a group without voters being stale for 0.5 s after a recovery | None of these would lose data or grant access |
| `orphans discard` with a holder outside the recreated part type's storage group | No bug. On six real nodes in two groups, the discard succeeded, and the lost retraction and withdrawal applied to the resends |
| After a recovery, a withdrawal from a held upload stays `orphaned_data` once the upload is rejected | Not seen with [the removal set](removal-set.md), in one run on three real nodes |
| No restore on real processes has met a split withdrawal | No bug. With a lowered budget, 1,000 of 11,000 rows were applied. A backup from then, and an earlier one with the old disk, both restored without all 11,000 |
| `cluster recover` renames `data/etcd` | Reproduced and fixed: only its contents move. An empty mount point also kept a new node from bootstrapping. `test_a_separate_etcd_disk_is_bootstrapped_and_recovered` |
| With `--undelete NAME` and a successor on the old disk, the error suggests a refused `--skip NAME` | Fixed: it says to omit `--undelete` |
| Receipts that a restore had lost stayed unlisted | No bug. Over 9 restores and 8 recoveries of 0.5.0 with 243 batches, no row was missing and no removed one returned |

## Interruptions

| Command | A test interrupts it |
| --- | --- |
| `cluster init`, `add-node`, `remove-node`, `replace-node` | After each file, request, start and stop |
| `backup`, `cluster recover`, `renew-certificates`, both steps of `rotate-secret` | After each file; this found [one bug](bugs/interrupted-rotation-keeps-old-secret.md) |
| `restore` | After the first change at each endpoint and path |
| `review reject --retract-recent`, `credential create` | Between their steps |
| `cluster up`, `down`, `mark-stale` | After each fsync and start, and after one node's signal and exit |
| `orphans restore` | On the node: after the blob's replication, the append, and the entry's replication |
| `orphans discard` | Nowhere. Read: each step is idempotent. A repeated command [has a test](bugs/repeated-orphans-command-fails.md) |
