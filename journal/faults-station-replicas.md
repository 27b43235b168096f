# The independent check of station replicas

## Problem

A station that scores on its own replica keeps versions on its own disk, and answers while no node
does. The campaign's stations recorded only distances, used an administrator's token, and were allowed
to refuse any part. So nothing showed that a replica keeps P2 and P3 under faults, or that it loses no
verdict. The author of this check wrote none of the replica's code.

## What is promised, and what checks it

| Promise | Check |
| --- | --- |
| Exact distances and rows within the named version, also with `top_count`; so no mix of versions | Every verdict is recomputed in float64 from the submitted vectors |
| No verdict below an earlier one's version, across restarts, disks and scoring modes | One session for each station ID |
| The threshold belongs to the verdict's version, and the outcome follows from it | Recomputed for each version; a cap may only lower it |
| `seconds_since_confirmation` admits a stale version | Compared with the heads that others had read by then, with 5 s for transit |
| No verdict is lost while a replica is usable | After a local judgment, a process may refuse a part only while the test pauses it, revokes it or restores the cluster |
| A restart without a network judges on the stored version, after a crash at any step | `expect_offline_restart`, after each of 9 failpoints |
| Corrupt, deleted, old and full disks and wrong bytes cost time only | Each fault ends with a judgment on the replica, on a version published afterwards |
| Stations of one PC do not depend on each other | One hangs, and one dies, with the download lock |
| A revoked station stops and deletes its replica | `revoke_line_credential`, with a crash during the deletion |
| Bit for bit the cluster's results | 480 comparisons by hand, below; `tests/station/test_replicas.py` |

## Design

- **A line PC for each fault, not for the whole run.** Three more processes in every run would change the
  workload of all existing fault tests. The PC's disk outlives each fault, so its stations also return to
  versions that they have missed. The cost is about 5 s a fault.
- **One process for each station,** so that one can die alone. Each has its own failpoint directory;
  with the shared one, a node usually reaches `shard-before-load` first.
- **9 held-out parts of 4 patches.** The station's sample then holds all of them, so its lower bound on
  the threshold is exact, and the checker can require equality instead of "at most".
- **Wrong bytes come from the node's own sender,** patched through `sitecustomize`. A proxy would be
  bypassed, because stations take their sources from the cluster's answer.
- **Verdicts are checked against the whole history,** not by period: a replica that is cut off may use a
  version that a restore has lost.

## Runs

On 3 shared cores, with `python -m refbank.testing.faults campaign OUT --run-count 1 --first-seed SEED`
and each fault as `--fault`. Power losses shut down an ext4 file system without its unsynced writes.

| Seed | Commit | Cluster | Faults | Judgments: local, cluster | Violations |
| --- | --- | --- | --- | --- | --- |
| 1 | about 7ec7f13 | 5 nodes, etcd | `lose_sharing_station`, `switch_scoring_modes`, `corrupt_running_replicas`, `corrupt_stopped_replicas`, `restore_line_disk`, `revoke_line_credential`, `fill_line_disk` | 5,982, 4,127 | The last fault failed. I ended the run and checked only its verdicts: 0 |
| 2 | about 7ec7f13 | 5, SQLite | `serve_wrong_bytes_to_line`, `kill_line_plant_nodes`, `retract_while_line_is_cut_off` | not recomputed | 1, at a plant's client. I ended the run to free its cores |
| 3 | about 6a41d24 | 3, SQLite | `kill_line_at_each_update_step`, `serve_wrong_bytes_to_line`, `delete_replica_directories`, `compact_under_line`, `restore_cluster_under_line` | 11,276, 4,939 | 0 |
| 4 | about 6a41d24 | 3, SQLite | `fill_line_disk`, `block_line_disk`, `cut_line_power_at_each_update_step`, `retract_while_line_is_cut_off` | 4,257, 1,184 | 0 |
| 5 | 8949e9b | 3, SQLite, `--bank-scale 30` | `kill_all_under_line`, `kill_line_plant_nodes`, `corrupt_stopped_replicas`, `corrupt_running_replicas` | 2,421, 941 | 0 |
| 6 | 8949e9b | 3, etcd | With `+line`: `empty_disks`, `cut_all_power`, `insert_foreign_disk`, `partition_all`, `form_stale_majority`, `corrupt_stopped_disks` | 5,618, 2,356 | 0 |
| 8 | 8949e9b | 3, SQLite | `restore_cluster_under_line`, after the change to how a replica treats a rebuilt cluster | 4,454, 2,105 | 0 |
| 13 | 8949e9b | 3, SQLite | `TestStationReplicas`: 5 faults | not kept | 0 |
| 14 | 8949e9b | 3, etcd | `TestStationReplicasWithoutNetwork`: 3 faults | not kept | 0 |

"About" means that commit before a rebase. Seeds 3 to 8 also had 1,739 parts that were `not_inspected`, none
of them at a process that had judged on its replica, except under the three exemptions above.

## Findings

No verdict had a wrong distance, threshold or version.

| Found by | What happened | Fix |
| --- | --- | --- |
| Deleting `replica/` under a running station | Every later update failed with `FileNotFoundError`. `"local"` kept its version until a restart, and so missed retractions | The directory and the served version are written again; `tests/station/test_replica_files.py` |
| `fill_line_disk`, seed 1 | After a restart with a full disk and no network, both stations refused every part: loading the stored version rewrote `served-version` | Fixed independently before the run ended: an equal file is not rewritten. `fill_line_disk` is in the short campaign |
| Removing a plant's node, seed 2 | The node passed the revocation of its own credential on to a caller, as `AuthenticationError` | Fixed independently: it is `NodeUnreachableError` |
| Reading | The manual said that a restart during an outage always returns to the old version. It does not once `"auto"` has judged on the cluster | The manual |
| Reading | A station that is opened with a revoked token raises before it deletes its replica, and can still judge after a restart without a network | The manual. Deleting there would also punish a mistyped token |

By hand, on a bank of 12,000 rows over 3 versions, local and cluster verdicts had equal bytes in all 480
comparisons of distances and vector IDs (`top_count` none, 1, 5 and 10,000; bank rows, duplicates and far
patches). A token without the right or for another part type, a wrong part type or `extractor_id`, an empty
bank, a state directory that is read-only, of 1 MiB, copied or in use, and bad values of `thread_count`
each gave an error or a reason that names the cause. `timeout_seconds=None` or NaN in `inspect_part` gives
`not_inspected` with a raw `TypeError` or `ValueError`; that is left.

## Wrong guesses

- Two 5-node runs on 3 cores did less than one. The load is open-loop, so it starved the merges, and a
  version took up to 90 s. Hence `--node-count`.
- A station took 50 s to start. Linux shares the CPU by session, each node has its own, and the stations
  shared one with everything else. Each now has its own.

## Not tested

Banks above 30,000 rows, Windows, separate machines, too little memory, a node that forges heads (unit
tests cover it), and stations that sync during these faults: the line PC only inspects and
calibrates. An old disk that is opened without a quorum is outside the promises.
A station waits only 2 s for that quorum, and once missed it on a loaded machine with all nodes up.
The longest total outage lasted about a minute, not 10.
