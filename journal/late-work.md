# Late work starts again elsewhere

**Problem.** A slow node cost more than a dead one. On 0.5.0, testers measured:

| Fault | Effect |
| --- | --- |
| Scoring saturates the merger, and two nodes are idle | Unpublished after 900 s; the merge got 5.5% of its core |
| The merger sends 1.5 Mbit/s, after a merge of 332 s | Still replicating after 902 s |
| One disk needs 0.5 s for an fsync, or one link has 2 Mbit/s | Publication took 21 to over 40 s instead of 3 |
| One disk needs 1.5 s for an fsync | Its node removed its own etcd member as corrupt |

Three timeouts existed (fetching, replication, remote tasks), two with a "once for a version" exception, because
a timeout that discards work never lets uniformly slow nodes finish. The target was twice the healthy time plus 10 s.

## The rule

Work is late 3 s behind half of its expected speed. It is not cancelled; it starts again elsewhere. Since nothing
is discarded, the exceptions have no purpose. Lead and lag are both capped at 3 s. Without the cap, a merge that
stalls at its end is late only after as long again, and the version takes three times its healthy time.

| Option | Why not |
| --- | --- |
| Another node starts once the oldest entry is 240 s old | It duplicates every healthy long merge, and misses the target for short ones by minutes |
| A deadline from admission's estimate | Unsampled uploads count at a worst case that is ten times the usual cost |
| **The merger reports its own lateness in its heartbeats** | Chosen. It knows its worker's CPU time and queue time (`schedstat`), and a heartbeat needs neither its disk nor etcd |
| A second lease for the second merger | The tail's lock would need a second owner with its own expiry, which 0.5.0 does not know |
| No lease in the commit's conditions | A store on old disks can give another tail the same revision |
| **The second merger takes the lease, and the first merges on** | Chosen. The lock still ends with the lease, and 0.5.0 sees an ordinary takeover. Each merger has a key of its own, which fences its commit |

Only a starting merger unlocks the tail. If running ones did, mergers with slow links would unlock each other's
rounds for good. A merger of 0.5.0 reports nothing, and keeps its own timeouts.

**CPU time.** [Scoring now yields first](#scoring-yields-to-the-deadline); the following remains for other programs. An unprivileged process cannot lower its niceness again. Pausing the scoring threads would lose no work, but
does not cover request handling or other programs, so the call starts again in a worker without niceness. That loses the
call's progress and yields about half of a saturated node. It happens only if the projected age exceeds 600 s, or the age 180 s, and the step has been starved for
a quarter of the work that it would lose.

**Downloads.** Racing two whole transfers halves the speed of a receiver whose own link is slow. A late read instead
continues at another source from its offset, and each source's late rate is remembered for 5 minutes. On a slow link of its own,
a receiver tries each source once.

## Avoiding a slow node

The rule alone makes every version pay 3 s and a second merge, and does nothing for a slow etcd leader or for the node that a client calls. So
each storage node reports a delay: that of its disk probe, or the round trip to its *fastest* peer, which is high only if its own link
is congested. It is slow at four times a majority's delay, so a node that the majority needs is never avoided.

## Results

Three nodes with etcd on two to four cores of a busy machine, single runs. Two clients that prefer the faulty node upload 50 and 4,000 rows of 256
dimensions, and wait for each publication. The fault begins during that load and lasts 30 s. Healthy, an acknowledgement takes 0.2 s and a publication
1.6 s, so the targets are 10.4 and 13.2 s. Cells give the longest acknowledgement and publication, in seconds.

| Fault | 0.5.0 | Now |
| --- | --- | --- |
| The merger's fsync takes 1.5 s | 3.2; 28.9 | 1.9; 4.6, and 3.9; 9.2 before manifests were forwarded |
| The etcd leader's takes 0.5 s | | 0.8; 6.6 |
| The merger's link has 2 Mbit/s | 0.2; 69 | 3.1; 5.7 |
| It has 256 kbit/s | | 0.9; 10.4 |
| A node receives 2 Mbit/s | | 7.5; 10.1, 4.8; 8.0 and 3.2; 6.3. Once **75.8**; 7.3 |
| Five nodes: the merger's fsync takes 3 s, and another has 2 Mbit/s | | 3.2; 5.7 |
| Five nodes: the merger's disk is full, and another's packets are dropped; the reverse | | 0.3; 4.4, and 5.5; 12.7 |
| Five nodes: the merger opens no connection, and another disk is full | | 3.2; **25.8** |

The 75.8 s did not recur under a trace. A request whose own connection loses packets, while probes are answered, would fit; a client now stays away from
a node that has refused it for its link. The gains were not separated further.

| Long merges, one core for each node | 0.5.0, by the testers | Now |
| --- | --- | --- |
| Scoring saturates the merger | Over 900 s | 161 s; 123 s without the load |
| Scoring saturates all nodes | 764 s | 223 s |
| The merger sends 1.5 Mbit/s after a merge of about 385 s | Over 902 s | 807 s |

## Wrong guesses

- **Forwarding the ledger's requests would do.** Each wait for a publication ends by reading the manifest, which any node serves and a slow
  one first stored. A fault campaign showed 23 s instead of 11.
- **A slow link is only slow.** Dozens of replication streams overflowed its queue, and the node lost its heartbeats and its etcd leader. It then no
  longer knew that it was slow, and accepted an upload of 4 MB that took 27 s. Transfers now take turns, and lost heartbeats on a delayed link count as congestion.
  Transfers that began before the delay showed are not stopped, so heartbeats are still lost while replication exceeds the link's rate.
- **A delay's cause stays the same.** A merger that had been starved for a moment, and then waited 35 s for a download, still reported a lack of CPU time. No busy node took over.
- **One etcd timeout may end a merge.** With a slow node in the only majority, almost every merge ended so. Transactions are now repeated for 30 s.

## Healthy merges were repeated

A merge without any fault took 868 s on cores that other programs shared, against 353 s for 0.5.0 on quiet ones, and a second merger had started.
After the fixes below, that merge took 278 s, beside 351 s for 0.5.0 on other cores at the same time (one run each).
A smaller workload has three nodes with etcd, a capacity of 30,000, and two uploads of 160,000 random rows of 256 dimensions: a first version and
a later one. The variants ran in turn, beside a test suite whose load fell over time, so wall times say little. Each cell is one run: wall seconds, CPU seconds of
all nodes' processes, and in bold the additional mergers.

| Cores | Version | 0.5.0 | The first rule | Now |
| --- | --- | --- | --- | --- |
| One for each node, busy | First | 29, 24 | 28, 24 | 29, 27 |
| | Later | 32, 27 | 30, 26 | 32, 30 |
| Four shared, busy | First | 35, 26; 17, 20 | 31, 27; 18, 19 | 21, 22; 17, 21 |
| | Later | 39, 31; 23, 28 | 32, 39, **1**; 24, 27 | 25, 30; 20, 28 |
| Four shared, half idle | First | 15, 28 | 10, 17 | 12, 21 |
| | Later | 18, 36 | 16, 34 | 12, 24 |
| Four shared with ten loops that spin for 8 s of every 10 | First | | 25, 23, **1** | 30, 24 |
| | Later | | 40, 50, **1** | 38, 33 |

CPU seconds vary by half between runs without a second merger, so only the count is firm: 3 of 8 versions on shared cores were merged twice, and now 0 of 8. One
repetition began although the four cores were idle for only 1.5 s in all. Three causes were found in the code, and each has a test; their gains were not separated.

- **The lag outlived its cause.** After starvation, one better sample made the merge "late, but not starved", which any node takes over, also on the same busy cores. A second
  deadline now counts waits for a core as work, and only that one applies while the worker is not starved.
- **The idle cores could be the merger's own**, just after its report. A node now needs two idle samples in a row.
- **Past an age of 180 s, some starved seconds restarted the running call** at a higher priority, and discarded minutes of work. No run above is long enough for that.

A merger that scoring saturates still loses its merge to an idle node: 48,000 rows were published after 25 s.

## Not solved

Release 0.7.0 replaced the turns by [pacing](link-pacing.md), and [fixed the second item](bugs/slow-link-stops-publishing.md).

- A client whose only endpoint is the slow node waits for that link, if replication saturates it.
- If the only majority includes a saturated link, etcd keeps losing its leader, and nothing may be published until the load or the fault ends.
  These two have no test. They depend on which packets a full queue drops, and at a rate that always fails, no implementation could pass.
- If other programs saturate the merger in the middle of a merge of 420 s, the call starts again at half speed, and the version takes over 15 minutes.

### Two faults among three nodes

Every majority then includes a faulty node. In three runs of each pair ([the table](../docs/benchmarks.md#longest-gaps)), a slow link beside
a slow disk published nothing for 180 s in all three, and beside a killed node in two. A slow disk beside a killed node took 170 to 210 s. Five
nodes passed all 30 runs. In the one log that I read, etcd often had no leader, most transactions timed out, and a version was committed about once a minute.

An fsync of 1.5 s exceeds etcd's election timeout of 1 s, so I tried 3 s, in single runs. Both pairs with the slow link still failed, the slow disk
beside a killed node took 207 s instead of 124, and a killed leader delayed a publication by 8 s. The default stays.

## Scoring yields to the deadline

Two things broke P5 by calculation. Admission counted three idle nodes as 1.8, and so accepted 756 s of one node's work. And a starved call started
again at half speed, so even 420 s could take 60 + 420 + 105 + 840 s.

| Option | Why not |
| --- | --- |
| Admit only what survives a restart at half speed | About 255 s, and a single upload may take 600 |
| Lower the running worker's niceness | It needs a privilege, and half of a node is too little for that upload |
| Start long merges at the priority of scoring | Every burst would raise the p99, also on a lightly loaded node |
| Raise the scoring threads' niceness | It cannot be undone, and such a thread holds the interpreter lock while it waits |
| **Admission counts one node, and the scoring workers pause** | Chosen. No work is lost, and it needs no privilege |

Only the chosen one was built. Scoring is limited once the remaining estimates need over 70% of the time left, or a starved merge is at risk. It keeps between
5 and 40% of the node. A model with the real tracker ends within 900 s for the longest backlog, the largest upload and all part types of a node; for the last,
their shared limit fell from 780 to 750 s. It assumes that the estimate is the true time, and does not add a failed merger to the saturation.

**Costs.** By calculation, a version of a burst on five idle nodes admits 1.8 times less work, and waits 60 s for it in place of 120. On a saturated cluster, the
merger refuses the parts that it yields.

One node on two cores, which six clients shared, merged 400,000 rows of noise into a capacity of 300,000. The clients saturated it from the 40th second. Single
runs, with the age for a starved merge lowered from 180 to 45 s:

| | Published after | Parts/s meanwhile |
| --- | --- | --- |
| Without scoring | 72 s | |
| The call starts again | Stopped unpublished after 263 s; other load joined at about 145 s | Not counted |
| Scoring yields | 136 s | 3.2, against 15.3 afterwards |

**Wrong guess: requests take a tenth of the node.** With a fixed limit of 40%, the first real run stayed starved, and restarted 11 s later; the clients and the handling of
their requests were on those cores too. The limit now falls while the merge is starved, and the call restarts only after 10 s at the minimum.

## The gap of 145 s

Once, with five voters, a replication took 138 s, and its part type acknowledged nothing for 145 s. The second follows from the first: a round that
had locked the tail kept the lock through its replication, for which no limit applied below 180 s. A late replication now loses an optional lock at once, and any lock
when the next node starts (`test_a_slow_replication_keeps_no_lock_on_the_tail`). Why that replication was slow is not known, as its logs are gone. Two idle timeouts of 60 s on
silent connections would fit, or one and the equally long wait for stragglers. A silent source is now left after 3 s.

## Slow is not corrupt

"It follows the log but executes nothing" was meant for a member with too large a consistent index, but it was inferred from timeouts, which a slow disk
causes too. The evidence is now direct: the member has applied the others' commit index, and its revision has stayed below theirs. A member whose revision advances is not even restarted.

- **"Future revision".** A lagging member's answer could fail an applied transaction with a message about corruption; it discarded no member. The check now repeats
  the read through the Raft log. I tested that with a mock, and did not provoke a stale read from etcd.
- **A corrupt page that exhausts the memory: confirmed.** With one flipped bit in a page's overflow count, etcd 3.4.23 reached a limit of 1.5 GB in 8 s. That
  exit counted as the machine's fault, and was retried for good. The node now checks the pages' sizes before each start.
