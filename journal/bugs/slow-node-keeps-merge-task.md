# A slow node kept a task of another node's merge tree

**Found by** an independent tester of merging. One of three nodes had a link of 2 Mbit/s. A healthy node
had the lease, gave it a task, and then waited for as long as it fetched that task's inputs.

**Cause.** A task was reassigned only if its node missed heartbeats or refused it.

**Fix.** Every 30 s, the merger checks whether it is idle. If so, it also runs the task, and takes the
first result. A node that loses gets no further task of that tree.

**Rejected:** a timeout, which would discard nearly finished work of a healthy node.

**Cost.** A duplicate task. If the other node wins, the merger's worker is killed and reloads its bank.

**Test.** `tests/server/test_tree_tasks.py`.
