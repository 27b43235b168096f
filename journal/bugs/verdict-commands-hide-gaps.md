# Verdict commands exited with 0 on incomplete lists (N4, N5, N6)

**Found by:** an independent tester.

**How it showed.** `station verdicts` listed 20 of 317 passes after a corruption, without a note. `verdicts list`
exited with 0 for a closed station, and for a pattern that matches none. With `PYTHONUNBUFFERED=1` and a full
disk, 174 of 595 rows were written.

**Cause.** The local list never read its extent, no exit status followed the summary, and Python ignores a short
write to an unbuffered stream.

**Fix.** The local list uses the cluster's comparison of numbers, and gives a shortened list's total. Both
commands exit with 1 if verdicts may be missing. Every command buffers its standard output by lines.

**Cost.** Scripts must accept the exit status 1 from an incomplete list.

**Test.** `test_the_local_list_names_its_gap` and `test_unbuffered_output_that_is_cut_short_is_an_error` in
`tests/station/test_verdict_gaps.py`, and the last test in `test_fleet_verdicts.py`.
