# A record whose blob no node had stopped every backup (the rest of P6)

**Found by** an independent tester. Each pass, and each copy of that part type's decisions, failed on the download.

**Cause.** Records were returned only once all their blobs were copied.

**Fix.** The backup stores everything else, and lists the blob as missing. A single run then exits with 1, and a
follower reports `backup_failing`, both with the part's ID. Later passes try again.

**Cost.** Such a pass waits 10 s for one missing blob. A decision counts as backed up although an evaluation part's
patches are missing; a restore then exits with 1, and the gate promotes nothing.

**Test.** `test_a_record_without_its_blob_stops_no_backup`.
