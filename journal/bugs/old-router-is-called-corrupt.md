# The router of an old version was called corrupt

**Found by** an independent tester of permissions: 503, "blob is missing or corrupt".

**Cause.** Routers are collected with the shards.

**Fix.** The message says so, and names the way to score on that version. The status stays 503:
released clients and gateways fall back to `scores` only after it, and would fail on 404.

**Cost.** None.

**Test.** `test_a_collected_router_is_not_reported_as_corrupt`.
