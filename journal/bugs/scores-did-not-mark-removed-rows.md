# K13: only `Station` had the removal guard

**Found.** Listed as known, and reproduced by an independent tester. The documented HTTP station,
`Client.score_patches` and `refbank score` got the distance 0 from a retracted row, without any sign.

**Cause.** A node used its list only for requests with `without_removed_rows`, which no document named.

**Fix.** Every score marks the patches that a removed row covers, and keeps their distances. The HTTP
station scores a marked part again without those rows.

**Not changed.** A caller that omits `min_version` can get an older version from a node that lags. Forwarding
its request would send all of a plant's parts over its link while a version downloads, and a node that is cut
off knows no newer head. `min_version` is a duty of the HTTP station, and the client sends it by itself.

**Cost.** One lookup for each score of a part type with removals; see [the design](../removal-positions.md).

**Test.** `test_a_score_keeps_its_distance_and_marks_the_removed_rows` and
`test_the_documented_http_station_uses_the_marks` in tests/station/test_removal_guard.py.
