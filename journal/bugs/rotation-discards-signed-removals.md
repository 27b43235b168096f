# A restore ignored the copies that a rotated key had signed (P12)

**Found by.** An independent tester of the operator's tools.

**How it showed.** After `rotate-secret`, a restore of an earlier backup never repeated a connected station's
retraction, and another station passed the defect.

**Cause.** The backup had only the key from before the rotation.

**Fix.** The rotation signs the new key with the old one. Stations store that with their list of holders, and present
it before any copy. The backup already trusts the old key, so its holders gain nothing. After a rotation by an earlier
release, a listed station with such copies [stays awaited](../copy-waits.md).

**Cost.** One field in the secret file.

**Test.** `test_a_restore_accepts_copies_from_after_a_secret_rotation` in tests/station/test_copy_waits.py.
