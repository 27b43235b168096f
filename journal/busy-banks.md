# A suddenly busy bank, and placement by load

**Problem.** At [full size](time-at-full-size.md), an idle bank that got 1,440 parts/s had 90% refused for a minute,
and nodes served from 36 to 237 parts/s. One machine shows the first: 12 scoring nodes with links of 100 Mbit/s, and
a bank of 100,000 rows with two replicas that gets 87 parts/s, which fill six links. One copy takes 11 s.

Four delays added up. Demand counted only served parts, which a saturated link keeps few. One voter polled every 3
to 5 s, over a window of 10 s. The plan added 4 replicas, or one for 8 nodes, for each finished copy. And a plan of
over 64 part types could wait 8 s. [The manual](../docs/internals/placement.md) has the present rules.

## The timeline

Seconds from the first part, on five cores that the 15 nodes and the load share. The ranges are of about ten traced runs
at 100 Mbit/s with 12 nodes. They need grants and replicas that pass chunks on. With only this
entry's changes, the nodes refused nothing, so nothing was noticed, and 2 to 3% were scored as before.

| A node names the surge | Recorded | All ten downloads have begun | First and last replica in the route | Full service |
| --- | --- | --- | --- | --- |
| 1.9 to 2.7 | 0.1 to 0.4 s later | 2.5 to 3.8 | 14 to 16; 15 to 21 | Within 2 s of the last |

| Share scored in each 5 s, % | 0 | 5 | 10 | 15 | Until 120 s |
| --- | --- | --- | --- | --- | --- |
| 0.6.0, three runs | 13; 16; 11 | 0; 1; 2 | 1; 2; 1 | 0; 2; 1 | 0 to 5 |
| Now, five seeds; the two old links carry 33 | 33 to 38 | 28 to 33 | 29 to 37 | 97 to 100 | 100 |

The releases ran in turn, except that the first three new runs were consecutive. Up to 200 answers of each run were checked against a float64 scan. The limit is the
11 s of one copy. Of the other 4 s, one goes to the first refusal, and one to the rule that a surge must last.

| Other cases, one run each | Result |
| --- | --- |
| 300 Mbit/s, 6 nodes, 200,000 rows | Full service after 12 s, for a copy of 7. At 1 Gbit/s the one load process was the limit |
| 30 Mbit/s, 24 nodes | 12 replicas in one step, and full service after 22 s, for a copy of 14 |
| 20 Mbit/s | 9 replicas at 20 s and 12 at 29 s, for a copy of 16: the first second held too few parts. A part takes 0.34 s there, and 0 to 7% still missed their 2 s afterwards |
| 32 nodes and 71 part types, so the plan runs on a thread | 13 replicas, whose downloads began after 3.9 s |
| The cores are the limit: 4 nodes of one core, no limit on links | Recorded after 2.1 s, and in the route after 3.4 s |
| The first voter answers heartbeats, but cannot call the scoring nodes | The second recorded it after 3.8 s |
| One voter and four scoring nodes run 0.6.0 | Full service after 32 s. With all voters on 0.6.0, 45 s or more, since no chunks are passed on |
| All clients share a link that carries half of their parts; 20 nodes | 9 and 11 replicas in two runs, and no more in 60 s. They do not help: 12 to 47% were scored, of a possible 48 |
| 23 of 24 clients share one station's credential | 6 replicas instead of 12, and no more in 40 s |
| The parts stop | The 12 replicas became 2 again after 10 to 10.5 minutes |

## Options

**How the voter learns of it.** Polling 96 nodes each second would double the voter's traffic, and a push needs a new
call that scoring-only nodes may make. A name in the heartbeat needs neither, and the voter then asks only that bank's
replicas. Later voters simply do the same work later. A demand that is recorded is not written again, so they need no
lease, and no sign of the first one's progress.

**A link's load** is recorded as cores, so nodes of 0.6.0 keep the added replicas. The link's rate had to be stored:
new replicas at half of their links never learn it, so the demand would decay, and the overload would return every
10 minutes. I considered lowering the record by 30% at a time as a probe, but that is a slow oscillation.

**A slow link to a plant** looks like the node's own. Taking the highest rate that a node has ever seen fails when its
link becomes slow. Dropping the replicas again when they gain nothing could misjudge the moment at which the first new
one appears, and then never add any. I kept the bound alone.

**One planner on a voter** could use measured loads and keep state. But the nodes' own plan must stay for outages of
the quorum and for the upgrade, so that would be a second mechanism. Not built. With every node marked as 0.6.0, the
first version's plans equaled that release's in 3,200 random cases. Later changes affect only the replicas that are added.

## Placement by load

`experiments/placement_convergence.py --nodes 96 --banks 100 --rate 14400 --seeds 2` simulates loads of 10 to 30 s, and
plans that are up to 4 s old. Clients also prefer idle replicas, which it leaves out.

| 0.6.0; now | Loads | Seconds until stable | A node's lowest and highest parts/s |
| --- | --- | --- | --- |
| The load arrives | 156; 129 | 366; 183 | 105 to 221; 120 to 195 |
| An idle bank gets 1,440 parts/s | 26; 33 | Until its last download begins: 31; 1 | 119 to 225; 125 to 225 |
| It is idle again | 0; 9 | 14; 72 | 104 to 221; 96 to 191 |

With 16 nodes and 1,440 parts/s, the range went from 65 to 119 to 73 to 106, for 13 loads instead of 8. So an even load
costs some copies in a small cluster.

**Every node still plans every bank,** in 0.1 s for 3,100, and at most 3% of the time. It does so only after a change. What
kept it running was that 3,000 small banks made 600 to 850 moves for memory after each change of load, four at a time. They
now stay, unless they hold a tenth of a node's bytes, and the load's arrival takes 132 loads instead of 993.

## What failed

- **Adding replicas while a node is above 12.5%.** On 16 separate machines all nodes were, so 25 replicas became 62, filled
  the memory, and moved busy rows to the disks. 1,148 parts were then refused at the normal load. The rule was that of 0.6.0,
  but its slow steps had hidden it. The least share now follows the pool's mean. Replaying that run's demands through the planner
  gives 37 replicas in the steady state instead of 54, 47 after the overload instead of 74, and at most 3 banks on a node instead of 5.
  The busiest node is then at 1.4 times the mean instead of 1.15.
- **Capping that least share at 25%.** At full size, twice the load raised the mean from 55 to 94%. Replicas were added again,
  goodput fell from 14,000 to 9,600 parts/s, and rows went to the disks. A replay of those demands gave 104 loads, and 51 of 96 nodes
  above their budgets. Without the cap, and with no moves above a mean of 60%, it gives none. That was not rerun at full size. The
  price is an uneven load until the record decays, and fewer replicas for a bank that becomes busy in those 10 minutes.
- **Judging one replica at a time.** Moves had left a bank alone on 4 nodes at 82%, and a fifth would have been at 90%, so it got
  none, although 12 would be at 57%. A candidate is now judged by the bank's final share.
- **Placing a new cluster's configured replicas by their whole load** left a bank alone on two nodes, which one failure doubles.
- **Trusting each sample.** After a stall, clients reported their dropped parts at once, and a bank got 22 replicas instead of 13.
  A rise after the onset now needs two windows.
- **Letting the old replicas pass chunks on.** Their outbound queues delayed their grants, their links carried 9 MB/s of parts
  instead of 24, and the worst 5 s had 12% scored. When they sent none, three runs had 31 to 34%, with an equally fast copy.

## What stands in the way

**Other banks can still lose parts.** With 40 to 120 small banks that fill a tenth of all links, they lost 0 or 1 of 400 to 870
parts in five runs at different commits, and 2 to 13 in five. Where I sampled it, the worse runs had under one idle core during
the copy. With four banks of 2.4 parts/s
whose two replicas are both on the saturated nodes, they lost 81 of 697. Such banks now get another replica after 3.4 to 5.2 s, and
lost 1, 2, 13, 25, 75 and 120 of 418 or 523 in six runs. In the four that were traced, nearly all losses came before that
replica, so only a node's admission can prevent them. I did not establish why the last two were worse. Once refusals fell on the
busiest part type, two more runs lost 1 and 7, and one without such banks lost none.

**The busy bank's own excess is refused for one copy's time.** Keeping busy banks on other nodes' disks would end that, but
nothing tells which idle bank will be next.
