# The window of slow senders refused healthy lines

**Found by** an independent tester of the grants, before the release.

**How it showed.** Beside one plant with a saturated uplink, idle nodes refused 37 to 64% of other plants' parts.
After a pause of its own link, a line was refused for good. A flood of large parts cost a line 6 to 12%.

**Cause.** All slow senders shared one window, as if they shared one link. Only a later body cleared a stall's mark,
and the mark prevented that body. The queue's limit applied alike to every credential.

**Fix.** A sender passes the window if the node's link has room, or if its bodies run unhindered. A stall leaves no
mark, and a refused sender's low rate is forgotten. A part type or credential with far less demand may wait longer.

**Cost.** A plant that is far beyond its own uplink gets nothing scored, as a strict expected failure shows.

**Still open.** Lines that start beside a saturated plant, on a node without fast senders, lost 17 and 44%. Taking a
constant rate as evidence lowered that to 3 of 180 parts, but let a flood pass the window on a simulated link. The rate
must now also differ from that of the other bodies: 21 of 180, all in the first 10 s. It has an expected failure too.

**Test.** `test_saturated_uplink_of_one_plant_costs_other_plants_no_part`,
`test_sender_is_served_again_after_a_pause_beside_slow_senders` and
`test_several_quiet_part_types_lose_no_part_beside_a_flood`.
