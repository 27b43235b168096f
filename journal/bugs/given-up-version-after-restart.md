# A restarted station passed parts on a version that a recovery had given up

**Found** by reading, then reproduced: a defect passed on the lost version, although its upload had
been retracted after the recovery. The cluster lacks that version's vector IDs, so the guard's list
cannot name them, and only the check of the stored heads stops passes.

**Causes.** A verdict waited for that check only if the station knew of some removal. It also looked
for a new epoch before the guard had waited for the first poll, which reveals it. And the check's
result was not stored, so a restart in an outage forgot it.

**Fix.** A pass on a version of an earlier epoch waits for the check, the guard runs first, and the
given-up head is stored. The cost is one wait of at most 2 s after a recovery.

**Wrong guess.** Waiting only if the new epoch's head names a removal still passed the defect: a
retraction whose target is lost writes no marker.
