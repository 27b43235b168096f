# A rolled-back voter confirmed a lost version

**Found by** an independent tester of the core, in one verdict of a load run.

**How it showed.** After a rollback of the storage nodes, a verdict on a lost version, superseded 82 s
earlier, had `seconds_since_confirmation=2`. With one voter on an old disk and a scoring-only node,
both scoring paths kept reporting fresh confirmations of the lost head, so
`max_seconds_since_confirmation` would not have stopped a station.

**Cause.** A confirmation of one head counts for all higher versions, since those are normally newer.
After a rollback they are older. The scoring-only node accepted the voter's heartbeats as
confirmations of its own catalog, and a client applied a route's age to any higher version.

**Fix.** A heartbeat reply has no age for a sender whose catalog is ahead. A client ignores a
confirmation of a head below a version that it had seen earlier. A route has no age while a rollback
of its part type is recorded. In the same scenario, the age now rises on both paths.

**Wrong guess.** The lead named only the client's `get_confirmation_time`, which explains neither the
local path nor the routes of the scoring-only node.

**Cost.** A node gets no confirmation from a peer that lags behind it, until that peer catches up.

**Tests.** `test_reply_does_not_confirm_a_catalog_that_is_ahead`,
`test_head_of_a_rolled_back_quorum_does_not_confirm_a_lost_version`,
`test_route_confirms_no_version_between_a_rollback_and_its_recovery`.

**A station's start.** A station that opened after the rollback gave the client its stored floor as if
it had just seen that version. A confirmation from 2 s earlier then looked older than the floor, and
counted. A floor from a disk is now marked as such: no lower head confirms it, whatever the times
(`test_head_below_a_stored_floor_confirms_nothing`). Shown on the scorer alone, not on processes.
