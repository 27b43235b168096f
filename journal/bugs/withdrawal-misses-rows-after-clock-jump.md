# A withdrawal left part of a batch in the bank after a clock jump

**Found by.** An independent tester of the cluster's core.

**How it showed.** One part was sent in two contributions, and the node's clock was 10 days ahead for
the second. `contributions withdraw` with a row of the second removed 40 of the part's 100 rows, and
exited with 0.

**Cause.** `find_approval` searched only contributions acknowledged since a week before the approval,
which it computed from the node's and the station's clocks. A station's clock that was ahead at the
approval had the same effect.

**Fix.** It reads the origins of all of the station's unretracted contributions.

**Alternatives.** Batch IDs give no bound, because an upload can follow one with later batches. An
index of batches would change the stored history.

**Cost.** Each search reads one trailer for each contribution of the station: 72 µs of CPU time with
a cached file and 5 batches, or 0.6 s for a year of hourly syncs. At that rate, about 400,000
contributions of one station to one part type reach the default timeout of 30 s.

**Test.** tests/server/test_approval_search.py.
