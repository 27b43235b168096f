# Calls waited on a node that could not call its peers

**Found.** An independent tester (H2): while one of three nodes could open no connection to the others, 11 to 18 calls
of 20 clients failed at their timeout, although the other two were healthy.

**Cause.** Each request queued for the history's lock, and repeated a fetch that fails after 4 s. The node answered
probes, so clients tried no other.

**Fix.** Requests that wait for one head share one failed attempt. A node that has reached no majority of its group for 5 s
ends a ledger request after 1 s, if the client has other nodes.

**Rejected.** Ending requests also while only etcd fails: with a slow quorum, every node would end those that need 2 s.

**Cost.** None on a healthy node.

**Test.** tests/server/test_takeovers.py.
