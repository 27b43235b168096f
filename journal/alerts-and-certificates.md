# Alert rules and certificate renewal

## The rules in Prometheus

**Problem.** A test matched the rules' metric names against a scrape, but nothing had evaluated them.
Prometheus 2.42 then scraped three voters and a scoring node over TLS for 55 minutes, with the manual's
configuration and the rules' real durations.

| Fault | Alerts, and seconds until they fired |
| --- | --- |
| Certificates with 30 days left | `CertificateExpiring` 72; resolved after a renewal and a rolling restart |
| One voter paused | `StorageRedundancyLost` 190, `NodeDown` 368 |
| Two more nodes killed | `NoQuorum` 96, `ScoringRedundancyLost` 157; all resolved 64 s after the restart |
| Every merge worker killed as it starts | `PublicationLate` 632, `PublicationDeadlineMissed` 932, `UploadRefusals` 1,416 |
| The scrape token revoked | **`NoQuorum` 90, which is false**; no other alert within 450 s |

The last case now fires `ClusterUnreachable` and `ScrapeFailing`. Comparing the rules with the code
found three more gaps: an unpublished retraction had no age, although its defect keeps passing; a
refused client polls `admission`, which the upload rule did not count; and a disk that rejects writes
had no metric. These rules, and those for slow or refused scores, silent stations and full disks, are
tested with `promtool` on synthetic series only.

## Renewal

| Option | Decision |
| --- | --- |
| A new key and certificate | Rejected: two files must change together under a running etcd, and a secret must be copied again |
| **The same key, signed again** | One public file for each node, and no change on the stations |
| Reloading without a restart | Not built: it would run once in ten years |
| Renewing the authority too | Not built: 720 stations need the new file, and a backup identifies its cluster's keys by that file's digest |

The metric reports the certificate that the process loaded, not the file, so the alert lasts until the
restart.
