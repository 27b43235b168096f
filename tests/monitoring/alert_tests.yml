# Run by `make test-alerts`. A sample is taken every minute.
rule_files: [../../deploy/alerts.yml]
tests:
  - name: a healthy cluster fires nothing
    interval: 1m
    input_series:
      - {series: 'up{job="refbank"}', values: 1x20}
      - {series: 'refbank_quorum{instance="a"}', values: 1x20}
      - {series: 'refbank_quorum{instance="partitioned"}', values: 0x20}
      - {series: 'refbank_oldest_pending_seconds{part_type="door"}', values: 0+30x20}
      - {series: 'refbank_station_last_contribution_timestamp_seconds{station="active"}', values: 0x20}
      - {series: 'refbank_station_last_contribution_timestamp_seconds{station="retired"}', values: -3000000x20}
      - {series: 'refbank_requests_total{path="/v1/part-types/{part_type}/scores", status="200"}', values: 0+1000x20}
      - {series: 'refbank_requests_total{path="/v1/part-types/{part_type}/scores", status="429"}', values: 0+5x20}
      - {series: 'refbank_requests_total{path="/v1/part-types/{part_type}/contributions", status="429"}', values: 0+1x5 5x15}
      - {series: 'refbank_scoring_p99_seconds{part_type="door"}', values: 0.05x17 0.5x3}
      - {series: 'refbank_node_admitted{node="restarted"}', values: 1x17 0x3}
      - {series: 'refbank_spare_storage_nodes{group="main"}', values: 1x20}
      - {series: 'refbank_live_replicas{part_type="empty"}', values: 0x20}
      - {series: 'refbank_bank_version{part_type="empty"}', values: 0x20}
      - {series: refbank_disk_free_ratio, values: 0.2x20}
      - {series: refbank_disk_writable, values: 1x20}
      - {series: refbank_certificate_expiry_timestamp_seconds, values: 8000000x20}
    promql_expr_test:
      - expr: &firing_alerts count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: []

  - name: each fault fires its alert
    interval: 1m
    input_series:
      - {series: 'up{job="refbank"}', values: 0x20}
      - {series: refbank_quorum, values: 0x20}
      - {series: 'refbank_oldest_pending_seconds{part_type="door"}', values: 0+60x20}
      - {series: 'refbank_station_last_contribution_timestamp_seconds{station="s1"}', values: -90000x20}
      - {series: 'refbank_requests_total{path="/v1/part-types/{part_type}/scores", status="200"}', values: 0+1000x20}
      - {series: 'refbank_requests_total{path="/v1/part-types/{part_type}/scores", status="503"}', values: 0+20x20}
      - {series: 'refbank_requests_total{path="/v1/part-types/{part_type}/admission", status="429"}', values: 0+1x20}
      - {series: 'refbank_scoring_p99_seconds{part_type="door"}', values: 0.2x20}
      - {series: 'refbank_node_admitted{node="node-1"}', values: 0x20}
      - {series: 'refbank_spare_storage_nodes{group="main"}', values: 0x20}
      - {series: 'refbank_live_replicas{part_type="door"}', values: 1x20}
      - {series: 'refbank_bank_version{part_type="door"}', values: 3x20}
      - {series: refbank_disk_free_ratio, values: 0.05x20}
      - {series: refbank_disk_writable, values: 0x20}
      - {series: refbank_certificate_expiry_timestamp_seconds, values: 7000000x20}
    promql_expr_test:
      - expr: *firing_alerts
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="RefbankPublicationLate"}', value: 1}
          - {labels: '{alertname="RefbankPublicationDeadlineMissed"}', value: 1}
          - {labels: '{alertname="RefbankNoQuorum"}', value: 1}
          - {labels: '{alertname="RefbankStationSilent"}', value: 1}
          - {labels: '{alertname="RefbankScoringRefusals"}', value: 1}
          - {labels: '{alertname="RefbankUploadRefusals"}', value: 1}
          - {labels: '{alertname="RefbankScoringSlow"}', value: 1}
          - {labels: '{alertname="RefbankNodeDown"}', value: 1}
          - {labels: '{alertname="RefbankScrapeFailing"}', value: 1}
          - {labels: '{alertname="RefbankStorageRedundancyLost"}', value: 1}
          - {labels: '{alertname="RefbankScoringRedundancyLost"}', value: 1}
          - {labels: '{alertname="RefbankDiskFilling"}', value: 1}
          - {labels: '{alertname="RefbankDiskFailing"}', value: 1}
          - {labels: '{alertname="RefbankCertificateExpiring"}', value: 1}

  - name: a revoked scrape token is not reported as a lost quorum
    interval: 1m
    input_series:
      - {series: 'up{job="refbank"}', values: 0x20}
    promql_expr_test:
      - expr: *firing_alerts
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="RefbankClusterUnreachable"}', value: 1}

  - name: a failing disk fires one alert, also while scrapes of its node fail
    interval: 1m
    input_series:
      - {series: 'refbank_disk_writable{instance="b:7700"}', values: 0x5 stale}
      - {series: 'refbank_problem{kind="disk_not_writable", subject="b", instance="a:7700"}', values: 1x10}
      - {series: 'refbank_problem{kind="disk_not_writable", subject="b", instance="c:7700"}', values: 1x10}
    alert_rule_test:
      - alertname: RefbankDiskFailing
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: critical, instance: "b:7700"}
            exp_annotations:
              summary: "Writes to the data disk of b:7700 fail or stall"
              description: "Free space, or replace the disk."
      - alertname: RefbankDiskFailing
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: critical, subject: b}
            exp_annotations:
              summary: "Writes to the data disk of b fail or stall"
              description: "Free space, or replace the disk."

  - name: a held upload fires after 15 minutes
    interval: 1m
    input_series:
      - {series: refbank_quorum, values: 1x20}
      - {series: 'refbank_oldest_held_seconds{part_type="door"}', values: 0+60x20}
      - {series: 'refbank_problem{kind="uploads_held", subject="door"}', values: 1x20}
    promql_expr_test:
      - {expr: *firing_alerts, eval_time: 14m, exp_samples: []}
      - expr: *firing_alerts
        eval_time: 16m
        exp_samples: [{labels: '{alertname="RefbankReviewOverdue"}', value: 1}]

  - name: only a sudden radius and a new large share fire
    interval: 5m
    input_series:
      - {series: 'refbank_bank_coverage_radius{part_type="jump"}', values: 2x395 4x4}
      - {series: 'refbank_bank_coverage_radius{part_type="drift"}', values: 2+0.005x400}
      - {series: 'refbank_bank_coverage_radius{part_type="filled"}', values: 0x395 4x4}
      - {series: 'refbank_station_bank_share_ratio{part_type="two", station="old"}', values: 1x390 0.01x9}
      - {series: 'refbank_station_bank_share_ratio{part_type="two", station="new"}', values: _x391 0.99x9}
      - {series: 'refbank_station_bank_share_ratio{part_type="many", station="rising"}', values: 0.2x390 0.8x9}
      - {series: 'refbank_station_bank_share_ratio{part_type="many", station="s2"}', values: 0.3x390 0.1x9}
      - {series: 'refbank_station_bank_share_ratio{part_type="many", station="s3"}', values: 0.3x390 0.1x9}
      - {series: 'refbank_station_bank_share_ratio{part_type="many", station="s4"}', values: 0.2x390 0x9}
      - {series: 'refbank_station_bank_share_ratio{part_type="imported", station="admin"}', values: 0.95x400}
      - {series: 'refbank_station_bank_share_ratio{part_type="imported", station="s1"}', values: 0.05x400}
      - {series: 'refbank_station_bank_share_ratio{part_type="alone", station="s1"}', values: _x391 1x9}
      - {series: 'refbank_station_bank_share_ratio{part_type="even", station="s1"}', values: 1x390 0.5x9}
      - {series: 'refbank_station_bank_share_ratio{part_type="even", station="s2"}', values: _x391 0.5x9}
    promql_expr_test:
      - expr: count by (alertname, part_type, station) (ALERTS{alertstate="firing", part_type!=""})
        eval_time: 2000m
        exp_samples:
          - {labels: '{alertname="RefbankRadiusJump", part_type="jump"}', value: 1}
          - {labels: '{alertname="RefbankStationDominatesBank", part_type="two", station="new"}', value: 1}
          - {labels: '{alertname="RefbankStationDominatesBank", part_type="many", station="rising"}', value: 1}

  - name: a lasting problem fires one alert
    interval: 1m
    input_series:
      - {series: 'refbank_problem{kind="peer_link_broken", subject="a->b", instance="a"}', values: 1x10}
      - {series: 'refbank_problem{kind="peer_link_broken", subject="a->b", instance="b"}', values: 1x10}
      - {series: 'refbank_problem{kind="peer_link_broken", subject="a->restarted"}', values: _x9 1x1}
      - {series: 'refbank_problem{kind="etcd_failing", subject="b"}', values: 1x10}
      - {series: 'refbank_problem{kind="quorum_without_redundancy", subject="voters"}', values: _x8 1x2}
      - {series: 'refbank_problem{kind="node_down", subject="c"}', values: 1x10}
      - {series: 'refbank_problem{kind="uploads_held", subject="door"}', values: 1x10}
      - {series: 'refbank_problem{kind="station_lags_retraction", subject="door/s1"}', values: 1x10}
      - {series: 'refbank_problem{kind="station_lags_retraction", subject="door/s2"}', values: _x9 1x1}
      - {series: 'refbank_problem{kind="station_threshold_outlying", subject="door/s3"}', values: 1x10}
      - {series: 'refbank_problem{kind="known_defect_passes", subject="door/s4"}', values: 1x10}
      - {series: 'refbank_problem{kind="contribution_covers_defect", subject="door/0a"}', values: 1x10}
      - {series: 'refbank_problem{kind="reject_rate_jump", subject="door/version-6"}', values: 1x10}
    promql_expr_test:
      - expr: count by (alertname, subject) (ALERTS{alertstate="firing", subject!=""})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="RefbankEtcdLinkBroken", subject="a->b"}', value: 1}
          - {labels: '{alertname="RefbankStationLagsRetraction", subject="door/s1"}', value: 1}
          - {labels: '{alertname="RefbankStationThresholdOutlying", subject="door/s3"}', value: 1}
          - {labels: '{alertname="RefbankKnownDefectPasses", subject="door/s4"}', value: 1}
          - {labels: '{alertname="RefbankContributionCoversDefect", subject="door/0a"}', value: 1}
          - {labels: '{alertname="RefbankRejectRateJump", subject="door/version-6"}', value: 1}
          - {labels: '{alertname="RefbankProblem", subject="b"}', value: 1}

  - name: only a lasting share of uninspected parts fires
    interval: 1m
    input_series:
      - {series: 'refbank_station_uninspected_ratio{part_type="door", station="blind"}', values: 0.9x15}
      - {series: 'refbank_station_uninspected_ratio{part_type="door", station="healthy"}', values: 0.002x15}
      - {series: 'refbank_station_uninspected_ratio{part_type="door", station="starting"}', values: 1x5 0.01x9}
    promql_expr_test:
      - expr: count by (alertname, station) (ALERTS{alertstate="firing", station!=""})
        eval_time: 15m
        exp_samples: [{labels: '{alertname="RefbankStationNotInspecting", station="blind"}', value: 1}]

  - name: only a lasting backup problem fires, and only its own alert
    interval: 1m
    input_series:
      - {series: 'refbank_problem{kind="decisions_not_backed_up", subject="door"}', values: 1x10}
      - {series: 'refbank_problem{kind="decisions_not_backed_up", subject="hood"}', values: _x8 1x2}
      - {series: 'refbank_problem{kind="backup_follower_down", subject="nas"}', values: 1x10}
    promql_expr_test:
      - expr: count by (alertname, subject) (ALERTS{alertstate="firing", subject!=""})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="RefbankDecisionsNotBackedUp", subject="door"}', value: 1}
          - {labels: '{alertname="RefbankBackupStopped", subject="nas"}', value: 1}
