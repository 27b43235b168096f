# With SQLite, one paused node blocked every write

**Found by** the developers, and reproduced by an independent tester of storage.

**How it showed.** A node that got SIGSTOP within a write kept the writers' lock. The other two reported a
quorum, but acknowledged and published nothing until it resumed.

**Cause.** SQLite's locks belong to the process, and no other process can take them over.

**Fix.** Both of a node's connections run in a detached process (`storage/sqlite_process.py`), outside its
process group and its tree of children. Readers moved too, since they also take exclusive locks briefly.
The process exits without a checkpoint when the node dies.

| Rejected | Why |
| --- | --- |
| An ordinary child process | Ctrl-Z and the fault tests pause the whole process group |
| Killing the lock's holder | Turns a pause into a crash, with nothing to restart the node |
| A log of commits without locks, beside the file | Nodes of 0.4.0 would not see it during a rolling upgrade |

**If that process is paused too,** as with the node's whole control group, a POSIX timer sends it SIGKILL
after 10 s (`system/kill_timer.py`); its event loop postpones the timer every second. The node starts
another at its next call. Unlike a kill by the waiting node, this needs no common PID namespace or user.
Calls to the process, which an independent tester found to have no timeout, now fail after 30 s.

**Left:** the freezer of cgroup v1 defers SIGKILL until the thaw. That of v2 does not, according to the
kernel's manual; only SIGSTOP was run. Systems without POSIX timers keep the old behavior.
`test_frozen_writer_that_cannot_be_killed_blocks_no_other` mocks such a writer, and is expected to fail.

Three ways to close that gap were considered for release 0.6.0, and none was built:

| Option | Why not |
| --- | --- |
| Leave the node's freezer group, or move the frozen holder out of it | Needs root on the host, fails in a container, and overrides what an administrator has frozen |
| Seal the file, copy it to a new generation, and let a thawed writer report an unknown outcome | It would work, but a slow disk triggers it too, the copying process can freeze as well, and recovery and 0.5.0 nodes assume one file. It trades a stall, in which scoring continues, for new ways to lose metadata |
| One store process for all nodes | It belongs to some node's group, and a freeze of that one then blocks reads too |

**Cost.** One more Python process for each storage node of a SQLite cluster, and a round trip over a Unix
socket for each transaction. The file and its locks are unchanged.

**Test.** `test_node_that_is_paused_within_a_write_blocks_no_other`. The tester's script waits for the node's
own process to hold the lock, which it never does now. The test instead pauses the node's process group
eight times, each at an instant at which the lock is held. The other tests of
`tests/metadata/test_sqlite_process.py` kill, stop and stall the store's process.

**Second reading,** by a reviewer who wrote neither the fix nor the test: it was slightly weaker than
the script, since the lock could be another node's. It now also requires that all three store processes
keep running during each pause.

**Release audit.** The script never finds the node's own process with the lock; the test pauses while the store holds it, and is as strict.
