# A station's audit entries could be false or missing (K29)

**Found by:** listed as known.

**How it showed.** By reading: a crash or a disk error left an entry for a decision that had not applied, a
calibration without `operator` had none, and only the newest 10,000 unsent entries were kept.

**Cause.** The entry was stored before the decision, and nothing confirmed it.

**Fix.** The entry is first stored as pending, with the digest of the file that the decision changes. After an
error or a crash it counts only if that file has changed. Every calibration and import has an entry, and none is
dropped. `reason` stays optional where 0.6.0 allowed that, since programs rely on it, and an absent one misleads
nobody. On a full disk, an entry still waits in memory.

**Cost.** One further synced write for each decision, and one ledger record for each calibration.

**Test.** `tests/station/test_decision_outbox.py`.
