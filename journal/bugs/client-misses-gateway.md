# A client that was cut off from both replicas missed the gateway

**Found by** an independent tester of the cluster under load: about 5 of 12 calls timed out,
although a reachable node would have scored.

**Cause.** The fallback needed both attempts to have failed at one instant, but each was retried
while the other waited.

**Fix.** While an endpoint is not down, a request leaves its replicas as soon as all are down, and
later ones go to the gateway at once. Probes bring the replicas back. For 2 s after a failure of the
gateway the replicas are tried anyway, since their status may be outdated.

**Cost.** Parts take one more hop until a probe succeeds, which can take 10 s after a long outage.

**Test.** `test_silent_replicas_fail_a_request_that_a_gateway_can_take`.
