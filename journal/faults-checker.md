# The history checker and the fault harness

## Problem

P1 to P5 had to be checked by code that shares nothing with the product, on real processes, with at
least 1,000 faults in well under an hour.

## Decisions

**Commit times come from head reads.** P1 speaks of versions *committed* after an acknowledgement,
and a client cannot see a commit. `created_at` and `acknowledged_at` are the nodes' wall clocks,
which the tests move. Instead each upload is followed by a quorum read of the head: every version
above that head was committed after the acknowledgement. The read's own freshness is checked against
every version that any client had seen. No search for a linearization is needed.

**Banks are rebuilt from what clients sent.** A snapshot stores only vector IDs and a digest of the
export. A wrong export therefore cannot serve as the reference for a wrong score.

**Small banks, everything checked.** With 200 to 1,000 rows the checker recomputes every certificate
and every score: 662 versions and 61,554 scores took 50 s on one core. The price is that the
campaign says nothing about merge times at 2M rows, or about kernels that only large banks reach.
Greedy selection runs on about 8 versions of each part type, because the certificate implies it.

**Larger banks, still everything checked.** An index is trained from 1,024 rows, so the first 1,568
faults ran on flat scans only. `--bank-scale` multiplies two capacities. Recomputing each certificate
would then scan about 10^9 pairs a version, for hundreds of versions. Sampling versions would miss a
wrong certificate that the next merge corrects. So the checker keeps each input's distance to its
nearest other row, compares it with the added and removed rows, and rescans only the inputs whose
nearest row may have left. All scores of a version share one scan. A run of 356 versions and 40,157
scores at scale 30 is audited and checked within minutes. Only the greedy comparison is skipped.

**An upgrade is a campaign option, not a fault.** Every process starts on the older release and gets
the new one at its first restart. Any sequence of faults then runs on a mixed cluster, with old
stations on new nodes and the reverse. `restart_in_turn` is the rolling upgrade.

**Liveness is asserted during the fault,** not after it is undone. Five of the seven findings in
[faults-findings.md](faults-findings.md) would have passed a check after healing.

**Namespaces and loop devices** in place of a proxy or a fake file system. nftables drops real
packets, etcd's too. ext4's shutdown ioctl without a log flush drops unsynced writes, and its freeze
ioctl makes writes hang. A PID namespace ends all processes with the run.

## Can it fail?

`tests/history` plants violations in a model history, one at a time. Three bugs were also planted in
copies of the product:

| Planted bug | Faults | Result |
| --- | --- | --- |
| No `fsync` in `files.py` | `cut_all_power` | Caught at the first fault: the nodes came back without valid state (P5) |
| The commit ignores whether the tail has grown | none needed | Caught within 12 s: an acknowledged contribution was missing, and a resend got a new receipt (P1) |
| An upload is not conditional on the head | `stop@ingest-after-replication` | Caught at the second fault: the part type's merges failed from then on (P5) |

## What went wrong

- **Random targets miss.** Two full disks hit both replicas of a given part type one time in ten.
  The first two tries passed, and the bug appeared only among 40 parallel runs. Faults that choose
  the replicas, the merger or the leader now stand beside the random ones.
- **The local power loss was too polite.** It dropped unsynced writes, but the kernel still closed
  the node's connections, so it could not show the worst finding. It now replaces the node's network
  namespace too.
- **Random bit flips in etcd's file** almost never hit a live record, so one fault aims at them.
- **libfaketime 0.9.10** makes timed condition waits return at once, so threads spin for the GIL: a
  small test took 5.0 CPU seconds in place of 0.33. It slowed 20 runs so much that they were
  abandoned. `FAKETIME_FORCE_MONOTONIC_FIX=0` ends that. It also breaks `time.sleep`, so only nodes
  under a clock fault load it. etcd, as a Go program, ignores it; its clock was moved only on
  separate machines.
- **An aborted run** has unpublished contributions and few snapshots, so its report has follow-up
  violations. Read the first one.
- **Wrong guess:** I expected lost or duplicated contributions around garbage collection, lease
  takeover and rejoining. Random faults found none, only nodes that looked healthy and were not.
  The one way to lose a contribution needed a pause at one line and a lost disk during it, on a
  part type that published nothing meanwhile. The workload publishes every few seconds.
- **A false alarm.** When calibration began to send stacked parts, the recorder stored them
  unflattened, and 8 runs reported a wrong number of distances. The saved histories passed once
  flattened, with every distance checked; none was run again.

**A bank of a million rows.** At `--bank-scale 1000` (1,000,000 x 64 and 400,000 x 24 rows), three etcd nodes went
through `kill_merger`, `partition_minority`, `kill_all` and `empty_disks` (4d590a8, seed 401). The 51 versions,
4,410 scores and 292 acknowledged writes had no violation, and the slowest publication took 37 s. The faults took
2 minutes, and the audit and check at most 18 on four cores. An earlier run got through ten faults, one of them a
restore, but its check was ended after two CPU-hours, so it has no verdict.

**Probes that cause a compaction leave the workload.** Seed 411 failed in `corrupt_rows_on_disk` with "no version was compacted".
The manifests showed that none was due: in 180 s and 55 versions, probes of 4 rows had changed at most 18% of a
shard, and 20% is the limit. The run's other violations were those of an audit that never ran; the logs show
versions in every minute. Larger probes were tried first. A second reader showed that they stall too, because the
bank covers the workload's pool of rows. After 20 probes, each now has 20 rows with noise of 1.2 times the coverage
radius. The time limit and the requirement are unchanged.
