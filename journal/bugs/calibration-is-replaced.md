# A copy or an abandoned call replaced a confirmed calibration (S1, N1, N12)

**Found by** two independent testers.

**How it showed.** A defect went from `fail` to `pass` after the scheduled copy of `calibration_source`, also if the
station's own file was corrupt, and after an interrupted request had ended later than its repetition.

**Cause.** The copy checked for a calibration before it took the lock, and took an unreadable one for none. Parts
are extracted outside the lock, so the last call to finish won.

**Fix.** Under the lock, a copy yields to any calibration or its file, and any other call to one that started later.

**Cost.** The older of two concurrent calls can get `ConflictError`.

**Tests.** `test_a_copy_replaces_no_own_calibration` and `test_a_slow_calibration_does_not_replace_a_later_one`.
