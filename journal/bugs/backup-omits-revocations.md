# A backup omitted the revocations of a cluster that 0.4.0 had recovered

**Found by** an independent tester of the operator's tools. After `restore --keep-credentials`, an
administrator's token that was revoked before the backup was valid again.

**Cause.** A backup stores the list of credentials. That recovery had kept the revoked IDs only in the catalog.

**Fix.** The list includes every revoked ID of the catalog. It reads one more key range.

**Test.** `test_the_list_has_each_revocation_whose_record_is_missing_or_outdated`.
