# One upload during a restore made it fail for good

**Found by** an independent tester of the operator's tools. A job that retried an upload was
acknowledged into the empty part type, and the restore then refused to set its head.

**Cause.** The part type was writable from its creation. Only the cluster's identity kept stations
out, which stops no new client.

**Fix.** A part type that awaits a head is created together with a hold on its tail, and the
transaction that sets the head deletes it. Nodes of earlier releases respect that hold too.

**Cost.** After an interrupted restore, that part type refuses uploads until the restore is repeated.

**Test.** `test_an_upload_is_refused_until_the_restore_has_loaded_its_part_type`.
