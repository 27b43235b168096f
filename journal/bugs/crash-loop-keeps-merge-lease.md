# A node in a crash loop kept the merge lease

**Found by** an independent tester of the core. The preferred merger was killed every 15 s and restarted
after 2 s. The two healthy nodes did not merge for 249 to 341 s.

**Cause.** A node retook a lease with its own ID at once, while others wait 7 s. The backoff after a
failed merge is in memory.

**Fix.** A lease that an earlier process of the node took is retaken only after every other node's turn.

**Cost.** A merge resumes about 9 s after its node's crash, even if that node is back sooner.

**Test.** `test_the_first_time_at_which_a_node_takes_the_lease`.
