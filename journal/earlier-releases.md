# What releases 0.2.0 to 0.5.0 changed, in full

[The changelog](../CHANGELOG.md) keeps their upgrade steps and formats. These are their complete lists of changes, with
what the fixes cost.

## 0.5.0

### Fixed

`journal/bugs/*.md` has the cause and the test of each.

**Approvals and removals**

- A withdrawal removes only the named rows, also after an eviction or on a replaced PC. A refused one
  changes nothing, and blocks no other.
- Parts that are approved again after a removal are sent. A replaced PC, an old disk, a retracted
  import, the disk budget, a caught Ctrl-C and a slow uplink lose no approvals.
- Removed rows do not return through a delayed upload, a lost reply, an old disk or a station of 0.3.0.
  Another station's near copy of a removed outlier is held for review.
- The next version applies a bulk retraction, unless that delays another entry by minutes. Withdrawals
  and single retractions overtake a slower one.
- Copies of a removed defect are quarantined also after an outage, and before the removal's version.
- Screening no longer counts withdrawn rows as normal, and holds fewer heavy-tailed uploads.
- An upload that was held before a restore is held again. All-zero rows pass once they are approved.
- A repeated `POST /v1/approve` returns the same batch.
- A batch ID of a replaced PC or an earlier disk withdraws no other part. A delayed withdrawal lets no
  copy of its part be published, and delays no smaller one.
- After a restore, any station or scoring-only node that saw a retraction or withdrawal repeats it.
  `restore --old-data-directory` takes removals and deletions from a surviving disk. A station that has
  met its part type's deletion resends nothing to a successor.
- A lost withdrawal or retraction reaches a resend under another ID, and a resend keeps its
  `acknowledged_at`. An administrator's withdrawal finds all of a batch, whatever the clocks say. A
  rejection holds after a recovery although its station got no answer.

**Verdicts**

- A young bank is refused for a calibration, and a batch of parts never passes. Calibration parts that
  are set aside widen no limit, and an import restores the threshold cap. Truncated and low-contrast
  frames are set aside too.
- With spread shards, the first part after a pause is scored on the current version. A station that
  lacks a retraction passes no part that the cluster rejects, also with `scoring="local"`.
- A connected station follows the head after any calibration, secret rotation or stalled disk. It passes
  nothing after 15 minutes of stalled polling or invalid heads, and no part is routed to a node that is
  stuck below a retraction.
- `trust_stored_version` applies only if no node answers. A verdict's age survives a late clock, and a
  voter signs it.
- `close()` skips no check and loses no calibration. A stalled disk delays no verdict beyond its timeout,
  and a verdict's record survives a crash of the program.
- The known-defect guard names only covering contributions, ends overrides as documented, and notices a
  lost file.
- Damaged calibration and replica files are repaired, and a read-only disk can be exported and explained.
- `close()` works in a signal handler during any call, also a `Client`'s, and no handler's write is
  confirmed and then lost.
- Calibration arrays of several parts do not raise the largest patch count. A replica that cannot load a
  retraction passes nothing during an overload.
- Blank calibration frames are refused. A stalled disk hides no revocation or retirement, and a recovery
  between two polls hides no retraction. A station whose disk refuses its verdicts is not ready, and
  `/v1/ready` keeps its timeout on a stalled disk.

**The cluster**

- A node learns the current members, or its own removal, from any member. An old snapshot no longer
  stops the others, and old disks reuse no version number while a witness is connected.
- Files that fail with EIO are reported and repaired. An acknowledgement counts only intact copies, and
  an index's offsets are checked when it is loaded.
- Publishing no longer stops for a dropped connection, large withdrawals on etcd 3.4.16, a paused or
  frozen SQLite node, mergers that crash, fail or fetch slowly, a voter that resumes with another
  history, or a resize that is slow or does not fit.
- Admission counts other part types' merges and pending removals, and a large retraction is split.
  Long removals and resizes yield their worker to other part types.
  Values near 1e-20 no longer stall searches and merges.
- Removing one of two storage nodes first verifies the other's blobs. A bank whose shards are lost on
  every node is published again, and new replicas load a bank after a large shrink.
- A delayed request undoes no later change of a part type or member, and uploads check a retirement
  with a quorum. `verify` needs no clock to find a repeated sequence.
- Spread shards get all their replicas. `residual_radius` is a bound after an empty bank or a duplicate.
- A node searches each new index for all its rows before it publishes it, and refuses corrupt SQLite
  records. A merger that cannot replicate its draft in time leaves the version to another node.
- A slow withdrawal of over 4,096 rows is split, and uploads continue meanwhile.
- An approval no longer deletes a held upload after a failed transfer. Uploads with near-zero rows that
  cannot be published in time are refused.
- One full or failed disk makes no version, manifest or router unavailable, and counts as down in a
  change of the members.
- A read error on every copy ends no upload's review. Admission samples the near ties of several stations.
- After a rollback, a lost version's `seconds_since_confirmation` keeps rising. A node with a full disk forwards
  the manifests' requests. A held upload with over 64 withdrawn batches can be approved.

**Operations and access**

- A backup holds every part type and unpublished removals, and `--verify` checks deleted part types.
  `--prune-deleted` works on a full disk, and a concurrent deletion fails no backup.
- A restore keeps revocations and checks shards, and no upload can block it. It refuses a corrupt backup
  before any change. Later version numbers exceed all known ones, and lost vector IDs are not reused.
- `cluster recover` checks every storage group, keeps revocations, warns of old disks, and holds in any
  start order. Orphans of a reused name, and any number of orphaned withdrawals, can be restored.
- Membership commands, `cluster init` and `rotate-secret` validate first, and can be repeated.
- `cluster recover` reads promoted spares, and refuses a removed node. A running node with the only copy
  of an orphan cannot be removed.
- Deleting a part type keeps its orphans until they are restored or discarded.
- A spare does not replace a node that holds orphans. A mistyped credential ID is refused, and one
  node's claim of a revocation deletes no replica.
- A removed node serves nothing, and etcd refuses its key. Secrets, certificates and `client.toml` may
  have a BOM. Heat maps are owner-only.
- A backup survives a damaged `backup-index`, and cannot change a directory that is being restored. After
  a restore, a limited token reaches no other part type of its name.
- A returning node repeats the retractions and withdrawals that a recovery lost, and a second recovery
  keeps them. A lost part type's orphans survive its creation in another group, and its successor's
  deletion. The status names a node whose orphans cannot be listed.
- A recovery keeps the rejections, held uploads, withdrawals and credentials of every running voting
  node. One that returns later adds its own, even beside corrupt values. `orphans restore` refuses a
  rejected upload, and a second recovery restores no undecided or rejected orphan.
- A spare whose promotion a recovery lost joins its group again, and reports its orphans. A backup holds
  the withdrawals from held and lost uploads.
- Any administrator can revoke a new cluster's first one.
- `restore --old-data-directory` keeps that disk's revocations, and its deletions when it is repeated. If a newer
  part type with removals has reused a name, it needs `--skip`. A withdrawal that awaits its resend survives
  a second disaster, and is listed as an orphan meanwhile.
- A backup from a fast clock gives no two restores the same version numbers. A recovery reads the other
  bundles' disks also with a custom `sqlite_file`, or beside a copy of a bundle.

**Scoring, status and commands**

- An idle node accepts HTTP scores after a burst. One station's slow parts, or retried syncs, block no
  other caller.
- A client scores through a gateway if it reaches no replica or a proxy removes `Upgrade`. It lets slow
  handshakes finish, and ignores an endpoint of another cluster.
- The status keeps `station_lags_retraction` through restarts, and shows stopped or idle stations,
  retired part types and a limited reader's problems.
- Restarts are not reported as `shared_station_id`, nor read errors as a corrupt station database.
- `refbank simulate` works on a restored cluster.
- A failed export keeps the previous file. The CSV conversion skips a header of pandas, and a bfloat16
  file is told its conversion.
- A slow downlink blocks no sync or export. A forked child no longer crashes at its exit.
- A `Client` that a station of another cluster has used no longer waits for that cluster's version.
- `export`, `score --output` and `export-calibration` write correctly to links and pipes. Options and
  row indices accept NumPy values.
- A forked child no longer hangs in SQLite. A slow download outlasts a broken connection.
- A node with a full disk can be scraped, and a retired part type raises alerts. A score names a lost part
  type, and a repeated `contribute` warns of withdrawn rows.
- Replicas follow the head when a firewall hides the nodes behind a proxy, and a stalled response fails over.
- A signal handler's exception neither hangs `Station.close` nor ends the audit trail. The service deletes partial
  exports, and counts the wait for a thread toward `timeout_seconds`.
- The longest `extractor_id` and tokens fit the HTTP limits. A node whose `data/etcd` is a link rejoins. If
  `withdraw_rows` refuses a later selection, it names those that it has withdrawn.

### What the fixes cost

- After most voters have restarted, the first version is published 25 s later. A one-node etcd cluster
  accepts writes 4 s later.
- With SQLite, each storage node runs one more process. With etcd, a conditional write takes one more
  read.
- Each sync and upload takes one more quorum read, and each node hashes an upload once more.
- After a removal, screening compares uploads with the removed rows: 0.9 s of CPU for 16,416 rows after
  a retraction of 40,000. It held 3 of 300 healthy uploads, all on banks of at most 4 images.
- A retraction that must yield to other entries starts again. A restore searches every shard.
- After a removal, a sync may wait for its version. With spread shards, the first part after a pause
  takes one more round trip. Rows near 1e-20 take twice the memory.
- On the skewed synthetic lines that were tried, the whole-part check refuses up to 0.8 points more
  good parts; on the public workloads, none.
- A station stores its calibration parts twice. A verdict briefly waits for its record's write.
- Screening misses 6 more of 48 uploads of inverted raw-pixel images.
- A node takes up to a fifth more CPU for each part, and about a tenth more for a first version; see
  [the comparison](runs-before-0.6.md#against-the-previous-release).
- Checking a new index adds 14 to 79% to its build. After a restore, a station that holds signed
  removals passes nothing until a quorum has checked them. One corrupt SQLite record needs a recovery.
- In a cluster that was ever recovered, a voting node with an old disk waits for room to copy its etcd
  directory before it catches up.
- After a recovery, an upload that was in flight awaits review, and so do its station's later ones. A voter
  that missed the recovery deletes no garbage until it has read its old store.
- An administrator's withdrawal reads all of the station's contributions: 72 µs each, with cached files.
- A fork waits up to 10 s for a station's database calls. After that, the child cannot open a `Station`.
- A restore takes the later of the nodes' clock and its command's. That tolerates a slow clock, but a fast one on
  the command's machine now matters too.
- A stalled response may be downloaded twice. An overloaded service may refuse a part on time instead of
  judging it late.
- After a recovery, or an absence of 100,000 versions, a station that knows a removal passes nothing until a
  quorum has checked its stored head.
- A station's median verdict takes about 0.1 ms longer.
- Once an administrator has retracted a station's contribution from before a restore, that station may retract
  its later ones. It could already withdraw their rows.

## 0.4.0

### Added

- `refbank station serve` runs a station behind a [local HTTP API](../docs/station-service.md).
- Stations store their verdicts: `inspect_part(part_id=)`, `list_verdicts`, `audit_budget_bytes` and
  `refbank station explain`.
- One approved part can be withdrawn: `Station.withdraw_batch`, `Client.withdraw_approval` and
  `withdraw_rows`, and `refbank contributions withdraw`. A row traces to its batch, `part_id` and
  patch index.
- `contribute` and `score` read `.npz` and safetensors files, and name the conversion for other
  formats. Calls accept bfloat16 and torch tensors with gradients. `contribute` shows the merge's
  progress.
- `refbank cluster renew-certificates --days`, for Safari.
- `refbank station export-calibration` and `import-calibration`, for a replacement PC.
- Replicas on stations and nodes keep codes in memory, and rows on disk if they do not fit:
  `replica_memory_bytes`. A station uses a version without waiting for its compaction.
- Refills, backups and restores copy old blobs in packs, and an upload's work no longer grows with
  the history. `list_contributions(since=, limit=)`, `refbank contributions list --since`, and the
  metric `refbank_deferred_retractions`.
- `ExactIndex` can leave its rows to a `refbank.search.RowSource`. The search is faster on
  overlapping clusters, after updates, and with AVX2.
- A node scores without its event loop, merges short searches and joins long ones. After a refusal
  by a [shedding](../docs/architecture.md#sharing-a-node) node, a client refuses live parts for up to 2 s.
- Known defects stop a station from passing parts on a version that would pass one of them:
  `add_known_defect`, `override_known_defect` and `remove_known_defect`, with three problems and two
  alerts.
- `refbank part-type resize`, `retire`, `reactivate` and `delete`, once every node is upgraded.
  Start no older node afterwards. A reused name gets a new `part_type_id`.
  `refbank backup --prune-deleted`, `refbank restore --undelete`.
- `Station(max_seconds_since_confirmation=)` and `Client.survey_heads`.
- Stations report their threshold, reject rate and uninspected share, in the status and as metrics.
- The problems `station_shift`, `station_unconfirmed_batches`, `station_threshold_outlying`,
  `station_replica_stuck`, `node_replica_stuck`, `node_not_reporting`, `worker_out_of_memory`,
  `packing_lacks_space` and `publication_late`, and the alerts `RefbankStationThresholdOutlying` and
  `RefbankStationNotInspecting`.
- A review names the approval batches and the station's recent contributions, and
  `refbank review reject` offers to retract those.
- The status page leads with the problems, and has a searchable list of stations and the recent
  contributions by novelty. `refbank cluster up` prints its address.
- `refbank simulate --token-file` gives each station its own credential.
- A [tutorial](../docs/tutorial.md), and `make test-quick`, `test-tutorial` and `test-conda`.

### Fixed

- A station on an old disk could go back a version if no quorum answered.
- A station could keep passing parts after its cluster was rebuilt.
- After all nodes were restored from snapshots, version numbers were reused unnoticed. A station now
  proves the rollback, and publishing stops with `cluster_rolled_back` until a recovery.
- A restore could bring back a defect whose retraction its station had seen between syncs.
- A proxy's permanent refusal was retried until the timeout. Errors now name a wrong endpoint,
  encoding or client class, and a missing quorum, and quote the caller's own shape. HTTP/1.0
  requests get no `100 Continue`.
- Each caller of a gateway waited anew for a paused node, and large live parts were retried without
  a budget in an overload.
- A station's own upload delayed its live parts, and stations that restarted together opened too
  many connections.
- One scoring node's full disk could fill the others' in turn. A node now takes only the banks that
  fit, and keeps its banks for 6 s after it becomes unreachable.
- A node that was paused began to download every bank, and a joining or restarted node could move
  many. Downloads of shards delayed live parts and heartbeats; they now run in worker processes.
- A disk that filled during an update could leave a restarted station without a version.
- A part that all of its plant's nodes refused was not sent to another site.
- The status could show a working etcd link as broken, and omit `metadata_outdated` on a lone node.
- A lone busy station credential was reported with a p99 of 0, and got too few replicas.
- A signed resend approved its station and reset its screening.
- `seconds_since_confirmation` did not count a suspend.
- The status page showed a quorum and green nodes while uploads failed.
- Parts per second, in the status and in `refbank_parts_per_second`, counted 800 patches as one
  part, and background calls too. It now counts live parts.
- Nodes on conda-forge's Python served no replica. An absent or denied system feature now costs only
  speed.
- Stations failed after the main thread had returned, in or beside forked workers and in a
  PyInstaller bundle, and could leave the program's BLAS on one thread. A client replaced the signal
  wakeup descriptor on Windows.
- A cgroup v1 memory limit on a hidden ancestor was ignored, as were cached kernels on a read-only
  file system.

## 0.3.0

### Changes

- Stations, clients and the commands that call a cluster run on [Windows](../docs/station-hardware.md).
  The search has paths for AVX-VNNI (Intel Core) and ARM dot products (Jetson Orin).
- A sync selects on `thread_count` low-priority threads. With more than 256 dimensions it uses up to
  1 GiB of available memory to keep the order exact; a first sync at 1,536 is over 5 times as fast.
- Threshold mode computes only the distances above a threshold: `score_patches(threshold=)`,
  `inspect_part(above_threshold_only=True)`, HTTP and `refbank score --above-threshold-only`.
- The threads of a search divide the rows instead of the patches, which lowers its CPU time and latency.
- `refbank.search` has a `SearchBackend` interface, and `prepare_indexes`.
- `top_count` also saves work when a bank's shards are on several nodes.
- Credentials can be limited to part types, and holding a replica is a separate right: `part_types` and
  `may_replicate`, or `--part-type` and `--may-replicate`. Nodes of 0.2.0 refuse such tokens.
- Scoring-only nodes get a credential for reads and heartbeats instead of the cluster secret. Storage
  nodes sign tokens, catalogs, heads, restores and receipts with Ed25519. An administrator's
  `client.toml` lists no scoring-only node.
- New stored data: `authority/keys.json`, a bundle's `cluster.secret` or `node.secret` as JSON
  (format 1; that of 0.2.0 is still read), `seal` in `data/catalog`, and `part_types`,
  `may_replicate` and the role `scorer` in credential records and backups. New tokens start with
  `rb2` and have about 440 characters.
- Stations score on their own replica, also with every node down: `Station(scoring=, thread_count=)`,
  `wait_until_ready`, `verdict.scoring` and `verdict.seconds_since_confirmation`. New stored data:
  `replica/` in the state directory, which is a cache.
- A plant's node [relays versions](../docs/internals/distribution.md) to its stations. Transfers to a
  plant resume, yield to live traffic, and send no row again after a compaction. New stored data:
  the array `sample_ids` in shard bases, which 0.2.0 ignores, and `<digest>.download` and
  `requested-by-subscriber` in a scoring-only node's cache.
- The status lists each station's scoring path and loaded version. New: the problem
  `station_lags_retraction`, the alert `RefbankStationLagsRetraction`, and four
  [metrics](../docs/monitoring.md#metrics).
- A verdict no longer waits for its timeout while no node is reachable; `score_patches` has `fail_fast`.
- The frame protocol has a version, in the header `Refbank-Frame-Version`.
- Nodes share scoring time between credentials, put live parts before syncs, calibration and bulk calls,
  refuse the credential that causes an overload, and stop a search whose caller has left or timed out.
- Request and response bodies take memory as their bytes arrive, within a share for each credential,
  and must keep a minimum rate. Concurrent chunked scores are no longer refused.
- A revocation closes the credential's connections. Connections without a valid token are closed.
- Uploads are admitted by their worst-case or sampled merge time, with a limit for each station. One
  upload that would take over 600 s to merge is refused as invalid. A head in the metadata store has
  `merge_slowdown` instead of `merge_rows_per_second`; both releases read both.
- A retraction cancels a running merge of that contribution. One that is retracted before its merge has
  no `novelty`.
- Compaction reserves its disk space on every node that stores it, and waits if uploads would lack
  space.
- Nodes size their threads, merge workers and shard memory by their cgroup limits.
- Every cluster has an identity. Disks, stores, peers and backups of another cluster are refused by
  name and left unchanged. Existing data adopts the identity at its node's first start.
- After a restore, surviving scoring nodes discard the old bank and its revocation list by themselves.
- New stored data: the label `data/cluster` and `data/etcd/cluster` (format 1), the metadata keys
  `catalog/cluster-id` and `catalog/identity`, and the field `cluster` of a backup's index. New
  cluster directories have `deployment_id` in `cluster.toml` and `node.toml`, which 0.2.0 refuses.
- `refbank review` lists, approves and rejects held uploads, also by station pattern or time range.
  `refbank contributions retract` selects in the same way. `refbank contribute` has `--skip-review`.
- Alerts for an overdue review, a jump in the coverage radius, and one station's share of a bank.
- New stored data: the segment kind `held-upload`, metadata keys under `reviews/` and
  `catalog/receipt-keys/`, `signature` in receipts, and `receipt_keys` in `backup-index`.
- `refbank status`, the status page and the metric `refbank_problem` list the cluster's problems, such
  as a group without a majority, lost redundancy, a disk that cannot write and a broken etcd link.
- Voting nodes reach each other's etcd from any source address, with the existing certificates.
- etcd accepts only storage nodes, not every certificate of the authority.
- etcd's directory is discarded only on evidence of corruption, restarts back off, and a node checks
  etcd's version. It records the cluster's version in the new file `data/etcd/cluster-version`.
- A retracted defect no longer returns through a sync that overlaps the retraction, an unsent
  summary, a replacement disk or a second restore.
- After a restore, a station also resends lost contributions whose retention period has ended.
- `residual_radius` counts every filter threshold and every report, so it no longer understates.
- Stations report to the cluster, whose status lists a capped threshold and a shared station ID.
- A station refuses a rebuilt cluster and another `extractor_id` by name; see `adopt_cluster_id`.
- `refbank score` refuses a `--grid` that contradicts the array's shape.
- Nodes refuse an old, replaced or lost SQLite file even if some are stopped or empty, so no version
  number is committed twice.
- `cluster recover` recovers acknowledged but unpublished contributions and retractions without the old
  metadata, and reports what may be missing. It reads an etcd whose database is ahead of its log.
- A node keeps acknowledged data that the cluster has lost; `refbank orphans` restores or discards it.
- New stored data: `part-types/<name>/entries/` (format 1), `metadata-revisions/` beside the SQLite
  file, and the table `total` in that file.
- `refbank restore` refuses a cluster's own backup at once.
- Scrubbing no longer reports a blob as corrupt that garbage collection has just deleted.
- Fixed wrong distances and crashes on ARM CPUs with SVE, such as Graviton 3 and 4. Run
  `refbank verify` on banks that such nodes merged. Each process now checks its kernels, and a node
  exits if they are wrong.
- Rows and patches at a wrong gain no longer slow the search. A stored index keeps format 4, and gains
  the arrays `norm_range` and `first_*`. A shard that 0.2.0 indexed gains at its next compaction.
- `search_indexes` takes a `Cancellation`, which stops or pauses a running search.

## 0.2.0

### Changes

- `deploy/alerts.yml` also alerts on failing scrapes, failing disks and unpublished retractions.
  `RefbankClusterUnreachable` replaces `RefbankNoQuorum` when no voting node answers a scrape.
- Shards are compacted and routers retrained in the background, and large merges are faster.
- `excluded_vector_ids` takes two rows for each patch. Stations use that to send the patches that two
  evictions would uncover.
- A node queues a brief burst instead of refusing it, and clients stop probing a failed node.
- A spare node replaces a lost storage node without an administrator.
- The search is 2 to 3 times faster on overlapping clusters, in shards that this release indexes.
- `Client.prepare_scoring` connects to the replicas before the first part; `Station` calls it.
- A part type gets more replicas for its request rate too, not only for its search time.
- A node that restarts within 30 s keeps its shards, so a rolling restart copies no bank.
- `refbank verify` also checks the stored search indexes.
- A revocation is durable on every reachable node when the call returns.
- `refbank cluster renew-certificates` extends the nodes' certificates; a metric and an alert show
  their expiry.
- After a restore or a recovery, a station repeats the lost retractions of its own contributions.
