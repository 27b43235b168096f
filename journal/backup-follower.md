# Decisions leave the cluster before success is reported

## Problem

In 0.5.0 a restore undid each retraction, withdrawal, deletion and revocation after the last backup,
and every rejection. On real processes, a retracted defect passed again, and `refbank contribute`
published a rejected file. Nothing told the operator that a decision was at risk. The known issues said
that no fix exists, but that assumed that a scheduled backup is the only record outside the cluster.

## Options

Only the chosen design was built. The others were rejected by reasoning, apart from the first.

| Option | Outcome |
| --- | --- |
| The command writes the signed removals to a file | A tester's prototype: 673 bytes in 26 and 45 ms, and the defect failed after the restore. It covers only published removals, and only one caller |
| Nodes write to the backup's target | Each storage node needs the mount or its keys, so a stolen node can erase the backup |
| Refuse a decision until a backup has it | A broken backup would keep a defect in the bank |
| Run ordinary passes more often | A decision would wait behind a pass that copies gigabytes |
| One confirmed revision for the whole cluster | One unavailable storage group stops it for all, and the status cannot name a decision |
| The reply writes a record after the commit | A crash in between hides the decision from the status |
| **A pending record in the decision's own transaction** | Chosen: a transactional outbox |

## Design

- The follower polls the pending records five times a second, from a quorum. It lists the subject's
  removals after the backup's version, writes one immutable file, and confirms the revision that it
  had read. A long poll would save 0.1 s on average, but a cut-off node could hold it.
- Those files need no lock, so they do not wait for a pass or a restore. Passes run on another
  thread and client. A pass moves the files into the index, and a restore reads the union.
- A record is deleted once a backup and every registered follower have it. Deleting it at the first
  confirmation would let a nightly backup hide a rejection from the follower, since a rejection
  starts no version.
- A node times a follower's silence with its own monotonic clock. A follower that was unregistered,
  or sees a new epoch, compares every part type again.
- Without backups the records are deleted. With stale ones, each subject's are combined above 1,000.
- `Following` is printed after the first complete pass, since decisions alone restore no bank.
- A pass reads only the part types whose head has changed, and only their new versions. It still
  rewrites the whole index, so the pause between passes grows by 10 ms for each part type.
- A cluster that lacks one of the backup's decisions is refused. The follower could repeat them by
  itself, but a backup command that deletes part types is a worse risk than a stopped backup.
  `restore --decisions-only` is the way out, and deletes nothing.

## Results

Three nodes with etcd and the follower shared three cores with other programs (load above 90 on 32
cores). One run withdrew a row about every 0.3 s, and read the backup's disk after each true reply.

| Phase | Replies | True | Median; longest reply |
| --- | --- | --- | --- |
| No backup | 49 | | 0.09; 0.23 s |
| Follower | 39 | 39 | 0.28; 0.45 s |
| A node cut off from its peers, but not from the follower; twice | 27 | 26 | 0.6; 8.6 s, with the election |
| A node paused; then killed | 41; 30 | all | 0.2; 5.9 s, with the election |
| The follower killed and started every 1 to 5 s | 107 | 107 | 0.31; 1.85 s |
| The follower dead | 73 | 0 | 0.11; 4.2 s |

All 243 confirmed withdrawals were on the disk at the time of the reply, and a restore kept them all.

`python -m benchmarks.history.backup_follower DIRECTORY COUNT` on the same busy machine, with one
SQLite node and three alternating rounds of 20 retractions:

| Part types | Median reply without; with a follower | Start of the follower | Pass after one version |
| --- | --- | --- | --- |
| 30 | 0.03; 0.19 to 0.20 s | 1.2 to 2.2 s | 0.07 to 0.08 s |
| 1,000 | 0.40 to 0.57; 0.48 and 0.69 s | 52 s at first, then 16 and 18 s | Not reached within the run's 200 s |
| 3,000 | The node answered no upload for 60 s, before any follower ran | | |

That start compared every part type, one request at a time. It now skips those without a new version or
an unpublished decision; see [thousands of part types](many-part-types.md).

## Wrong guesses

- A reply that always waited 4 s for a silent follower would make calls with shorter timeouts fail,
  although their decisions applied. It now waits at most half of the caller's timeout.
- The first version began each backup with a write, so it could not copy a cluster with full disks.
- A restored cluster first counted as never backed up, and so reported nothing exactly when
  operators are likeliest to forget the follower.
- `is_backed_up: null` broke a test that compares a whole reply. It is now absent in that case.

## Limits

A decision that was reported as not backed up is lost with the cluster, unless a station or a disk
has a copy. If a part type is deleted before the follower has copied a removal, `--undelete` brings
it back without that removal. A node that is cut off from its peers, but not from the follower, costs
seconds for each request that the client sends to it; clients could rank such nodes last.
