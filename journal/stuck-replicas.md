# A replica that cannot load a version

**Problem.** A station with the documented memory could not load a version with a new router. It kept
passing a defect that a later version had retracted. The status showed that only through
`station_lags_retraction`, which needs the station's report, and nothing stopped the station.

| Option | Outcome |
| --- | --- |
| Stop any replica that is behind for long | Rejected: a full disk would stop a line although no verdict can change from `pass` to `fail` by much. |
| Name the newest retracting version in the manifest | Rejected: a stuck station may be unable to store one, and `refbank verify` of 0.3.0 encodes a manifest again to check its digest, so a new field fails there. |
| Name it in the signed head | Chosen. 0.3.0 verifies the statement's text and ignores the field. |

The station keeps one time for each retracting version that it lacks. A single "behind since" would
stop a station that loads every version a little late while retractions keep coming, and keeping only
the newest version's time would never stop one. A head without the field counts as a retraction itself.

**Wrong guess.** I first recorded retractions in the loop that follows the head. That loop does not poll
while an update runs, so a hung download or disk never learned of one. A second task now reads the head
every 10 s during an update.

**During an upgrade** the two releases sign different statements for one head. A node that gets part of
a seal from the other release then fails to verify it, and asks for the whole catalog in its next
heartbeat. This costs one heartbeat and one warning.

`time.monotonic` stops during a suspend on Linux, so confirmation ages and this limit use
`CLOCK_BOOTTIME`. The wall clock was rejected, because it can be set back.

## A full disk keeps `"auto"` on its replica

The campaign's `fill_line_disk` failed once in CI. The replica stayed on version 20 with ENOSPC, so the station tried
the cluster first, and fell back whenever its floor could not be stored. One of those writes succeeded, since the disk
had some space for a moment. The floor was then 24, and after a restart without a network, no version could be used.

Now a station whose update fails with ENOSPC, or finds less than its reserve, does not try the cluster. It reports
the stuck replica, and the removal guard applies. With the reserve intact, it still moves to the cluster.
