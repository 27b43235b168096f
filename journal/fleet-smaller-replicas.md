# The full fleet on 64 scoring cores

**Goal:** 30 `clustered` banks of 2M rows, 1,440 parts/s and a p99 of 100 ms on 64 scoring cores, with
one machine lost. Release 0.3.0 used 112. **It was missed.** No run stayed within 100 ms, and the fewest cores
that do were not found.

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

## What was tried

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

## Harder data

8 machines of 8 cores, with all three options, and every bank on 7 or 8 of them.

| Load | p50, p99 in ms | Notes |
| --- | --- | --- |
| One `diffuse` bank, 66 parts/s, 20 s | 77, 188 | 26 cores in use, storage nodes included |
| The same, 32 parts/s | 76, 156 | So no rate was found that meets 100 ms |
| 3 `overlapping` and 3 `clustered` banks, 727 parts/s for each kind: the first 10 s | 86, 242 and 61, 246 | A bank of 2,000 rows: 58, 234 |
| The same for 80 s: a node paused from 28 to 38 s, one killed at 51 s, all stations restarted at 70 s | Refusals: 22% and 11% | Hosts measured about 90% CPU; 0 of 876 patches wrong |

The last run did not recover between the pause and the kill: the p50 stayed near 1 s, and nodes lost each other's heartbeats.
The cause was not established. Repeated sends of refused parts on saturated links are the first suspect.

## Wrong guesses

- *The tunnel cannot carry 180 parts/s to one machine.* Plain TCP to 8 machines had a p50 of 10 to 21 ms and a p99 of 32 to 57 ms,
  by load machine (`benchmarks/network_floor.py`). That is still half of the target.
- *Without downloads the target holds.* Run E started after placement had settled. A bank of 2,000 rows had a p99 of 205 ms in it, so parts wait for the
  node or the network, not for their own search. Nodes used 16 ms of CPU a part, the tunnel about 6 ms more, and hosts took up to half a core from a machine.

## What remains

- **Placement converges slowly when memory is tight.** In a simulation of 16 nodes, the planner needed 56 loads in 7 rounds to add 13
  replicas; with 8 nodes of twice the size, 8 loads for 8. Raising the utilization threshold from 0.2 to 0.35 gave 32 loads.
- Downloads still compete with live parts.
- Surplus replicas stay until every planned replica of their bank is loaded, so slow convergence also holds memory and disk.
- Staged versions and prepared compactions are not bounded by the disk limit, and still filled disks.
- 60 replicas take 17 GB of each of 8 machines, so most compactions were postponed, and 6 banks started with 34 to 62% of their rows in bases.
