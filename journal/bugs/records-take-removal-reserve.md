# Evaluation parts took the reserve for removals (L3)

**Found by:** an independent tester.

**How it showed.** At `disk_full`, 63 evaluation parts were accepted. A retraction then got no version, and removing
the parts freed nothing.

**Cause.** Only uploads checked the reserve. Records' blobs, extractors, a restore's blobs, the shards of a promoted
old version and other groups' cached shards did not.

**Fix.** All of them ask [the account](../disk-account.md). On a nearly full disk, removing a record with a blob starts
the version that frees it.

**Cost.** A full cluster registers no new defect, and promotes no version whose shards it must rebuild. It still renews
and removes records, and rebuilds the shards of `stable`.

**Test.** `test_a_full_disk_refuses_only_the_records_with_new_blobs` in `tests/server/test_disk_account.py`, and
`test_full_disks_refuse_uploads_and_still_publish_a_retraction`.
