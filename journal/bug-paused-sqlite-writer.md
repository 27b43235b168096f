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

**Left:** a freezer that stops the node's whole control group stops that process too.

**Cost.** One more Python process for each storage node of a SQLite cluster, and a round trip over a Unix
socket for each transaction. The file and its locks are unchanged.

**Test.** `test_node_that_is_paused_within_a_write_blocks_no_other`. The tester's script waits for the node's
own process to hold the lock, which it never does now. The test instead pauses the node's process group
eight times, each at an instant at which the lock is held.
