# A station that could not read heads passed parts without a limit

**Found.** Independent testers found four separate causes for a connected station that passes a
retracted defect.

**Cause.** The limit of 15 minutes started only once the station had read the retracting head.
Anything that stopped the reading also stopped the limit.

**Fix.** Each poll records its end before it touches a file, and the verdict's own thread compares
that time. A poll counts if it gives a verified head or finds no node with one. A hang, an
unexpected exception or a refusal that has not yet put the replica out of use does not. Heads that
fail verification are timed from the first to the latest, and only a verified head ends that, so an
outage neither stops a line nor resets the time. A stale node's valid head does not hide another
node's newer, invalid one. The station reports `station_replica_stuck` after 60 s, and passes
nothing after 900 s, on either path.

**Rejected and left.** Moving `"auto"` to the cluster on invalid heads would let a plant's node take
a station off its replica, and then send it wrong distances.

**Cost.** A process that was paused for 15 minutes passes nothing until its next poll ends. A
plant's node that is the only one in reach can stop its stations with invalid heads.

**Test.** `test_nothing_passes_while_no_head_can_be_read` and
`test_outage_is_no_failure_of_the_polling` in tests/station/test_stuck_replicas.py.
