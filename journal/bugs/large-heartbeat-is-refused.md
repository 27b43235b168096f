# A large heartbeat was refused for good, and a large catalog never arrived (L1, K64)

**Found by:** an independent tester; the catalog was listed as known.

**How it showed.** After a rolling restart of the voters, two running scoring nodes stayed `node_down`, and no log
named a cause. By calculation, a new node needed 3 Mbit/s to get a catalog of thousands of part types.

**Cause.** A peer without a cursor got all loaded banks, or the whole catalog, in one heartbeat of at most 1 MiB and
2.5 s.

**Fix.** Banks travel in pages, and a large catalog in a request of its own. A refusal is logged
([the list](../growing-messages.md)).

**Cost.** A restarted node needs one heartbeat, 0.1 s at best, for each 128 KiB of banks, and its routes lack some
replicas meanwhile. Heartbeats have three new fields, which 0.6.0 ignores.

**Test.** The last five of `tests/server/test_peers.py`.
