# A scoring-only node got tokens that can write (K34)

**Found by.** Listed as known; an independent tester reproduced it.

**How it showed.** A header that the node received set a policy or uploaded at a storage node: when an
administrator listed the node, a reviewer opened its console, or it was a station's only endpoint.

**Cause.** Only a station's token named the storage nodes, a client with only scoring-only endpoints trusted
them, and every node challenged a browser.

**Fix.** Each token that can write names the storage nodes, the first administrator's too. Any other endpoint,
also a sole one, gets the scoring token until a signed list shows that it is not scoring-only. That list now
also has the storage nodes' URLs, with their own signature, so a client with no other endpoint writes there.
A scoring token of any role may make the reads that a station's may. The node serves no console and sends no
Basic challenge. `NodeStatus.exposed_credentials` lists the whole tokens that it still receives.

**Alternatives.** Signed requests would also cover an alias URL, but they change every HTTP client, and the node
could still repeat a request. Refusing whole tokens at the node stops older stations, and protects nothing once
the token has arrived. A redirect of the console would teach users to trust a URL that the node chooses.

**Not covered.** An alias URL of the node looks like a proxy for a storage node. Credentials of earlier releases
have no names, and a client cannot tell a node of 0.6.0, which refuses them the list, from a lying one. A
compromised node can serve its own sign-in page, and omit tokens from the status. `LocalCluster` signs its
administrator's token without names, since tests send it to mocks and proxies.

**Cost.** A client with an unnamed endpoint, such as a load balancer, makes one more request before its first
call that needs the whole token, and every 10 minutes. A client with only scoring-only endpoints needs a route
to a storage node. The scoring frames are unchanged.

**Tests.** tests/security/test_scoring_node_exposure.py. In test_scoring_nodes.py, an administrator's scoring
token is no longer expected to be refused the reads of `is_station_scoring_call`.
