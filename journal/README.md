# Journal

One entry for each design decision: the problem, each option with its numbers, and the wrong guesses.
Entries describe their time; [the manual](../README.md#documentation) describes the present.
[bugs/](bugs/) has the cause and the test of each fixed bug.

## Search

- [No GPU back end](gpu-backend.md)
- [Search: wrong kernels on ARM](search-arm.md)
- [Search: the limit of the AVX2 path](search-avx2.md)
- [Search: stopping and pausing](search-cancellation.md)
- [Search: how rows are divided into cells](search-cells.md)
- [Search: a cell for each overlapping component](search-components.md)
- [Search: far rows and far patches](search-far-data.md)
- [Search: home cells, shards and threads](search-homes.md)
- [Search: why a part costs more in a node](search-in-a-node.md)
- [Search: AVX-VNNI and ARM dot products](search-instruction-sets.md)
- [Search: codes and kernels](search-kernels.md)
- [Search: leaf planes and integer stages for real features](search-leaf-planes.md)
- [Search: a review of the leaf planes' margins](search-margins-review.md)
- [Search: added rows, and mixtures unlike the profiles](search-mixtures.md)
- [Search: what limits the scan of real features](search-real-limits.md)
- [Search: codes in memory, rows in a source](search-row-source.md)
- [Search: the scan loop, and the limits that remain](search-scan-loop.md)
- [Search: scanning leaves in stages](search-stages.md)
- [Search: one search on several threads](search-threads.md)
- [Search: the threshold mode](search-threshold.md)
- [Search: no faster scan for real tiles](search-tiles.md)

## Scoring on nodes

- [A hung node behind a load balancer](load-balancers.md)
- [A part is admitted before its body is sent](part-admission.md)
- [Sharing scoring time between credentials](fair-scheduling.md)
- [How a query reaches every shard](fan-out.md)
- [The fleet's bottleneck as it moved](fleet-bottlenecks.md)
- [Where the time goes at full size](time-at-full-size.md), and [after admission and relaying](time-at-full-size-0.7.md)
- [Keeping control traffic flat](fleet-control-traffic.md)
- [Thousands of part types](many-part-types.md)
- [Downloads beside live parts](fleet-downloads.md)
- [Placement under load](fleet-placement.md)
- [A suddenly busy bank, and placement by load](busy-banks.md)
- [The full fleet on 64 scoring cores](fleet-smaller-replicas.md)
- [Replacing a storage node without an administrator](fleet-spares.md)
- [What a real part costs in a node](node-cost.md)
- [Where a real part's time goes in a node](time-in-a-node.md)
- [Why a shared search costs more than separate ones](shared-search.md)
- [One dispatcher, and readers without the GIL](node-dispatcher.md)
- [Free-threaded CPython, or several scoring processes](node-interpreter-lock.md)
- [One table of node health](node-health.md)
- [A node's TLS sessions](node-tls.md)
- [A node's workers receive, search and reply](node-workers.md)
- [Which replica gets a part](replica-choice.md)
- [Memory of request and response bodies](request-memory.md)
- [How a part reaches a node](score-transport.md)
- [A node's scoring queue](scoring-queue.md)

## Merging and storage

- [A storm of uploads](upload-storms.md)
- [Uploads share their work](group-commit.md)
- [Freshness of a busy part type](busy-part-types.md)
- [Uploads in acknowledged pieces](resumable-uploads.md)
- [Late work starts again elsewhere](late-work.md)
- [An aged history: indexes and packs](aged-history.md)
- [When a shard gets a new base](banks-compaction.md)
- [The history index](banks-history-index.md)
- [How rows are divided into shards](banks-router.md)
- [Acknowledging and committing](commit-protocol.md)
- [Disk space for compaction, and cgroup limits](compaction-space.md)
- [One account of a node's disk](disk-account.md)
- [Every read with a limit, and every message that grows](growing-messages.md)
- [Exact farthest-first selection through the search index](coreset-greedy.md)
- [One merge on many cores and nodes](divided-merges.md)
- [Where the time goes from an upload to a version](time-in-a-merge.md)
- [A large version's steps overlap, and run once](overlapping-steps.md)
- [The root of the merge: swap, and evict the row that covers less](coreset-root.md)
- [The coverage state on disk](coreset-state.md)
- [Bounding a merge on any data](merge-cost.md)
- [A flood of uploads to one part type](merge-fairness.md)
- [A residual radius that never understates](residual-radius.md)
- [What a year of uploads takes](upload-share.md)

## Removals and review

- [Channels](channels.md)
- [`stable` waits after a disaster](suspended-promotions.md)
- [After a disaster, lines wait for the holders of copies](copy-waits.md)
- [Evaluation, and the gate's computation](promotion-gate.md)
- [Stored protections](stored-protections.md)
- [One kind of confirmed record](confirmed-records.md)
- [The removal guard](removal-guard.md)
- [Images at the station](images.md)
- [Images and models come from an allow list](image-allow-list.md)
- [A calibration stores measures of its images](image-limits.md)
- [A removal whose list of rows does not arrive](missing-lists-in-outages.md)
- [The guard follows positions and digests](removal-positions.md)
- [One grow-only set of removals](removal-set.md)
- [Earlier near copies of removed rows](earlier-copies.md)
- [Bounded retractions](bounded-retractions.md)
- [A held station's later uploads](held-stations.md)
- [Holding uploads for review](held-uploads.md)
- [The rule that holds an upload](screening-rule.md)
- [Withdrawing one part](withdrawals.md)

## Distribution and replicas

- [Shipping or rebuilding a compaction's bases](distribution-compaction.md)
- [Transfers that resume and stay behind live traffic](distribution-transfers.md)
- [Replicas pass chunks on](chunk-swarm.md)
- [How stations learn heads and where they fetch](distribution-tree.md)
- [Codes in memory, rows on disk](replica-rows-on-disk.md)
- [Replicas of a busy part type](replicas-of-busy-part-types.md)
- [A replica that cannot load a version](stuck-replicas.md)
- [One pacer for all bulk transfers](link-pacing.md)
- [Uploads pause for a station's live parts](upload-pacing.md)

## Stations

- [Copies of one image do not calibrate](repeated-calibration-images.md)
- [A restart beside a node that knows a head but cannot serve it](restarts-in-outages.md)
- [A station inside other people's programs](host-programs.md)
- [Which version and threshold a verdict uses](station-calibration.md)
- [What a station withholds](station-filter.md)
- [A station's first sync of wide features](station-first-sync.md)
- [A sync whose cost does not grow with its backlog](station-backlog.md)
- [A station's time around the search](station-latency.md)
- [Where a verdict's time goes in a station](time-in-a-station.md)
- [Known defects](station-known-defects.md)
- [What a restarted station may judge](station-opening.md)
- [Outlying calibration parts](station-outliers.md)
- [Other rules for the threshold did not help](threshold-rules.md)
- [A calibration measures its sensitivity](calibration-sensitivity.md)
- [Scoring on a replica at the station](station-replicas.md)
- [Reports from stations, and shared IDs](station-reports.md)
- [The fleet's verdicts](fleet-verdicts.md)
- [Numbered verdicts](numbered-verdicts.md)
- [Evicted patches whose cover is removed](evicted-covers.md)
- [Setting up a station without copying files](station-enrollment.md)
- [A retracted defect never returns](station-retractions.md)
- [The station service and the audit trail](station-service.md)
- [The station's durable state, and a summary of 5.76M patches in bounded memory](station-state.md)
- [A threshold never loosens by itself](station-threshold-cap.md)
- [Which threshold is outlying](station-thresholds.md)
- [The whole-part check, shifts and unconfirmed batches](station-whole-parts.md)
- [Stations on Windows](station-windows.md)

## Metadata, identity and recovery

- [Decisions leave the cluster before success is reported](backup-follower.md)
- [A follower copies uploads before their version](backed-up-uploads.md)
- [Backups to S3](backup-to-s3.md)
- [Random part type IDs and epochs](explicit-identity.md)
- [Cluster identity](cluster-identity.md)
- [When an etcd directory is discarded](etcd-failures.md)
- [Who may reach etcd, and from where](etcd-ports.md)
- [Groups without redundancy, and names that differ by case](layout-rules.md)
- [Least privilege for scoring-only nodes](least-privilege.md)
- [Recovery from the loss of a majority of disks](metadata-disaster-recovery.md)
- [Nodes that answer heartbeats but cannot work](metadata-failing-disks.md)
- [An old or lost metadata store](metadata-lost-store.md)
- [Returning nodes](metadata-returning-nodes.md)
- [The two metadata stores](metadata-stores.md)
- [Deleting a part type, and reusing its name](part-type-lifecycle.md)
- [Moving a part type between storage groups](part-type-moves.md)
- [One union for every restore and recovery](one-union.md)
- [Retractions and revocations that a backup lacks](restore-safety.md)
- [A cluster that has gone back in time](rollbacks.md)

## Measurements and fault tests

- [The independent check of release 0.6.0](faults-release-0.6.md)
- [Disasters with decisions in the fault campaign](faults-disasters.md)
- [The independent check of channels, records and shared work](faults-channels-and-scale.md)
- [The independent check of moves, suspensions and verdict lists](faults-moves-and-suspensions.md)
- [The independent check of removals, the follower and explicit identity](faults-removals-and-identity.md)
- [Test speed](test-speed.md)
- [The baseline](baseline.md)
- [The history checker and the fault harness](faults-checker.md)
- [What the independent promise check found](faults-findings.md)
- [The promise check of release 0.4.0 on separate machines](faults-machines-0.4.md)
- [The independent promise check of release 0.4.0](faults-release-0.4.md)
- [The independent check of station replicas](faults-station-replicas.md)
- [The runs of release 0.6.0](runs-release-0.6.md)
- [Runs up to release 0.6.0](runs-before-0.6.md)
- [Runs on separate machines](runs-fleet.md)
- [Runs of merging and storage](runs-merging.md)
- [Runs of scoring on one machine](runs-scoring.md)
- [Runs of stations, screening and faults](runs-stations.md)
- [The safety rules of P1 to P3, each disabled once](safety-rules.md)

## Leads

- [The known gaps in access control, clause by clause](leads-access.md)
- [Leads on calibration and known defects](leads-calibration.md)
- [Leads on the life of a contribution](leads-contributions.md)
- [Leads on membership](leads-membership.md)
- [Leads on merging](leads-merging.md)
- [Leads about the operator's tools](leads-operator.md)
- [Testers' leads on replicas, verdicts and the service](leads-replicas.md)
- [Leads on scoring and the status that led to no change](leads-service.md)
- [Leads on storage and merging](leads-storage.md)
- [Leads that nobody has run](leads-unrun.md)
- [Leads from the tests of the fixes in 0.7.0](leads-0.7.md)

## Operation and documents

- [Alert rules and certificate renewal](alerts-and-certificates.md)
- [Local clusters, the demo and the interfaces](local-clusters-and-interfaces.md)
- [The manual](manual.md)
- [Inputs that were misread](misread-inputs.md)
- [Release review](release-review.md)
- [Checking the upgrade from 0.5.0](upgrade-to-0.6.md)
- [What releases 0.2.0 to 0.5.0 changed, in full](earlier-releases.md)
- [The status page](status-page.md)
- [The console](console.md)
- [The console's lists of all part types](console-lists.md)
