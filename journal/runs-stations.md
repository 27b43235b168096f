# Runs of stations, screening and faults

These are the runs behind the manual of commit 0f6ea23, with their circumstances and missed targets.
[The benchmarks page](../docs/benchmarks.md) has the current figures.

On 2 to 10 cores of an AMD EPYC Zen 5 virtual machine, shared with other jobs.

## Coverage

`python benchmarks/station_coverage.py [FEATURES.npy]` runs 8 stations for 60 hourly rounds through
a 3-node cluster: 120,000 patches for a capacity of 4,000. Radii are over all approved patches, sent
or not, divided by the radius of greedy selection from all of them pooled.

| | clustered | overlapping | diffuse | isotropic | magnetic tile |
| --- | --- | --- | --- | --- | --- |
| Once rechecks have settled (1 to 5 syncs) | 0.91 | 0.97 | 0.98 | 0.99 | 1.00 |
| While input arrives, before the next recheck: median | 1.12 | 1.08 | 1.07 | 1.01 | 1.10 |
| The same: worst round | 1.24 | 1.14 | 1.12 | 1.05 | 1.20 |
| Plain re-reduction of every patch | 1.64 | 1.14 | 1.18 | 1.04 | 1.17 |
| Random sample | 2.84 | 1.79 | 2.03 | 1.17 | 1.73 |
| Patches uploaded, last 20 rounds | 8.7% | 3.5% | 4.0% | 7.8% | 6.9% |
| Patches uploaded, all rounds | 25% | 19% | 18% | 23% | 35% |
| Held-out mean distance / that of greedy | 0.85 | 0.95 | 0.92 | 0.95 | 0.98 |
| Held-out p99.9 distance / that of greedy | 0.96 | 1.00 | 0.99 | 1.00 | 0.99 |

Larger banks, with `--capacity N` and a `--batch-size` of `N / 16`:

| Capacity | Settled | Median | Worst round | Plain | Random | Uploaded, last 20 rounds |
| --- | --- | --- | --- | --- | --- | --- |
| 16,000, clustered | 0.95 | 1.10 | 1.16 | 1.41 | 3.49 | 8.8% |
| 16,000, magnetic tile | 1.00 | 1.12 | 1.20 | 1.26 | 1.83 | 5.6% |
| 64,000, clustered | 0.97 | 1.13 | 1.17 | 1.33 | 3.15 | 4.0% |

The worst round is a measurement, not a bound. One version can evict three rows of a patch, and a
patch that was once beyond 1.5 times the threshold is never sent later, so that a defect stays
in one contribution. Either can cause a false reject until the next sync.

## First sync

`python benchmarks/station_first_sync.py FEATURES.npy` selects and sends 16,000 rows of 120 images,
each with 784 ResNet-50 patches of 1,536 dimensions. On 4 cores of a busy Zen 5 machine that takes
10.0 to 10.4 s, 20 to 23 CPU-seconds and 1.0 GB of memory.

## Memory

`python benchmarks/station_memory.py` adds one station-hour, 5.76M patches, in 25 s and syncs it
against a full bank of 20,000 rows in 294 s, with a peak of 0.81 GB of memory and 6.1 GB of disk.

## Screening

Both benchmarks use four synthetic profiles and real magnetic tile features, each with a small
(2,000 rows), a filling and a full (20,000 rows) bank. The faults are gains of 0.001, 10, 255 and
1,000, zeros, unit noise, and noise with the features' own mean and variance.

| Quantity | Result | Command, with `--features-directory D` |
| --- | --- | --- |
| Healthy syncs held, with drift, a new plant, rare patches, duplicates and other exposures | 0 of 5,394 | `python benchmarks/screening_errors.py --seeds 51 52` |
| Faulty uploads that passed | 2 of 840, both noise of the features' own variance | The same |
| Largest rise in another station's missed defects, after two faulty syncs and 40 small uploads | 5.1 points (target 3) for noise of the tiles' own variance in the small bank; at most 2 in the other 104 trials | `python benchmarks/faulty_station.py --seed 53` |
| Largest rise in its false rejects | 0.5 points | The same |
| Both, in a `clustered` bank of 2 million rows | No change, in 7 trials | `... --workloads clustered --banks 2M --seed 54` |

## Fault campaign

With etcd 3.4.23:

| | One machine | Separate machines |
| --- | --- | --- |
| Commits | 2d67b20 to 104f057 | 2d67b20 |
| Faults | 192, of 143 kinds | 42; 10 cut the power of all nodes |
| Violations | 3, from two bugs that are fixed | 0 |
| Versions and scores recomputed | 4,571 and 277,558 | 862 and 75,817 |
| Acknowledged writes | 15,790 | 2,456 |
| Uploads held; approved; rejected | 1,869; 395; 970 | 380; 70; 216 |
| Longest publication delay | 54 s with a majority | 18 s, outages included |
| Largest radius / that of greedy | 1.050 | 1.009 |

No violation was a wrong score or a lost write. The first column is 16 runs on 6 cores of an AMD EPYC
Zen 5 virtual machine, 5 of them with SQLite and 3 starting on release 0.2.0. What a restore keeps is
counted again. One failpoint was not reached, and the faults of stations that score on their own replica
are not included. [The journal](faults-findings.md) has the seeds and the bugs.

The second used the commands below, with `--bank-scale 10`, on five 2-core virtual machines whose power
losses drop unsynced writes. The other faults were power losses of one node, partitions and two replaced
machines. No part type went 9 s without a score.

The banks held at most 10,000 rows. The fleet covers fewer faults at full size.

Station replicas had [runs of their own](faults-station-replicas.md), on one machine with 3 nodes
and banks of at most 30,000 rows: 20 faults and 39,551 recomputed verdicts, without a violation.
Two earlier runs found two bugs that are fixed; neither was a wrong verdict.

## Windows

Windows was tested under Wine 8.0 only, with CPython 3.11 and PyPI's `win_amd64` wheels, against a
Linux node with TLS on the same machine:

- `check_station.py`, with `avx512_vnni` and with `avx_vnni`;
- two processes that share a replica's files and memory;
- the search's tests, except those of its kernel cache, memory budget and other instruction sets;
- the commands `part-type create`, `contribute`, `score`, `status`, `versions`, `export`,
  `contributions list`, `review list`, `credential create` and `backup`.

Speed, virus scanners and power loss on Windows are not tested.
