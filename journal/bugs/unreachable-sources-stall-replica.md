# Behind a reverse proxy, replicas stopped following the head

**Found by** an independent tester of the clients.

**How it showed.** Two stations of one PC reached the nodes only through nginx, and a firewall dropped their
packets to the nodes' own ports. With a version every 5 s, a replica stayed on version 2 while the head reached
28. When nginx then stopped, good parts were `not_inspected`.

**Cause.** A station asks the nodes that the head recommends before its endpoints, and avoided a failed one for
only 10 s. Nearly every fetch paid three connect timeouts, and its blob left the last three versions meanwhile.

**Fix.** A node that did not answer comes after the other unpenalized ones until it answers a request or a probe.
The probes run beside the polls for the head. The tester's script now ends with a lag of 0 s.

**Rejected.** A growing penalty repeats the timeouts at each expiry, and delays the return to a site's node.
Preferring the URL that last delivered would keep a station on the center.

**Cost.** For each unreachable node, one probe at each poll and every 5 s. Each still costs one timeout after a start.

**Test.** `test_an_unreachable_source_gets_only_probes_until_it_answers`.
