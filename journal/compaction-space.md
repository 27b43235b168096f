# Disk space for compaction, and cgroup limits

**Problem.** A compaction writes up to 2.5 GB on its builder, the storage group and every replica. In the
fleet run it filled a group's disks, which acknowledgements need. These options were reasoned, and the
chosen one is tested with a simulated disk size.

| Option | Verdict |
| --- | --- |
| Allocate the files beforehand | It takes the space from uploads sooner, which is the opposite of the goal |
| Free bytes in the heartbeats | They change constantly, and two builders would count on the same bytes |
| Each receiver refuses the transfer | The draft that adopts the bases sends them anyway, as required blobs |
| **Ask every receiver first, and again before the transfer** | Chosen. One refusal postpones it for all |

A reservation exists only in memory and only limits other compactions. It expires after 30 minutes, in
case its builder has died. A node of 0.2.0 or an unreachable one cannot refuse. A small plant node can
postpone a part type's compaction for all nodes; the alternative is that it cannot load the head at all.

A merge that changes a quarter of the bank compacts by itself, which I nearly missed. It now reserves in
the same way and otherwise writes a delta. A first version needs its bases and does not ask.

Cancelling merges made an old leak likely: a killed worker's partial file stayed until the node
restarted. The node now deletes the files that the worker had open.

Nodes on one disk do not see each other's reservations; only the check before each base protects them.

## cgroups

`psutil` and `sched_getaffinity` report the host. The limit can be on any ancestor (a systemd slice), and
in a container the mount's root can be the group itself, so the node walks up from its group to the
mount point. `memory.high` counts as a limit, because the kernel throttles above it. The page cache counts
as free: a storage node's group is always full of it, and the memory guard would refuse every load.
The tests use simulated cgroup files; I did not run a node under a real limit.
