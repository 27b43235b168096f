# A move forgot the stations without counts (T10)

**Found by:** an independent tester.

**How it showed.** After a move, a list no longer named a closed station of 0.5.0.

**Cause.** Moves, repairs and queries copied only the hours, and a move accepted a minority of the old group.

**Fix.** All three also copy the stations and their sessions, by checksum. A move needs a majority's counts.

**Cost.** One further request to each node for a query and a repair. A node of 0.6.0 cannot send its stations.

**Test.** `test_a_move_keeps_a_station_without_counts` in `tests/server/test_verdict_durability.py`.
