# A broken etcd link that was counted twice went unreported

**Found by** the developers, from a fault campaign's metrics.

**How it showed.** After a member's replacement, etcd can count one link twice. If that link breaks, the count
falls to 1, and the status showed no `peer_link_broken`.

**Cause.** The gauge `etcd_network_active_peers` was the only evidence.

**Fix.** A link also needs an answer to a request that the node sends to the peer's port, with etcd's
certificate. Taking a falling gauge for a broken link was rejected: it misses a break before the first sample.

**Cost.** One request to each voter every 3 s.

**Test.** `test_a_broken_link_is_reported_although_etcd_counts_it`, which adds 1 to the real gauge.
