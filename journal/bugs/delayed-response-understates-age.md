# A delayed response understated a version's age

**Found.** An independent tester of the clients: with two nodes paused, `seconds_since_confirmation`
was 5 s too low.

**Cause.** The node's age was subtracted from the time at which the replica used the answer. On the
cluster path, the station took the arrival of a route for the confirmation, and ignored the age of
the node's catalog.

**Fix.** An age counts from the sending of the request, plus the long poll's wait if the node has
waited in full. A route carries its catalog's age.

**Rejected and left.** Counting from the response's arrival would omit its time in transit, and a
pause of the station.

**Cost.** The age of a new version is up to one poll, 10 s, too high at first. `Route` has a new
optional field; a node of 0.4.0 does not send it.

**Test.** `test_age_includes_the_delay_of_a_response` and
`test_age_on_the_cluster_includes_the_age_of_the_nodes_catalog` in
tests/station/test_stuck_replicas.py.
