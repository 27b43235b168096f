# A station was ready although its disk refused every verdict

**Found by** an independent tester of the clients.

**How it showed.** A service that restarted on a full disk after a new version answered `/v1/ready` with 200, and
gave `not_inspected` for every part.

**Cause.** A verdict stores its version as the floor, and the readiness probe did not.

**Fix.** If the probe's version is above the stored floor, it writes the stored floor again. On an error it tries
the replica, as a verdict does. Storing the probe's version was rejected: an idle station's replica would then be
below the floor, and could not bridge an outage.

**Test.** `test_a_full_disk_prevents_readiness_only_without_a_replica`.

**Cost.** One small write for each probe, until a verdict has stored that version.
