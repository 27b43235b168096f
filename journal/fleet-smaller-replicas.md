# The full fleet on 64 scoring cores

**Goal:** 30 `clustered` banks of 2M rows, 1,440 parts/s and a p99 of 100 ms on 64 scoring cores, with
one machine lost. Release 0.3.0 used 112. The first series of runs missed it by far. After its causes were fixed,
[the second](#the-second-series) met it in two of three runs.

## The first series

Each figure is from one run on shared virtual machines (AMD Zen 5, 4 GiB a core, disks of 24 and 8 GB) with TLS: 36 storage
machines in groups of 3, and 20 load machines. The network is a software tunnel on the machines' own cores.
All stations shared one credential. Each of the 720 stations uploaded 1,000 vectors, except in run E, where 240 did.

| Run | Scoring machines | Options below | p50, p99 in ms | Refused | Notes |
| --- | --- | --- | --- | --- | --- |
| A | 8 of 8 cores | 1 | 70, 1,242 | 0 of 90,927 | Cold start; one machine lost 40% of its time to its host; 14 of 20 recordings |
| B | 8 of 8, one destroyed | 1 | 169, refusals | 3.8% | Nodes kept seeing each other as unreachable |
| C | 16 of 4, one destroyed | 1, 2 | 44, 438 | 0.17% | Each 10 s after the first 30: p99 182 to 212 ms |
| D | The same | 1, 2, 3 | 36, 368 | 0.04% | Each 10 s: 113 to 160 ms before the loss, 257 to 438 ms after it |
| E | The remaining 15 | 1, 2, 3 | 45, refusals | 1.0% | Placement had settled; only one part type had over 1% refused |

No checked answer was wrong (11,560 patches in B to D), and every upload was published.

### What was tried

1. **Placement ignored the disk.** A node with a full disk left the plan with all of its banks. The others downloaded them,
   filled up and left too. This happened twice in two attempts, on 20 and on 8 machines. A node now reports the shards that fit,
   and starts no other load. It did not recur.
2. **One late heartbeat moved a node's banks.** Interruptions of a second started downloads of 2.3 GB, which cannot be cancelled, and which
   congest the links that carry the heartbeats. In run B each node logged 32 to 50 of them. An unreachable node now stays in
   the plan for 6 s. The next run also had other machines, so the effect of this alone is unknown.
3. **Downloads competed with live parts.** A profile showed the event loop's thread at 100% of a core, decrypting a
   download, beside four workers at 27% each. A limit of 30 MB/s while a node scores was tried. The p99 before the loss fell from about 200 to 140 ms.
   **After the loss it was higher than without the limit.** The likely cause is that banks keep a single replica for longer. In run D, storage
   nodes also still served some banks, after a restart of all scoring nodes. The limit was not adopted; its code is in the reverted commit "Limit a node's downloads of shards while it scores".

### Harder data

8 machines of 8 cores, with all three options, and every bank on 7 or 8 of them.

| Load | p50, p99 in ms | Notes |
| --- | --- | --- |
| One `diffuse` bank, 66 parts/s, 20 s | 77, 188 | 26 cores in use, storage nodes included |
| The same, 32 parts/s | 76, 156 | So no rate was found that meets 100 ms |
| 3 `overlapping` and 3 `clustered` banks, 727 parts/s for each kind: the first 10 s | 86, 242 and 61, 246 | A bank of 2,000 rows: 58, 234 |
| The same for 80 s: a node paused from 28 to 38 s, one killed at 51 s, all stations restarted at 70 s | Refusals: 22% and 11% | Hosts measured about 90% CPU; 0 of 876 patches wrong |

The last run did not recover between the pause and the kill: the p50 stayed near 1 s, and nodes lost each other's heartbeats.
The cause was not established. Repeated sends of refused parts on saturated links are the first suspect.

### Wrong guesses

- *The tunnel cannot carry 180 parts/s to one machine.* Plain TCP to 8 machines had a p50 of 10 to 21 ms and a p99 of 32 to 57 ms,
  by load machine (`benchmarks/network_floor.py`). That is still half of the target.
- *Without downloads the target holds.* Run E started after placement had settled. A bank of 2,000 rows had a p99 of 205 ms in it, so parts wait for the
  node or the network, not for their own search. Nodes used 16 ms of CPU a part, the tunnel about 6 ms more, and hosts took up to half a core from a machine.

### What it left

- **Placement converges slowly when memory is tight.** In a simulation of 16 nodes, the planner needed 56 loads in 7 rounds to add 13
  replicas; with 8 nodes of twice the size, 8 loads for 8. Raising the utilization threshold from 0.2 to 0.35 gave 32 loads.
- Downloads still compete with live parts.
- Surplus replicas stay until every planned replica of their bank is loaded, so slow convergence also holds memory and disk.
- Staged versions and prepared compactions are not bounded by the disk limit, and still filled disks.
- 60 replicas take 17 GB of each of 8 machines, so most compactions were postponed, and 6 banks started with 34 to 62% of their rows in bases.

## The second series

Before it, [placement](fleet-placement.md) learned to keep banks in place, [downloads](fleet-downloads.md) moved to worker processes, and
the node got [a new receive path](node-workers.md) and a faster search. Their single effects on these machines were not measured.

There were 36 storage machines of 4 cores in groups of 3, and 24 load machines of 3. The 64 scoring cores were 4 machines of 6 and 8 of 5:
the disks of 8 machines barely hold the banks, and the budget of a 4-core machine holds only 4. Three scoring machines and one load machine
were replaced for their steal time, but others then lost up to 2 cores for tens of seconds. The seed was new, and each station had its own credential.

The scenario was `full-fleet.toml` for 130 s, with 2 parts/s and 8 distinct parts for each station, and no drop-outs. All stations uploaded 1,000 rows
at 10 s. At 40 s, a machine with one of the three busiest banks was cut off; in run K it was destroyed. A second simulator sent 36 parts/s to six banks
of 2,000 rows, the *floor*. The bare search is one thread's CPU time on the idle scoring machines: 5.4 ms for `clustered` (4.0 to 8.0 by machine),
28 for `overlapping` (24 to 35) and 181 for `diffuse` (151 to 216).

| Run | Cores | Circumstances | p50, p99, worst 10 s in ms | Floor | Refused | Cores in use: nodes; whole machines |
| --- | --- | --- | --- | --- | --- | --- |
| F | 64 | The first load on a new cluster; no uploads or loss | 24, 76, 103 | 78 | 0 | 10.7; 16.5 |
| G | 64 | | 26, 157, 263 | 180 | 0 | 11.6; 17.9 |
| H | 64 | With the two changes below, as are all later runs | 23, 65, 100 | 49 | 0 | 12.1; 19.6 |
| I | 48 | 75 s after two more nodes were killed | 42, 582, refusals | 140 | 1,376 of 187,080 | 15.6; 22.5 |
| J | 64 | A load machine failed; the other 23 sent 1,379 parts/s | 24, 71, 118 | 57 | 0 | 12.8; 21.5 |
| K | 64 | 23 load machines, 60 s after the end of J | 27, 234, 522 | 105 | 0 | 14.1; 21.8 on the survivors |

In G to K, none of 17,347 checked patches was wrong, and every upload was published within 67 s. Download workers took another 0.4 to 1.2 cores.
In the three logs that I read, no loaded node was ever taken for unreachable; the first series had 32 to 50 such events on each node.

### Run G: two replicas on slow machines

The banks with the highest p99 were on three machines that lost 1 to 2 cores to their hosts from 30 to 80 s. Two defects let that set the fleet's p99:

- **I had raised the utilization threshold from 0.2 to 0.25, which was the wrong direction.** A node holds 100 ms at half of its cores, but demand counts only
  the searches, about half of what the machine spends. The busiest part type kept two replicas at 360 parts/s, on machines that were 40 to 45% busy
  while another was at 13%. The threshold is now 0.125.
- Clients ignored a machine's slowness unless its workers were busy. See [replica choice](replica-choice.md#a-machine-that-is-slow-outside-of-its-workers).

Run H also had less steal time, one replaced machine, and workers that were no longer pinned, so its gain is not that of these changes alone.

### Run K: a compaction without room

Repeated uploads had made the busiest bank due for a compaction, whose version was committed at 76 s. That bank's p99 was 382 ms; 27 of the 29 others stayed
under 150. On each of its five holders, the available memory rose by 2 GB and fell again over about 25 s, while the node's CPU use went from 0.8-1.6 to about 2 cores.
A node loads new rows beside the old ones only if twice their size and a reserve of 2 GiB are available, and these had just over 6 GB. So all replicas switched to
the codes alone at once, dropped the old rows, and then read the new ones. **This is not fixed.** The rows would have fitted; a smaller margin needs a test of
concurrent loads. The run's other 10 s periods had a p99 of 87 to 139 ms, with more steal time, and with the node that J had cut off still loading.

### Run I: 48 cores

The p99 was 128 to 175 ms before the loss. The machines that I examined used 45% of their cores then, and 65% while they fetched the lost banks. The 43 remaining cores have budgets for the rows of 50 replicas and
held 63, so a part cost 10.9 ms instead of 8.4, and disks read up to 400 MB/s. Disks had as little as 1.4 GB free: one download was refused, no node left the plan, and one bank
had a single replica at the end. A settled cluster, larger disks and sizes between 48 and 64 were not tried.

### Half `overlapping`

Four `overlapping` banks with 372 stations, and 26 `clustered` ones with 348, ran on those 12 machines and 8 more of 8 cores, the best of 10 by steal time. The four had 10, 6, 4 and 4
configured replicas, and the planner added more. Five stations uploaded 4,000 rows every 10 s. The nodes used 32.8 cores, and their machines 43. None of 223,110 parts was refused,
and none of 4,429 checked patches was wrong. Fewer cores were not tried.

| p99 of 10 s, in ms | `overlapping` | `clustered` |
| --- | --- | --- |
| The first 50 s | 77 to 86 | 53 to 65 |
| A node is paused for 10 s; the 10 s after it | 140; 95 | 64; 108 |
| A node is killed | 94 | 65 |
| All stations restart, and resume after 5 s | 104 | 138 in the worst sliding window |
| All 160 s; the floor was 62 | 94 | 72 |

### `diffuse`

One bank was on all 8 machines of 8 cores. A part takes 265 ms of CPU there, so at least 33 ms on one machine, and the floor's median is 22 ms.

| Parts/s, for 30 to 40 s | Lines of 6: p50, p99 in ms | Independent cameras |
| --- | --- | --- |
| 64 | 69, 191; with merges 68, 217, and none of 970 patches wrong | 58, 126 |
| 16 | 67, 160 | 60, 123 |

The rate hardly matters, and the lines do. Six stations choose at the same instant, so their probes see the same queues. With random choices, 12% of the parts share
a machine with two others of their line, and 1.6% with three, which makes 22 + 4 x 33 = 154 ms. Without lines the target is still missed: the floor's p99 is 82 ms beside
such searches, and one search adds 33 ms or more. It would take one search across several machines. Why eight threads need 1.5 times the CPU time of one was not established.

### What remains

- A restart of all scoring nodes at once makes storage nodes stand in, and takes over a minute to settle.
- A node that was cut off for 90 s held no bank 30 s after its return. It probably dropped them for the loads that it had planned while alone.
- When nodes join, the heartbeat tree shifts, and a storage node that gets new parents seems unreachable for one heartbeat.
