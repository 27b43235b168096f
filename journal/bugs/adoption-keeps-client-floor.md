# An adoption left the previous floor in the Client

**Found by** an independent tester of the clients.

**How it showed.** After `adopt_cluster_id` with a reused Client, the station was ready, but every sync
waited for a version of the previous cluster.

**Cause.** A Station that opens in an outage gives its floor to the Client before it knows the cluster.
The adoption deleted only the floor of the station.

**Fix.** The adoption also discards the floor of the Client if its version and digest equal those of
the deleted floor. The opening then raises it to the new head.

**Cost.** One more client method, `discard_floor`.

**Test.** `test_adoption_discards_the_previous_clusters_floor_in_the_client`.

A second tester found the same effect with a new state directory instead of an adoption. A Station now also
discards its floor when it closes, if the Client's cluster is a foreign one:
`test_a_closed_station_leaves_no_foreign_floor_in_the_client`.

A floor that rose on the stored replica during the outage no longer equaled the Client's, which therefore
stayed. A Station that gave the Client a floor now updates it when it closes, if the cluster is foreign or
still unknown: `test_a_floor_that_rose_in_an_outage_is_discarded_from_the_client`.
