# Prometheus alert rules for a scrape job named "refbank". See docs/monitoring.md.
# Every voting node exports the cluster's state, so the rules aggregate over instances.
groups:
  - name: refbank
    rules:
      - alert: RefbankPublicationLate
        expr: max by (part_type) (refbank_oldest_pending_seconds) > 600
        labels: {severity: warning}
        annotations:
          summary: "A contribution or retraction of {{ $labels.part_type }} is unpublished after 10 minutes"
          description: >-
            Look for failed merges in the storage nodes' logs, and check their memory and disks.

      - alert: RefbankPublicationDeadlineMissed
        expr: max by (part_type) (refbank_oldest_pending_seconds) > 900
        labels: {severity: critical}
        annotations:
          summary: "A contribution or retraction of {{ $labels.part_type }} has missed the 15-minute deadline"
          description: >-
            Look for failed merges in the storage nodes' logs, and check their memory and disks.

      - alert: RefbankNoQuorum
        expr: max(refbank_quorum) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No majority of voting nodes answers; uploads and publishing wait"
          description: "Start the missing nodes. Scoring continues meanwhile."

      - alert: RefbankClusterUnreachable
        expr: absent(refbank_quorum)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No voting node answers a scrape: all are down, or refuse the token"
          description: >-
            Read the targets' errors in Prometheus, and start the nodes or replace the token.

      - alert: RefbankStationSilent
        expr: >-
          time() - max by (part_type, station)
          (refbank_station_last_contribution_timestamp_seconds) > 86400 < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.station }} has sent nothing to {{ $labels.part_type }} for a day"
          description: >-
            Look for station_sync_failing in refbank status. A station whose patches are all covered
            is silent too. The alert ends after 30 days.

      - alert: RefbankReviewOverdue
        expr: max by (part_type) (refbank_oldest_held_seconds) > 900
        labels: {severity: warning}
        annotations:
          summary: "An upload to {{ $labels.part_type }} has awaited a review for 15 minutes"
          description: "Approve or reject it in the console, or with refbank review."

      # The radius is 0 until the bank is full.
      - alert: RefbankRadiusJump
        expr: >-
          max by (part_type) (refbank_bank_coverage_radius)
          / (max by (part_type) (min_over_time(refbank_bank_coverage_radius[6h])) > 0) > 1.5
        labels: {severity: critical}
        annotations:
          summary: >-
            The coverage radius of {{ $labels.part_type }} has grown by a factor of
            {{ $value | humanize }} within 6 hours
          description: >-
            Defects may now pass. Find the source with refbank contributions list --sort novelty
            --since TIME, and retract it.

      # A share that is old, such as that of an imported bank, is not a fault.
      - alert: RefbankStationDominatesBank
        expr: >-
          max by (part_type, station) (refbank_station_bank_share_ratio)
          > on (part_type) group_left ()
          clamp_max(3 / (count by (part_type)
          (max by (part_type, station) (refbank_station_bank_share_ratio)) > 1), 0.9)
          unless max by (part_type, station) (refbank_station_bank_share_ratio)
          < 0.2 + (max by (part_type, station)
          (min_over_time(refbank_station_bank_share_ratio[1h] offset 1d))
          or 0 * max by (part_type, station) (refbank_station_bank_share_ratio))
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ $labels.station }} now owns {{ $value | humanizePercentage }} of the rows of
            {{ $labels.part_type }}
          description: >-
            Its share has risen by 20 points in a day. Check its camera and its preprocessing, and
            retract its contributions if they are faulty.

      - alert: RefbankScoringRefusals
        expr: >-
          sum(rate(refbank_requests_total{path=~".*scores", status=~"429|5.."}[5m]))
          / sum(rate(refbank_requests_total{path=~".*scores"}[5m])) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Nodes refuse {{ $value | humanizePercentage }} of the score requests"
          description: >-
            For status 429, add scoring nodes. For 503, look for shard_without_replica in refbank
            status.

      - alert: RefbankUploadRefusals
        expr: >-
          sum(rate(refbank_requests_total{path=~"/v1/part-types/[^/]+/(contributions|admission)",
          status=~"429|5.."}[5m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Nodes have refused uploads for 15 minutes; the stations keep them and retry"
          description: "Check the merge backlog, the quorum and the disks. No data is lost."

      - alert: RefbankScoringSlow
        expr: max by (part_type) (refbank_scoring_p99_seconds) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 scoring latency of {{ $labels.part_type }} exceeds 100 ms"
          description: "Add scoring nodes, or let the stations score on their replicas."

      - alert: RefbankNodeDown
        expr: max by (node) (refbank_node_admitted) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is down or still catching up"
          description: "Restart or replace it."

      - alert: RefbankScrapeFailing
        expr: up{job="refbank"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Scrapes of {{ $labels.instance }} fail, so its disk and certificate are unmonitored"
          description: >-
            Read the target's error in Prometheus. The node is down or catching up, or the token is
            revoked.

      - alert: RefbankStorageRedundancyLost
        expr: max by (group) (refbank_spare_storage_nodes) < 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Storage group {{ $labels.group }} cannot lose another node and keep a majority"
          description: "Restart or replace the missing nodes now."

      - alert: RefbankEtcdLinkBroken
        expr: max by (subject) (refbank_problem{kind="peer_link_broken"})
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The etcd link {{ $labels.subject }} is broken; one failure may cost the quorum"
          description: >-
            Open the etcd ports in both directions, and look for etcd_failing in refbank status.

      - alert: RefbankStationLagsRetraction
        expr: max by (subject) (refbank_problem{kind="station_lags_retraction"})
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.subject }} still scores on retracted rows, so it may pass defects"
          description: >-
            Check its network, and replica_error in its state. If it is cut off, inspect its parts
            again elsewhere.

      - alert: RefbankKnownDefectPasses
        expr: max by (subject) (refbank_problem{kind="known_defect_passes"})
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.subject }} passes no part, because a known defect would pass too"
          description: >-
            Look at the parts of the contributions that refbank status names, and withdraw or
            retract them.

      - alert: RefbankContributionCoversDefect
        expr: max by (subject) (refbank_problem{kind="contribution_covers_defect"})
        labels: {severity: critical}
        annotations:
          summary: "The contribution {{ $labels.subject }} makes a known defect pass; retract it"
          description: >-
            Look at its parts with refbank contributions parts, and withdraw or retract them.

      - alert: RefbankStationThresholdOutlying
        expr: max by (subject) (refbank_problem{kind="station_threshold_outlying"})
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The threshold of {{ $labels.subject }} is far from those of the other stations"
          description: >-
            It is over 15% from their median, and a high one passes defects. Check its camera,
            calibration parts and false_reject_rate, then calibrate again. If most stations are
            wrong, the right ones are named.

      - alert: RefbankRejectRateJump
        expr: max by (subject) (refbank_problem{kind="reject_rate_jump"})
        labels: {severity: critical}
        annotations:
          summary: "Rejects have jumped, beginning with {{ $labels.subject }}; see refbank status"
          description: "Check that version's changes, or that plant's cameras."

      - alert: RefbankStationNotInspecting
        expr: max by (part_type, station) (refbank_station_uninspected_ratio) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ $labels.station }} has not inspected {{ $value | humanizePercentage }} of its recent
            parts of {{ $labels.part_type }}
          description: "Read the reason of its verdicts, with refbank station verdicts."

      - alert: RefbankDecisionsNotBackedUp
        expr: max by (subject) (refbank_problem{kind="decisions_not_backed_up"})
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A restore would undo decisions on {{ $labels.subject }}; see refbank status"
          description: "Take a backup, and keep refbank backup --follow running."

      - alert: RefbankBackupStopped
        expr: max by (subject) (refbank_problem{kind=~"backup_follower_down|backup_failing"})
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The backup in {{ $labels.subject }} is not kept current; see refbank status"
          description: "Read the follower's error in refbank status, and start it again."

      # The excluded kinds have alerts of their own.
      - alert: RefbankProblem
        expr: >-
          max by (kind, subject) (refbank_problem{
          kind!~"no_quorum|group_without_.*|shard_without_.*|node_down|node_catching_up",
          kind!~"known_defect_passes|contribution_covers_defect|reject_rate_jump",
          kind!~"decisions_not_backed_up|backup_follower_down|backup_failing",
          kind!~"disk_not_writable|peer_link_broken|uploads_held|station_lags_retraction",
          kind!~"station_threshold_outlying|station_not_inspecting|publication_late"})
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.subject }} has the problem {{ $labels.kind }}; see refbank status"
          description: "Follow the problem's message in refbank status."

      - alert: RefbankScoringRedundancyLost
        expr: >-
          max by (part_type) (refbank_live_replicas) < 2
          and max by (part_type) (refbank_bank_version) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "A shard of {{ $labels.part_type }} has {{ $value }} live replicas"
          description: "Start or add scoring nodes."

      - alert: RefbankDiskFilling
        expr: refbank_disk_free_ratio < 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The data disk of {{ $labels.instance }} is more than 90% full"
          description: "Enlarge it, since acknowledged input is kept permanently."

      # The voters' view adds alerts only if an affected node's own scrape does not show the fault.
      - alert: RefbankDiskFailing
        expr: >-
          refbank_disk_writable == 0
          or max by (subject) (refbank_problem{kind="disk_not_writable"})
          and on () count(max by (subject) (refbank_problem{kind="disk_not_writable"}))
          > (count(refbank_disk_writable == 0) or vector(0))
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Writes to the data disk of {{ or $labels.instance $labels.subject }} fail or stall"
          description: "Free space, or replace the disk."

      - alert: RefbankCertificateExpiring
        expr: refbank_certificate_expiry_timestamp_seconds < time() + 90 * 86400
        labels: {severity: warning}
        annotations:
          summary: >-
            The {{ $labels.certificate }} certificate of {{ $labels.instance }} expires at
            {{ $value | humanizeTimestamp }}
          description: "Run refbank cluster renew-certificates; see docs/security.md."
