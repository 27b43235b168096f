# The fault campaign excused failures that a promise covers

**Found by** an independent review of the project's tests. None of the changes costs the product anything.

| What was excused | The rule now | Planted fault that it reports |
| --- | --- | --- |
| Scoring could stop for 180 s, which hid real outages of 28 and 67 s | At most 20 s of refusals while a node answers anyone | 28 s of refusals |
| An unreached failpoint only logged a warning | It is a violation | A failpoint without a process |
| A restore released every retraction and withdrawal | Those from before the backup still apply; after snapshots, contributions too | Each of the three, lost |
| A restore also released a later retraction that its station had seen | Each restore follows one, whose defect must stay out of the bank | A station that repeats none |
| An unmatched retraction bound nothing | No version may have its contribution's rows | One that applies a version late |
| Thresholds were recomputed only with `exclude_outliers=False` | The line uses the default, with one defective calibration part | A threshold with that part, and one without two normal parts |
| The load approved any number of held healthy uploads | At most a fifth of a part type's, plus 20 | 26 of 26 held |
| Any part with the planted defect could be refused as unlike the calibration | Each such refusal and each pass is recomputed from the recorded parts, with the station's own pure functions | A refused normal part, and a passed unlike one |
| A refusal for a failure on a newer version needed only that score | It also needs a later removal, and a full, blocked or slow disk | One without a removal, and one with a working disk |

The tests are in `tests/history/` and `tests/faults/test_runner.py`.

- **Why not wall time for an outage?** On an overloaded machine, plants took up to 55 s to start
  scoring, with nothing broken. Counting only seconds in which a node answered gave at most 10.
- **`station-after-renumbering` was never reached,** because the load took a station's sequence before
  its sync, which then skipped it. It now takes the sequence just before the upload.
- **The load's 40-patch calibration parts repeat four patches.** A station's sample could then hold
  one patch four times, and give a threshold below the exact one. It now takes distinct distances.
- **CI skipped all five network and disk runs,** only because `nft` was missing, and had no clock
  fault. `make test` now unpacks `nft` and `faketime`, and CI fails without them. It still skips if
  the machine provides no private network or loop device.
- **New faults:** snapshots of all nodes under load, with pending uploads and retractions; and a disk
  from before a voter's replacement. A drawn campaign replaces a voter after every nine faults.

**`test_every_operation_answers_as_described`** sent about 90 plain requests, and retried none. It passed
24 runs on busy cores, but failed 2 of 6 in which nodes were paused for up to 7 s: a node that had missed
heartbeats answered 503, as the API permits. It now retries 429 and 503. The output of its first failure
is lost, so that this was the cause remains an inference.
