# Prometheus alert rules for a scrape job named "refbank". docs/monitoring.md explains each alert.
# Every voting node exports the cluster's state, so the rules aggregate over instances.
groups:
  - name: refbank
    rules:
      - alert: RefbankPublicationLate
        expr: max by (part_type) (refbank_oldest_pending_seconds) > 600
        labels: {severity: warning}
        annotations:
          summary: "A contribution or retraction of {{ $labels.part_type }} is unpublished after 10 minutes"

      - alert: RefbankPublicationDeadlineMissed
        expr: max by (part_type) (refbank_oldest_pending_seconds) > 900
        labels: {severity: critical}
        annotations:
          summary: "A contribution or retraction of {{ $labels.part_type }} has missed the 15-minute deadline"

      - alert: RefbankNoQuorum
        expr: max(refbank_quorum) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No majority of voting nodes answers; uploads and publishing wait"

      - alert: RefbankClusterUnreachable
        expr: absent(refbank_quorum)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No voting node answers a scrape: all are down, or refuse the token"

      - alert: RefbankStationSilent
        expr: >-
          time() - max by (part_type, station)
          (refbank_station_last_contribution_timestamp_seconds) > 86400 < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.station }} has sent nothing to {{ $labels.part_type }} for a day"

      - alert: RefbankReviewOverdue
        expr: max by (part_type) (refbank_oldest_held_seconds) > 900
        labels: {severity: warning}
        annotations:
          summary: "An upload to {{ $labels.part_type }} has awaited a review for 15 minutes"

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

      - alert: RefbankScoringRefusals
        expr: >-
          sum(rate(refbank_requests_total{path=~".*scores", status=~"429|5.."}[5m]))
          / sum(rate(refbank_requests_total{path=~".*scores"}[5m])) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Nodes refuse {{ $value | humanizePercentage }} of the score requests"

      - alert: RefbankUploadRefusals
        expr: >-
          sum(rate(refbank_requests_total{path=~"/v1/part-types/[^/]+/(contributions|admission)",
          status=~"429|5.."}[5m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Nodes have refused uploads for 15 minutes; the stations keep them and retry"

      - alert: RefbankScoringSlow
        expr: max by (part_type) (refbank_scoring_p99_seconds) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 scoring latency of {{ $labels.part_type }} exceeds 100 ms"

      - alert: RefbankNodeDown
        expr: max by (node) (refbank_node_admitted) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is down or still catching up"

      - alert: RefbankScrapeFailing
        expr: up{job="refbank"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Scrapes of {{ $labels.instance }} fail, so its disk and certificate are unmonitored"

      - alert: RefbankStorageRedundancyLost
        expr: max by (group) (refbank_spare_storage_nodes) < 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Storage group {{ $labels.group }} cannot lose another node and keep a majority"

      - alert: RefbankEtcdLinkBroken
        expr: max by (subject) (refbank_problem{kind="peer_link_broken"})
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The etcd link {{ $labels.subject }} is broken; one failure may cost the quorum"

      - alert: RefbankStationLagsRetraction
        expr: max by (subject) (refbank_problem{kind="station_lags_retraction"})
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.subject }} still scores on retracted rows, so it may pass defects"

      - alert: RefbankKnownDefectPasses
        expr: max by (subject) (refbank_problem{kind="known_defect_passes"})
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.subject }} passes no part, because a known defect would pass too"

      - alert: RefbankContributionCoversDefect
        expr: max by (subject) (refbank_problem{kind="contribution_covers_defect"})
        labels: {severity: critical}
        annotations:
          summary: "The contribution {{ $labels.subject }} makes a known defect pass; retract it"

      - alert: RefbankStationThresholdOutlying
        expr: max by (subject) (refbank_problem{kind="station_threshold_outlying"})
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The threshold of {{ $labels.subject }} is far from those of the other stations"

      - alert: RefbankRejectRateJump
        expr: max by (subject) (refbank_problem{kind="reject_rate_jump"})
        labels: {severity: critical}
        annotations:
          summary: "Rejects have jumped, beginning with {{ $labels.subject }}; see refbank status"

      - alert: RefbankStationNotInspecting
        expr: max by (part_type, station) (refbank_station_uninspected_ratio) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ $labels.station }} has not inspected {{ $value | humanizePercentage }} of its recent
            parts of {{ $labels.part_type }}

      - alert: RefbankDecisionsNotBackedUp
        expr: max by (subject) (refbank_problem{kind="decisions_not_backed_up"})
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A restore would undo decisions on {{ $labels.subject }}; see refbank status"

      - alert: RefbankBackupStopped
        expr: max by (subject) (refbank_problem{kind=~"backup_follower_down|backup_failing"})
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The backup in {{ $labels.subject }} is not kept current; see refbank status"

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

      - alert: RefbankScoringRedundancyLost
        expr: >-
          max by (part_type) (refbank_live_replicas) < 2
          and max by (part_type) (refbank_bank_version) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "A shard of {{ $labels.part_type }} has {{ $value }} live replicas"

      - alert: RefbankDiskFilling
        expr: refbank_disk_free_ratio < 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The data disk of {{ $labels.instance }} is more than 90% full"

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

      - alert: RefbankCertificateExpiring
        expr: refbank_certificate_expiry_timestamp_seconds < time() + 90 * 86400
        labels: {severity: warning}
        annotations:
          summary: >-
            The {{ $labels.certificate }} certificate of {{ $labels.instance }} expires at
            {{ $value | humanizeTimestamp }}
