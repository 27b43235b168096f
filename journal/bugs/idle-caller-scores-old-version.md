# With spread shards, the first part after a pause was scored on an old version

**Found by** an independent tester of the clients.

**How it showed.** A retracted defect passed 40 s after the retraction was published, with every
node up.

**Cause.** A request to several nodes names the version of the cached route, and an expired route
was refreshed only in the background.

**Fix.** If shards are spread and the route is over 12 s old, the request waits up to 1.5 s for the
refresh. Without an answer it goes on, so that an outage of the endpoints stops no line.

**Cost.** One round trip for such a part.

**Test.** `test_spread_shards_give_the_newest_version_after_a_pause`.

**The first fix was incomplete.** A tester of it paused two of six nodes: one of 60 clients tried both,
used up the 1.5 s, and scored the retracted defect as normal. After a pause, the wait now lasts up to
5 s while any endpoint has not failed. The route's age also counts a suspend.

Even without a fault, the same refresh could come too late for an idle station's
`max_seconds_since_confirmation`, and a good part was not inspected. A part beyond that limit now
waits for it: `test_first_part_after_a_pause_waits_for_its_confirmation`.
