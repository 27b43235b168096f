# A restore lost an acknowledged upload, and nothing said so (K10)

**Listed as known,** and shown by an independent tester: with a follower and a clean status, an upload of a
`Client` was gone after the restore. A station that could not resend one listed it only in its own state.

**Cause.** Only a pass copied uploads, and only published ones. Old disks were read for decisions alone, and a
station's report had no field for its losses.

**Fix.** See [backed-up uploads](../backed-up-uploads.md). A backup has the unpublished uploads, and a restore publishes
them. Those of old disks, and a backup's that a running cluster has lost, become orphans, whose problem now names the
stations. A station reports `station_incomplete_batches`.

**Still lost.** An upload of a program other than `Station` that is acknowledged in the last fraction of a second
before every disk is lost, or while no follower runs. Nothing that survives knows of it, so the restore's warning says
to repeat those. Held uploads are not acknowledged, and not backed up.

**Cost.** With a follower, each acknowledgement writes one more key, and each upload is downloaded twice. The index and
the decision files have new optional fields.

**Tests.** tests/cli/test_lost_uploads.py and tests/station/test_lost_uploads.py.
