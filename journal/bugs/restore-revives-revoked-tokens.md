# `restore --keep-credentials` revived tokens whose revocation the backup lacked (K37)

**Found by.** Listed as known.

**How it showed.** The token worked again until an operator named it with `--revoke`. Tokens newer than the backup
were valid, but unlisted.

**Cause.** No station had a copy of a revocation.

**Fix.** A station's signed [list of holders](../copy-waits.md) has the revoked IDs, and the cluster repeats them.
It also lists the presenting station's credential. No part passes and `stable` stays until the stations have done so.

**Alternative.** Refusing unlisted tokens would keep the stations that are newer than the backup from presenting
anything, and confirming each is a routine manual step.

**What remains.** The token works until the first station that knows connects, and a running station learns of a
revocation within a minute. Newer tokens of other roles stay unlisted.

**Cost.** About 25 bytes for each revocation in each station's list.

**Test.** `test_a_station_repeats_a_lost_revocation_and_lists_its_own_credential` in tests/station/test_copy_waits.py.
