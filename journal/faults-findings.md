# What the independent promise check found

## Problem

The check lists what the requirements and the manuals promise, records clients under faults, and
tests the record against each promise. Its author had written none of the product.
The method is in [faults-checker.md](faults-checker.md).

## Findings

No random run lost or duplicated an acknowledged contribution, or returned a wrong score or
certificate. The seven findings of the campaigns were all about liveness or repair.

| # | Found by | What happened | Cause | Fix | Regression test |
| --- | --- | --- | --- | --- | --- |
| 1 | `drop_connections_one_way`, SQLite seed 1, ea8e09f | A part type published nothing for 190 s with 3 healthy nodes | Two nodes that nobody could connect to took the lease in turn; their inbound heartbeats made them look live | Liveness needs a reply; merge retries back off | `block_merger_connections` |
| 2 | `fill_minority_disks`, SQLite seed 1403, b0f0d62 | Stations were refused for 180 s while publishing went on | Both replicas had full disks and stayed in the placement, so floors passed them | `NodeState.can_write` | `fill_replica_disks` |
| 3 | `block_replica_disks`, seeds 51 and 52, a85bc1d | No publication and no uploads for 180 s | A merger with a hung disk renewed its lease through other etcd members | The disk monitor; a stalled merger gives up | `block_replica_disks` |
| 4 | Separate machines, 54bad23 | A node stayed an etcd learner for 3 minutes, and blocked another's rejoin | Its etcd ran under a member ID other than the listed learner's, and a learner never counted as failing | The supervisor replaces such a member | `tests/metadata` |
| 5 | Separate machines, 54bad23 | A part type refused uploads and published nothing for 383 s, until I killed the merger | A peer lost power and was back within the liveness timeout. No FIN or RST was sent, so the merger waited for a reply, with a timeout of an hour | TCP keepalive and boot IDs | `reboot_silently` |
| 6 | `drop_connections_one_way`, SQLite seed 1402, b0f0d62, and again on 78be5dc | Like 2 | The replicas answered heartbeats but could not connect to fetch a version | `NodeState.can_load` | `block_replica_connections` |
| 7 | The final repair check, seed 802, b0f0d62 | A corrupt blob was deleted and still absent 250 s later | A running repair overwrote the scrubber's request for another | `BlobStore.corrupt_count` | `tests/server` |

The causes of 4, 5 and 7 were inferred from logs and code; `reboot_silently` then reproduced 5.
A stopped merge worker also blocked its part type for 63 s, which broke no promise; it is now 6 s.

## Findings from reading the code

With those fixed, the same faults found nothing more. Five more findings came from asking what each
step assumes between a check and its use, and then building exactly that sequence.

| # | Sequence | What happened | Cause | Fix | Regression test |
| --- | --- | --- | --- | --- | --- |
| 8 | A node pauses after replicating an upload. The other disks are replaced, two at a time. It resumes | The contribution was acknowledged with 1 copy of 5. Without that node, the part type could not publish (P1) | A rejoining node refetches only what the ledger lists, and the append did not check that its copies still existed | The `disk-resets/` keys | `tests/faults/test_lost_copies.py` |
| 9 | `fill_plant_disks`, seed 2401, 77f67bc | Parts were refused for 180 s, also at other sites, although current replicas were reachable (P5) | The client chose replicas by site and shard count, and ignored their versions. The fix of 2 needs another node in the same plant | A replica that refuses a version which it lacks is avoided for 2 s | That fault, and `tests/client/test_lagging_replicas.py` |
| 10 | A defect is approved twice, and retracted after the outbox entry has expired | Recheck sent the withheld twin: the defect's distance fell from 82 to 0.03 | The quarantine needed the expired vectors | It also uses the covering vector IDs and the stored patches | `tests/station` |
| 11 | The same with an old disk, and a station clock 10 minutes ahead | The same | The quarantine compared the station's clock with a node's | It uses versions and batch IDs | `tests/station` |
| 12 | `cluster recover` from a survivor that lacks the last versions | A station that had seen them stayed above the head until the next contribution. The manual said so, but it stops a line | Unlike a restore, a recovery published nothing | It republishes every bank | `tests/faults/test_disasters.py` |

Options for 8:

- **One key that every repair writes,** and every write checks. A node with an empty disk that keeps
  crashing would then fail every slow commit, so a minority could stop publishing. Not built.
- **Replicating again after the append.** A resend that finds the entry is acknowledged at once, so
  the window only moves. Not built.
- **One key for each node, checked only for the majority that the writer counted.** A stale node is
  never counted, so it delays nothing. It adds one range to a read and three comparisons to a
  transaction, and no round trip. Chosen.

It does not cover a copy that the scrubber deletes as corrupt during the same pause. That copy
returns with the commit, or with the node's next full repair.

For 9, excluding every replica whose version in the route is below the floor would be simpler. But a
route is up to 10 s old, so after each commit a plant would send its parts over the WAN.

Reading suggested more that did not fail: different faults at once, and input that makes a merge
fail every time.

## Findings from repeating a check

| # | Found by | What happened | Cause | Fix | Regression test |
| --- | --- | --- | --- | --- | --- |
| 13 | `kill_all_during_membership_changes`, SQLite seed 2502, 432282e | A retried removal ended with `ConflictError` | SQLite answers before any node is admitted, and the check blamed the removal for the missing majority | That case is an `UnavailableError` | `tests/metadata/test_membership.py` |
| 14 | The second run of the access check | A scoring node that crashed just after a revocation, and restarted alone, accepted the token | It confirmed the update before saving its catalog | It saves a revocation first | `tests/server/test_revocations.py` |

Both had passed before: 13 with etcd, and 14 by winning the race. After the first seven fixes, the
campaigns injected 1,568 faults on one machine and 126 on separate ones before release 0.1.0. Two runs
failed, with findings 9 and 13. The logs of the earlier campaigns were not kept, so their faults are
not counted.

## Findings for release 0.2.0

| # | Found by | What happened | Cause | Fix | Regression test |
| --- | --- | --- | --- | --- | --- |
| 15 | `replace_partitioned_node`, seed 4040, and `kill_all_during_replacement`, seed 4041 | The status showed 5 admitted voters. Killing two stopped publishing for 180 s | For up to 4 s after the swap, the spare's new roles were combined with the state that it had sent as a spare | `NodeState.has_role` | Those faults, and `tests/server/test_peers.py` |
| 16 | A partition on separate machines | One plant's parts were refused after 8 s; the other scored after 4 s | Inferred from the code: without a reachable replica, a part tried random endpoints as gateways, and waited 3.3 s for each silent one | It goes to the endpoint that last answered, and waits 1 s | `tests/client/test_endpoint_choice.py` |
| 17 | The access check; then 1 of 6 aimed tries | Like 14 | The scoring node lacked a commit that only its part type's nodes had been told of, so it ignored the later changes, and confirmed them | A revocation sends the whole catalog | `tests/server/test_revocations.py` |
| 18 | `pause_all`, seed 4010 | An almost idle cluster refused a part as overloaded | Inferred: the pause counted as search time | One search can only triple the estimate | `tests/server/test_scoring_queue.py` |
| 19 | Input of magnitude 1e-39 | A distance of 4.9e-40 was off by 1.1e-6 (P3) | Results are float32, and that one is subnormal | None; the promises now exclude it | |
| 20 | The 24-node check, which 0.1.0 had passed | With all voters down, parts were refused for 60 s although their replicas were up (P5) | A plant's nodes then know only their own site. A client prefers the nodes that it has used 100 to 1, so it kept asking those for the route | After a refusal, it asks any endpoint | `tests/client/test_endpoint_choice.py` |

With 3 of 5 nodes paused, the fix of 16 cut the median wait of a client without a replica from about
5.4 s to 3.5 s. The longest stayed at 6 s.

### The scoring gaps of 25 s

Before 0.1.0, a part type went unscored for up to 25 s on separate machines. That history was not
kept, so I repeated the suspected sequences one at a time, and recorded the refusals too.

| Sequence, on five 2-core machines | Longest gap | Cause |
| --- | --- | --- |
| All lose power, and start 2 s later | 6.8 s | The start takes 2.5 s, and the client's backoff and route refresh up to 2.3 s |
| Three such losses 8 s apart, 4 s each | 15.4 s | The nodes served for under 2 s in between. A client that misses that joins two gaps; missing both gives 23 s |
| All lose power with disks limited to 30 operations a second for 29 s | 31.9 s | No node opened its port until the limit ended |
| All paused for 12 s, or cut off from the clients for 15 s | 12.6 s, 16.6 s | The fault itself |

So either of two overlaps of faults explains 25 s, and in both no node could answer for most of that
time. Wrong guesses: stale pooled connections, and the 16 s for which a client avoids a silent node.
A shorter backoff would save a second or two, and have the whole fleet retry faster against nodes
that are starting; it stays. The only avoidable gap was finding 16.

A node that is stopping can log tracebacks for its unfinished transfers, and a client an occasional
"Fatal error on SSL protocol" from uvloop.

## Promises in the manuals, beyond P1 to P5

| Promise | Checked by |
| --- | --- |
| A resend returns the original receipt, however late or renumbered; other content is a conflict | The workload, in every run |
| Retraction keeps the entry, removes the vectors, and survives resends | The workload, in every run |
| `top_count` is exact; `version=` rescoring is exact on old versions | The workload, in every run |
| `certified_factor` is at most `2 (1 + epsilon)` | Every version |
| A fault causes no error other than `UnavailableError`; a verdict never passes without distances | Every call |
| A station's approvals survive a crash, and recheck covers all of them | The final audit of each run |
| A node with an empty, old or corrupt disk rejoins unaided; blobs are scrubbed and repaired | After each fault, and at the end |
| A rolling restart refuses no query | `restart_in_turn` |
| A plant with scoring nodes inspects while cut off, also after their restart | `cut_off_plant` |
| Nodes can be added, removed and replaced under load | Three membership faults, through the API |
| A part type needs a majority of its storage group | `tests/faults/test_storage_groups.py` |
| No decision depends on wall clocks | `jump_clocks`; `date -s` on separate machines |
| After a restore, a second restore or a recovery, versions rise, a station resends what was lost exactly once, its patches are covered, its threshold is exact and `verify` passes | `tests/faults/test_disasters.py` |
| P1 to P4 hold within all the limits of the input | A script, on two commits: 138 part types of 1 to 1,000 dimensions and capacity 1 to 3,000, with magnitudes from 1e-39 to 1e16, ties, duplicates and retraction of everything. For 2 more, the brute-force check did not finish in time |
| Scores and certificates are exact on banks of 12,000 and 20,000 x 256 | A script, on two commits: magnetic tile, clustered and overlapping features, with a retraction and a crash; 24 versions and 222 requests of 400 to 9,000 patches |
| A 24-node cluster with two groups and a plant serves without heartbeat parents or voters, and publishes with bare majorities | A script, once: 8 steps |
| Each role reaches only its endpoints; a revoked or edited token reaches none | A script: 460 requests to storage and scoring nodes, also after a crash and from empty disks. No file was readable by others, and no log held a secret |
| The expected false-reject rate is at most the target | A script, on magnetic tile features: 0.87 ± 0.08% for 1% with 99 parts (150 calibrations, 4.7% of them above 3%), and 4.8 ± 0.2% for 5% with 199. A second run gave 1.09 ± 0.09% and 5.3 ± 0.25%; without ties, the expected rate equals the target |
| A retracted defect does not return | A script: 8 variants with expiry, old disks, lost acknowledgements and offline syncs |
| The search equals a float64 scan, with updates, bounds, exclusions, `top_count` and threads | A script, on fcdd75e: 56 banks of up to 250,000 rows and 24 to 700 dimensions, of 16 kinds that no benchmark generates. 26 were forced to use separators. Over 200 more passed on earlier commits |
| Every instruction path returns the same bits | That script, on a9d5024: at least 7 banks on all three paths |
| 0.1.0 and 0.2.0 read each other's indexes exactly | 33 of the 56 banks |
| A cluster and its stations can be upgraded under load | Campaigns with `--previous-release` |
| In an overload, a part is exact or gets `OverloadedError`, and memory stays flat | A script, on a9d5024: 157,000 tile rows at 4.5 times the served rate. Memory grew 5% in 20 s. The slowest refusal took 3.2 s, from a load process on busy cores |
| Compaction changes no score; pinned and older versions stay exact; `verify` passes | That script: 13 versions with a new router and new bases |
| With too little memory, banks keep fewer replicas | That script: 6 banks on 3, 2 and 1 nodes with a budget for 4 each |

The access, retraction and 24-node scripts ran again on fcdd75e. The search is exact but far slower on
values near 1e-20, probably from subnormal squares; I stopped three such banks after minutes.

The scripts were not kept. Checked only by their authors: monitoring, the station's disk budget, the speed figures, and P4 and
P5 at full bank size.

## A test that was wrong

`test_recovery_from_an_old_survivor_reissues_no_version_number` lost its quorum once. It waited until
all *live* nodes were admitted, and the node that answered had not yet heard from the returning one.
So it killed one of two voters while the third was still catching up, which rightly stops
publishing. It now waits for all members. An independent review of the logs and of each call site
confirmed the cause, and that the new condition implies the old one.

## The check of cluster identity and screening

Nine authors had built these features in parallel. The campaigns ran on three frozen commits, three
runs at a time on 6 cores, at first beside the scripts below. Each run's faults were given with
`--fault`, so that few runs cover every kind; `faults.log` was not kept.

| Commit | Seeds | Faults | Violations |
| --- | --- | --- | --- |
| 2d67b20 | etcd 6000, 6002, 6005, 6006; SQLite 6001 | 72 | 1: finding 21 |
| 2d67b20, starting on 0.2.0, with finding 23 worked around | etcd 6003 (`--bank-scale 10`); SQLite 6004 | 13 | 0 |
| 103c939 and the fix of 21 | etcd 6020, 6022, 6024, 6025; SQLite 6021, 6023 | 95 | 2: finding 22 |
| 104f057, with all fixes | SQLite 6030; etcd 6031, and 6032 starting on 0.2.0 | 12 | 0 |
| 2d67b20 on five 2-core machines, etcd and TLS | Load seeds 6100 and 6101 | 42 | 0 |

`station-after-renumbering` was not reached, as for 0.2.0. The separate machines had 10 power losses
of all nodes, 7 of one node, 23 partitions, and 2 destroyed machines: one returned with an empty disk and
lost power while catching up, and one went through `cluster replace-node`.

| # | Found by | What happened | Cause | Fix | Regression test |
| --- | --- | --- | --- | --- | --- |
| 21 | `restore_sqlite_file`, seed 6001 | An approved upload was listed as held for good | The recovery copied the old file's held records | The listing ends the review of what the ledger has. The status counts it until the first listing | `tests/faults/test_reviews_after_disasters.py` |
| 22 | `restore_with_surviving_nodes`, seed 6021 | A sync raised `AuthenticationError` with a valid token | A removed scoring node passed on the refusal of its own, revoked credential | That refusal makes the node unreachable | `tests/security/test_scoring_nodes.py` |
| 23 | `--previous-release` | No node of 0.2.0 started | The new cluster directory has `deployment_id` | The testbed omits it | |
| 24 | An upgrade, a rejection, then a restore | Two stations each resent only half of about 80 acknowledged, healthy contributions | A summary also holds rechecked patches of most older batches, and the rejection quarantined them all | A rejection spares the batches of acknowledged contributions | `tests/station/test_reviews.py` |
| 25 | Two restores of one backup, with new secrets | An approved upload was held again | The first restored cluster replaced its signature with one that the backup has no key for | A resend keeps its signature | `tests/faults/test_reviews_after_disasters.py` |
| 26 | A `(C, H, W)` map with `W = C` | It entered the bank | Uploads checked only four axes | Three axes are checked everywhere | `tests/test_vectors.py` |
| 27 | Reading `verify` | A later entry could repeat a recovered entry's sequence | The exemption also left that sequence unrecorded | It is recorded | `tests/banks/test_verify.py` |
| 28 | `--previous-release`, seed 1, 6 faults | 39 violations, although every write was published | The audit's new `Station` cannot sync with 0.2.0 nodes. It stopped, so no version had a snapshot | The run restarts every node first. The same faults then passed | `tests/faults/test_previous_release.py` |

Each of 21, 24 and 25 needed two features and a disaster, and each author's own tests passed.

### Checks that the authors had changed

| Change | Verdict |
| --- | --- |
| The load pins only versions that exist | Identical without a restore or a recovery. After one, no earlier version is scored under load; a script scored five exactly |
| The checker forgets held and rejected states at a recovery | No older check is affected, and it still found 21. It cannot see a recovery that drops the reviews of a current file; a direct test does |
| `verify` lets a recovered entry share a sequence | Weaker, and it had no test: finding 27. It still takes an entry for recovered if its node's clock is behind the previous version's. IDs and digests stay strict |
| `break_camera` first publishes rows | The test was wrong: screening starts at 64 rows. Its assertions are unchanged |
| The load approves healthy uploads that are held | They are then checked like any other, but the campaign cannot see false holds |
| Recalibration is compared as `uncapped_threshold`; an unresponsive etcd keeps its directory; a station's later report does not lower `residual_radius` | They follow the new rules, with the same tolerances |

### Scripts

- A rolling upgrade from a cluster that 0.2.0 created, on SQLite and on etcd, with three running 0.2.0
  stations: no part was refused and no receipt lost. Their held and rejected uploads, their state
  directories, the old backup directory and a restore of the old backup worked. `refbank review` fails
  with "no endpoint matches" if it reaches a node of 0.2.0.
- Of the reproductions of the reported faults, two exited with 1. One waits 8 s for a publication, and
  the merge took 9 s on the busy cores; the reopened cluster listed the contribution in its first
  version, and that case passed on idle cores. The other retracts after a station's last sync, and then loses the cluster. Nothing records that
  retraction, so the station resends the defect, unscreened. The runbook says to repeat it.
- etcd 3.4.23 to 3.5.30 and one node back: its directory stayed. Both etcd ports refused the
  authority's other certificates, also with a node's name.
- On the separate machines, with 200,000 x 256 rows: after the approval of three uploads of 16,384
  rows at gain 1,000, a healthy one was published in 32 s, and they were retracted in 19 s. Normal
  parts were no slower. Beside a camera at gain 1,000, no part was refused and p99 went from 50 to
  79 ms. That is one run of 300 parts, with both callers in one process and `verify` running.
- On magnetic tile features, eight kinds of faulty camera were held, and junk in uploads of 8 rows
  after 32 rows. Healthy syncs of 3 images were held 4 times among the first 5 of a new part type,
  and never in the next 51; those of 12 images never in 16. With 5 images accepted
  and no approval, all 5 later healthy syncs were held.

Left as it is:

- A retraction still quarantines every batch that supplied a row, so it has the effect of finding 24.
  Any of those rows may be the defect.
- `submit_contribution` defaults to `residual_radius=0`, so a coreset that is imported in Python
  has a `raw_patch_factor`.
- One `(H, W, C)` part as `normal_parts` is read as H parts, if H is enough for the rate. The threshold
  is then too low, and `min_patch_count` too.

Not repeated: the ARM emulation, cgroup limits, a second network interface, and screening at 2M rows.

## After the last fixes

On 6c4c651, seeds 7100 to 7102 drew 30 faults on five etcd nodes, with station replicas and held
uploads in the load: 467 versions and 23,683 scores, without a violation.

`retract_during_sync` failed once after stations got replicas. Its hook was in the client's score
call, which such a station does not make, so nothing was retracted. It now hooks a call that both
scoring paths make, asserts that the hook ran, and runs each moment on both paths. A second reader
found it at least as strict.
