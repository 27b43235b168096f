# A suddenly busy bank is refused for minutes (K49)

**Found by:** listed as known.

**How it showed.** A bank with two replicas got three times what their links carry. 0 to 6% of its parts were scored
for all 120 s, and it got no further replica. At full size, nodes served from 36 to 237 parts/s.

**Cause.** Demand counted only served parts, one voter polled it with no takeover, and the plan added a few replicas
for each finished copy. Configured replicas ignored load. A demand below 0.4 cores also never decayed.

**Fix.** Nodes name surging part types in their heartbeats, any voter records the offered parts and the links that they
fill, and the plan adds all replicas in one step and moves others by load. See [the design](../busy-banks.md).

**Cost.** A field in heartbeats, four in reports, and the catalog key `link-limits/` once all nodes are upgraded. Each node
checks for surges four times a second, and later voters add up to a third to the polls. Moves for load copy banks that stayed before.
A station credential that a whole line shares counts as one faulty station, if the node also serves other stations.

**Still open.** The excess is refused for one copy's time, and a bank whose replicas all share the saturated nodes can lose
parts in the first seconds.

**Tests.** `tests/server/test_demands.py`, `tests/server/test_busy_banks.py`, and
`test_a_suddenly_busy_bank_is_planned_without_the_pause`.
