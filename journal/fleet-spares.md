# Replacing a storage node without an administrator

**Problem.** After a scoring machine was destroyed, other nodes loaded its banks within a minute.
After a storage machine was destroyed, its group kept one copy fewer, and etcd one voter fewer, until
someone ran `replace-node`.

| Option | Why, or why not |
| --- | --- |
| Take a node from another group | Takes a copy from that group. In the fleet every group's disks were 70% full |
| Move the part types to another group | Needs the same room, and a change of group that is atomic with every acknowledgement |
| Promote any scoring node | Its disk is sized for a cache, and its banks would compete with merges for memory |
| Remove the dead node, add nothing | A majority of 4 is still 3, so nothing is gained |
| **A spare: a member with neither role** | Built. It costs one machine, and a cluster without one behaves as before |

The swap reuses what the fault campaigns had already covered: the checks of `remove-node`, then the
path of a node with an empty disk. A wrong suspicion therefore costs the spare, but no data.

- Removal and addition are one transaction. With two, a crash between them would leave a smaller group
  and no record that it lacks a member.
- I first planned a `spare` field, then a reserved group name. Clients of 0.1.0 refuse unknown member
  fields, and its nodes would have put part types on that group. "No role" needs no new format.
- The spare executes itself again instead of gaining roles while it runs. Every component reads its
  roles once, at the start.
- The delay counts only while the voters have a quorum. Otherwise the slowest machine to boot after a
  long power failure would be replaced at once.

In the full fleet, with a delay of 60 s, the spare took over 71 s after a voter was destroyed, and had
fetched its group's 24 GB and joined etcd 139 s later.

## What I got wrong

The fault campaign found that for 1 to 4 s after the swap, the status combined the spare's new roles
with its old heartbeat, and showed an admitted voter. An administrator who then stopped two other
voters lost the quorum. A heartbeat now says whether its node has a role. A spare with a full disk
also volunteered, and could then never save its roles.
