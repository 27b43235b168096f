# Replicas of a busy part type

**Problem.** With 4,000 rows every 1.5 s into a full bank of 100,000, an approval took up to 66 s to reach another
station's replica, for a target of 20 s, and [most longer runs never finished](time-in-a-merge.md#from-an-approval-to-a-verdict).
That bank gets a version about every 2 s, and new bases every few versions.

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

## Results

The four variants ran in turn, two at a time on separate halves of an EPYC with AVX2. Three nodes had four cores each,
and the stations and the load shared one process on four more. A run has 12 trials, and was stopped after 140 s.

| Runs 1; 2; 3 | Finished trials | Median, s | Longest, s | Updates that waited for bases |
| --- | --- | --- | --- | --- |
| Before (5ccc3923) | **5**; 12; **4** | Unfinished; 18.2; unfinished | Unfinished; 31; unfinished | 15; 24; 19 |
| Only the locks | 12; 12; 12 | 13.7; 13.9; 13.0 | 19.95; 22; 18 | 12; 7; 8 |
| Only the retention | 12; 12; 12 | 14.6; 16.6; 16.8 | 24; 20.4; 25 | 0; 3; 0 |
| All three (8d9f27e6) | 12; 12; 12 | 15.7; 13.7; 11.3 | 23; 36; 18 | 5; 5; 0 |

Either of the first two changes ends the stall. **The target of 20 s is still missed in two runs of three,** and the three
together are no faster than the locks alone. The retention stays, since only it lets a station catch up without bases.
In the last row, each wait for bases followed a version whose new rows were only in its bases, as when it changes over a
quarter of the bank. The third change has no measured gain. On three Zen 5 cores for everything, one run had a median
of 12.1 s and at most 17.2.

## Wrong guesses

- **That fetching deltas one at a time was the cause.** It lengthened the waits for the lock, but the downloads took a
  fifth of the fetches' time.
- **That fewer calls to the loader threads would help.** With one call for each group of deltas, and none to link a blob
  that no other station has, the median went from 12.1 to 10.7 s and the longest from 17.2 to 18.3, in single runs. It
  was not kept.

## What stands in the way

An approval takes about three updates of a replica: its own station's sync waits for one or two, and so does the reader.
On a station's own layouts, an update takes 4 s, of which 0.5 s compute.

- **Each transfer starts at 2 MB/s,** to protect a plant's link. On loopback, a delta of 1 MB takes 0.3 s and one of
  7 MB about 1 s. Remembering each host's rate was not tried.
- **Manifests, row changes and deltas are consecutive steps,** and each blob is synced before the next step.
- **The stations of one process share four loader threads,** which new bases occupy. An update queues for 0.8 s.

## The removal guard

It never depended on any of this, since its list has its own poll.
`test_a_replica_that_lags_a_compaction_is_guarded_and_catches_up_without_its_bases` holds all downloads through a
retraction and a compaction, and requires the refusal. With three versions, it then fails to catch up.
