# Replicas of a busy part type

**Problem.** With 4,000 rows every 1.5 s into a full bank of 100,000, an approval took up to 66 s to reach another
station's replica, for a target of 20 s, and [most longer runs never finished](time-in-a-merge.md#from-an-approval-to-a-verdict).
That bank gets a version every 2.5 s, and new bases every few versions.

## The cause

Three runs of `python -m benchmarks.uploads.freshness` on an idle EPYC of 32 cores timed every await in the updates of
its five stations, which share a PC. All three were stopped after 125 s.

| Runs 1; 2; 3 | |
| --- | --- |
| Seconds in updates | 333; 384; 426 |
| Of those, in fetches | 280; 351; 339 |
| Of those, in downloads; nearly all of the rest waited for the PC's download lock | 54; 67; 54 |
| The longest update, s | 26; 27; 21 |
| Blobs that had left retention when their turn came | 22; 38; 27 |
| Updates that were over three versions behind, and waited for bases | 3; 1; 8 |

The stall sustained itself. A node waits 2 s before it refuses a blob, in case its catalog lags. The station held the
PC's one lock for those 2 s, then asked for the same version's bases, and failed again. Meanwhile the other stations'
blobs left the three retained versions too.

## Changes

1. **A lock for each blob.** A station waits only for a download that it needs. The second lock, for bases, is gone.
2. **Recent versions keep their deltas:** up to 64, from the 5 minutes before the head (`protocol/retention.py`).
   Manifests and row changes are permanent anyway. A station on a PC of its own needs this one: after missing three
   versions across a compaction it waited for the bases, and a base whose download outlasts the next compaction never
   arrives.
3. **Deltas are fetched in three calls,** and an update no longer verifies new bases that it does not need.

| Option for retention | Why not |
| --- | --- |
| More whole versions | Each compaction in the window keeps another copy of the bank |
| The deltas of a fixed 64 versions | A bank with hourly versions would keep days of them, for stations that can wait for bases |
| An age on the node's own clock | It frees an idle bank's last deltas, but nodes and stations would disagree on what is offered |
| Rows from byte ranges of the new bases | They cannot be checked against a digest |

**Cost.** Storage nodes keep up to 5 minutes of new rows a second time, until later versions arrive. Each collection
reads up to 64 manifests.

**The removal guard** never depended on any of this, since its list has its own poll.
`test_a_replica_that_lags_a_compaction_is_guarded_and_catches_up_without_its_bases` holds all downloads through a
retraction and a compaction, and requires the refusal. With three versions, it then fails to catch up.
