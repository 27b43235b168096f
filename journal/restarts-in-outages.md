# A restart beside a node that knows a head but cannot serve it

**Problem.** A plant's link failed while its node was downloading an ordinary version. Running stations
went on. After a restart, 4 of 4 inspected nothing until the link returned, also with
`trust_stored_version`: each raised its floor to the head that the node named. Stopping that node made
the trusting ones work.

A restarted station asks the nodes because its disk may be an old image. It may ignore a head only if
it can show that no earlier verdict used it.

| Option | Outcome |
| --- | --- |
| Raise the floor only to a version that a reachable node holds | Chosen for `trust_stored_version`. Not for others: a station fetches from the center after its node has failed for 10 s, so it may have judged on a version that the node lacks |
| A copy of the floor that a reboot erases | Rejected: it proves nothing after a power cut or in a new container |
| The node remembers each station's last reported version | Rejected: a node that was paused while the station used the center would vouch for an old version |
| The station deposits its floor at a node that has no quorum, and raises the deposit before its floor | Chosen |

Deposits exist only during an outage, so an ordinary version costs no request. They stay in memory,
because a station may reach a higher version while the node is down. A station uses a deposit only to
keep its own floor, so a node cannot give it a false digest.

**Result.** In the same scenario (2 Mbit/s, the outage 1.5 s after the publication), 4 of 4 stations
passed parts 9.6 to 10.7 s after their restart, against 10.7 to 10.9 s if the download had finished.
One run each.

**What remains.** A station that was off when the outage began, or whose node has restarted since, has
no proof and waits. A node that a station cannot reach while it raises its floor keeps the lower
deposit; it is then a stale node, for which P2 already makes an exception.

**Wrong guess.** A test waited until "the plant's node" knew the head by asking through a client with
that one endpoint. The survey follows the sources that a node names, so the center answered.
