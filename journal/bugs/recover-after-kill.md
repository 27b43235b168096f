# `cluster recover` exited with 1 just after its node was killed

**Found by** an independent tester, once, on a busy core. Its message was not kept, and I could not reproduce
it: 0 of 12 recoveries failed, with the killed processes at idle priority behind 3 or 24 busy loops.

**Cause.** Unknown. By reading, a killed node keeps its lock, and its etcd its ports, until each gets a core.

**Fix.** The command waits up to 10 s for both.

**Cost.** A recovery on a running node is refused 10 s later.

**Test.** `test_a_recovery_waits_until_its_killed_node_has_exited`.
