# After a restore, a retraction by time omitted resent contributions

**Found by.** An independent tester of the operator's tools.

**How it showed.** Two defects were acknowledged within a time range, one of them after the backup.
After the restore and the resend, `contributions retract --since --until` retracted only the first,
and exited with 0.

**Cause.** A resend got the current time as its `acknowledged_at`. Nothing told the new cluster the
original one.

**Fix.** A receipt's `signature` now ends with its time, and covers it. Stations of every release
return that text unchanged, so the resend gets its original receipt. The ledger entry's `resent_at`
keeps the age of the backlog right.

**Alternatives.** A query parameter would need new stations, and nothing would verify it. A second
time in the receipt would have to be known to every selection, also those of older clients.

**What remains.** A signature from release 0.4.0 or earlier has no time, so that resend gets a new
one. So do the remaining rows of a contribution, which a station sends under a new ID after a
withdrawal or a quarantine, and a resend without a signature.

**Cost.** A signature is about 19 characters longer. A node of release 0.4.0 cannot verify it, and
screens the resend.

**Tests.** tests/server/test_resend_times.py.
