# The fault campaign excused failures that a promise covers

**Found by** an independent review of the project's tests. None of the changes costs the product anything.

| What was excused | The rule now | Planted fault that it reports |
| --- | --- | --- |
| Scoring could stop for 180 s, which hid real outages of 28 and 67 s | At most 20 s of refusals while a node answers anyone | 28 s of refusals |
| An unreached failpoint only logged a warning | It is a violation | A failpoint without a process |
| A restore released every retraction and withdrawal | Those from before the backup still apply; after snapshots, contributions too | Each of the three, lost |
| An unmatched retraction bound nothing | No version may have its contribution's rows | One that applies a version late |
| Thresholds were recomputed only with `exclude_outliers=False` | The line uses the default, with one defective calibration part | A threshold with that part, and one without two normal parts |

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

**Not done.** The load still approves every held healthy upload without a limit. The checker does not
recompute a refusal as "unlike the calibration". A retraction after the backup is no obligation, even
if a station had seen it. The one failure of `test_every_operation_answers_as_described` is unexplained.
