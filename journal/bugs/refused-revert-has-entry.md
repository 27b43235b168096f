# A refused revert had an audit entry

**Found by:** a review of the root causes, by reading.

**How it showed.** The log listed a revert whose retractions were refused.

**Cause.** The entry was written before them.

**Fix.** It is written after them, and a repeated request writes it if an interruption has omitted it. The two
are still separate transactions, since a revert's retractions take several: without a repetition, the log has
only each retraction's own entry.

**Cost.** A repeated revert reads the part type's audit entries.

**Test.** `tests/server/test_revert_entries.py`.
