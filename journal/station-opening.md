# What a restarted station may judge

**Problem.** A station on an old disk passed a retracted defect whenever no quorum answered within
2 s of its start, even with a node up that knew the newer version. Conversely, a station with a
current disk stopped its line if an outage began between reading the head and loading it.

## The head at opening

| Option | Outcome |
| --- | --- |
| The first node that answers | Rejected: after a power failure, that is as likely the stale one |
| Every node, always | Rejected: one paused node delays each start by the timeout, and a shift change costs a handshake for each station and node |
| **A quorum read, then every node** | A healthy start costs what it did. Without a quorum it takes 2 to 4 s |

The check continues on a thread. With only a check in `inspect_part`, a station whose nodes answered
between two parts would still have refused the second.

A credential without a replica reads unsigned routes, because nodes of 0.3.0 refuse it the signed
head. It already relies on those nodes for every distance.

## `trust_stored_version`

The floor in memory rises to the head, and the stored floor only with a verdict or a loaded version.
So an outage can withdraw the head without ever going below a verdict. My first design withdrew it
whenever a part failed on both paths. A caller's short timeout, or a failing download beside healthy
nodes, would then have reopened the hole. The head is withdrawn only after 2 s without any node.

## A rebuilt cluster

A station believed "I am another cluster" only from a majority of its endpoints, so that a plant's
node could not stop a line. With as many plant endpoints as storage endpoints, no majority exists.

| Option | Outcome |
| --- | --- |
| Half of the endpoints is enough | Rejected: one plant node of two endpoints stops a line in any outage |
| Count only storage endpoints | Rejected: the station needs a signed member list, and may list few of them |
| **Nodes always sign their identity** | One answer is proof. The signature existed for restores |

The signed cluster must be younger than the station's, since any node can replay an older one. A
recently confirmed head of the station's own cluster wins, so a foreign disk on one node stops nothing.
The refusal lasts until the replica reads a head again: before, any answer to `/health` from a node
that was cut off ended it.
