# A restart on a full disk lost verdicts without a trace (S6, K78)

**Found by:** an independent tester.

**How it showed.** A list had 102 of 692 passes, and said that the station had answered in full.

**Cause.** The queue and the count of dropped verdicts were only in memory, and tallies were counted in the
failing transaction.

**Fix.** The crash log is preallocated, and takes about 8,000 verdicts. Further ones leave a gap in their
numbers. Tallies are reported from memory. See [numbered verdicts](../numbered-verdicts.md).

**Cost.** 4 MiB of the audit budget, and about 40 µs a verdict.

**Test.** The first three tests in `tests/station/test_verdict_gaps.py`.
