# Runs on separate machines

These are the runs behind the manual of commit 0f6ea23, with their circumstances and missed targets.
[The benchmarks page](../docs/benchmarks.md) has the current figures.

Each figure is from one run, with one node on each virtual machine (AMD EPYC Zen 5, 4 GiB for each
core, disks of 25 and 8 GB), etcd 3.4 and TLS, at commit fce3fd7 unless another is named.
Latency counts from a part's scheduled arrival, and a refusal is a miss. Sizing applies
the results.

The hosts were shared, so speed varied between machines and runs. The network is a software tunnel
with a round trip of 2 to 3 ms, which runs on the machines' own cores. With plain TCP and no search,
the fleet's traffic alone has a p50 of 14 to 25 ms and a p99 of 28 to 66 ms, by load machine
(`benchmarks/network_floor.py`, on an earlier set of such machines).

## Running a scenario

Deploy the nodes. On each of `N` load machines, with synchronized clocks:

```sh
OPTIONS="--config client.toml --scenario benchmarks/scenarios/full-fleet.toml"
refbank simulate $OPTIONS --machine-index $I --machine-count $N --fill-only
refbank simulate $OPTIONS --machine-index $I --machine-count $N --start-at $UNIX_TIME
```

Collect the recordings; `refbank simulate *.recording` merges them into one report and plot. Use at
least 6 load machines, so that the stations of a line do not share a link.

## Full fleet

`full-fleet.toml`: 720 stations in lines of 6, 30 `clustered` banks of 2M rows with Zipf traffic,
15 minutes. All stations upload 4,000 vectors at 60 s, and restart at 480 s. Each cycles through 16
parts, half of them defective; nodes cache no results.

The cluster had 30 storage machines in groups of 5, five of them voting, 28 scoring machines and a
spare. Memory and disk set those counts. Each had 4 cores, or 8 in the busiest part type's group.
There were 20 load machines of 3 cores.

| | Target | Measured |
| --- | --- | --- |
| Parts per second | 1,440 | 1,444; none of 1,299,870 refused |
| Latency | p99 100 ms | p50 27 ms, p99 62 ms, maximum 265 ms |
| p99 of the worst 10 s | | 111 ms; 76 ms when all stations restart |
| Wrong answers | None | None of 7,367 patches compared with a float64 scan |
| CPU of refbank's processes, with etcd and merges | 24 cores | Mean 20.3, of which 15.1 on scoring nodes; 54 at the peak of the burst |
| Other CPU on those machines, mostly the network | | 15.7 cores |
| Upload to publication | p99 5 minutes | p50 53 s, p99 and maximum 169 s |

![Throughput, latency, CPU and uploads over the 15 minutes](../docs/images/full-fleet.png)

- The cluster had seen 90 s of load before. When that load first arrived, the busiest part type
  needed 45 s to get enough replicas; meanwhile the p99 reached 478 ms and 6 parts were refused.
  Configure its replica count in advance to avoid that.
- The disks were barely enough: five part types take 23 GB, and each compaction 2.5 GB more, so a
  symbolic link put one part type on the second disk. Three
  compactions filled one group's larger disks during the run, after its uploads were published.

## Failures and maintenance

The same cluster and load for another 11 minutes, in two consecutive recordings. All stations upload
1,000 vectors at 30 s. The target is no refusal, and a p99 of at most 250 ms in the worst 10 s.

| At | Event | Worst p99 | Redundancy restored, unaided, after |
| --- | --- | --- | --- |
| 35 s | A scoring machine is destroyed; three banks have one replica left | 98 ms | 30 s |
| 45 s | A voting storage machine is destroyed | 91 ms | 210 s, by the spare |
| 110 s | A scoring machine is paused for 40 s | 155 ms | 40 s, as it resumed |
| 160 s | A scoring node joins | 104 ms | |
| 180 s | A scoring node is removed | 119 ms | 65 s |
| 245 s | Rolling restarts of 30 storage and 26 scoring nodes, one of each at a time, for 7 minutes | 148 ms | |
| 480 s | All stations restart, with a pause of 5 s | 136 ms | |
| 580 s | The second recording starts with new clients, while the first downloads banks for its check | 191 ms | |

None of 963,907 parts was refused, none of 3,385 checked patches was wrong, and every upload was
published within 95 s, although one group's disks were full at times. No scoring machine had less than
2.6 GB of free memory in the first recording. The spare had a delay of 60 s
instead of 10 minutes. The restarts reached every node except the one that had just joined.

## Doubling the scoring machines

`one-part-type.toml --duration-seconds 30 --station-count S`, on scoring machines of 4 cores. Each
cell gives the parts served per second, and the p99 unless over 1% were refused.

| Offered for each machine | 2 machines | 4 machines | 8 machines |
| --- | --- | --- | --- |
| 96 | 192, 53 ms | 383, 79 ms | 767, 83 ms |
| 168 | 336, 79 ms | 671, 188 ms | 1,344, 111 ms |
| 204 | 407, 149 ms | 815, 367 ms; 9 parts refused | 1,633, 190 ms |
| 240 | 479, 154 ms; 459 in a second run | 892 | 1,791 |
| 276 | 464 | | |

Four times the machines serve 3.7 times the parts at saturation; the target is 3.5. The tail does not
scale as well: at 168 parts/s for each machine, only the smallest cluster stays within 100 ms. The
last column needed 17 load machines; with 8, the simulator fell behind, and at most 1,535 were served.

A station connects to its replicas when it opens. When 384 stations restarted together on 8 machines
and sent their first parts 5 s later, the worst 10 s had a p99 of 199 ms, and none was refused. When they
sent them at once, that p99 was 1.6 s and 10 parts were refused; with 8 load machines, 200 and 438.
A handshake costs a node 3.6 ms here, because the system's OpenSSL configuration prefers P-384. With
X25519, OpenSSL's default, it costs 0.4 ms. refbank follows the system's configuration.

## Plants

`plants.toml`: three plants, each with 2 scoring machines of 4 cores and 18 stations, on links of
100 Mbit/s and 80 ms. Six stations upload every minute. One plant is cut off for 5 minutes.

| p99 in ms | Before | During | After |
| --- | --- | --- | --- |
| The plant that is cut off | 48 | 50 | 55 |
| The others | 77, 56 | 66, 64 | 59, 74 |

No part was refused, and each of the 48 uploads was published once. The plant missed five versions,
and scored on the newest 14 s after reconnecting. In a run before 572cfaa, the center sent about
1.15 times one copy of the new blobs to each plant, control traffic included.

## Plants whose stations score

Six plants of 18 stations, each station on its own machine of 4 cores with a replica
of a 2M-row bank, at 2 parts/s for 610 s. Each plant has one relay of 8 cores, behind
100 Mbit/s and 80 ms. An hour's uploads arrive every 100 s, five times, and cause compactions. One plant's
stations reach no node for the whole run, and another's relay is killed after 390 s. Stations ran 344366c.
In two plants they were changed to download new bases from the relay, as [a comparison](distribution-compaction.md).

```sh
B="python benchmarks/plants.py"; BANK="--config client.toml --profile overlapping --output $NAME.jsonl"
$B fill $BANK                                                   # once, at the center
$B watch --site $SITE --probe-url $NODE_URL --process-id $PID --output $NAME.jsonl   # beside each relay
$B station $BANK --index $I --site $SITE --state-directory state                     # loads the replica
$B station $BANK --index $I --site $SITE --state-directory state --start-at $T --duration-seconds 610 --bare-seconds 32
$B publish $BANK --start-at $T --period-seconds 100 --update-count 5                 # at the center
$B report *.jsonl
```

| | Target | `clustered`, 36 stations | `overlapping`, 72 stations |
| --- | --- | --- | --- |
| Latency p50, p99, maximum | p99 30 ms | 6, 14, 38 ms | 15, **42**, 231 ms |
| Verdicts lost, also in the outage and without the relay | 0 | 0 of 43,920 | 0 of 87,840 |
| CPU a part over the bare search, median of the stations | 2 ms | 2.0 ms | **3.1 ms** |
| CPU a part for updates, at 36 times their usual rate | | 67 ms | 54 ms |
| Memory over the float32 rows: median, peak | 1.4, 2.2 | **1.5, 2.9** | **1.5, 2.9** |
| Restart to the first verdict: median, maximum | 10 s | 7, **14 s** | 7, **10.2 s**; without a network 9, **13 s** |
| Publication to use, slowest station, without new bases | 36 s | 27 and 36 s | 12 to **37 s** |
| The same, with new bases | 36 s | **57 to 76 s** | **91 s** |
| The same, for a plant without its relay | | | 119 s, for 18 copies |
| Bytes over the link, of one copy of the changes | 1.3 | 1.12 | 1.27 |

- Bold figures miss their target. The rows on updates, publication and bytes omit the two comparison plants.
- The link's bytes are all that the relay's machine received, its stations' requests included.
- Memory includes the interpreter, and 52 MB of test parts. These machines take 4 s to touch 1 GB of
  new memory, which slows restarts and rebuilds.
- Of 7,020 answers compared with a float64 scan, 20 differed, by 2.7e-7, all for one patch. Its last bits
  differed between the two machines that generated it. A central node gave the station's answer for
  the station's copy, and the scan's for the other.
- A plant's first copy, 2.5 GB, arrived at about 11 MB/s, and the relay received 1.08 times its size.

The same stations and parts then scored on their plant's node, for 96 s without updates. The local
figures are those of the last 32 s above, also without updates.

| | `clustered`, local | On the node | `overlapping`, local | On the node |
| --- | --- | --- | --- | --- |
| Latency p50, p99 | 5, 12 ms | 24, 70 ms | 15, 44 ms | 57, 186 ms |
| CPU a part, station and node | 13 ms | 14 ms | 55 ms | 59 ms |
| Bytes a part inside the plant | None; a station receives each change | 835 kB | None | 835 kB |

## Many subscribers

`python benchmarks/subscribers.py --subscriber-counts 720 7200`, on one machine of 8 cores: 3 voters, a relay
in each of 4 plants, and 3 small banks with a version every minute, for 120 s. A replica is a whole
`Station`; a subscriber only follows the head, fetches and reports. The figures are sums over the voters.

| | None | 720 replicas | 720 subscribers | 7,200 subscribers |
| --- | --- | --- | --- | --- |
| Cores, with etcd and merges | 0.29 | 0.31 | 0.32 | 0.32 |
| API requests a second, without those of other nodes | 0.2 | 0.2 | 0.2 | 0.2 |
| Metadata operations a second | 8.9 | 9.0 | 8.9 | 8.8 |
| Blobs sent, kB/s | 0 | 1.8 | 7.5 | 1.8 |
| All bytes read and written, files included, kB/s | 476 | 513 | 1,150 | 852 |
| From publication until all have followed | | 15 s | 6 s | 14 s |

The stations' reports are the one load on a voter that grows: about 0.6 kB for each station and minute,
and again for each version, in batches.

## Data that prunes less

`one-part-type.toml --profile P`: 48 parts/s on 6 scoring machines of 8 cores.

| Profile | Cores in use | p50 | p99 | Cores for 1,440 parts/s, calculated |
| --- | --- | --- | --- | --- |
| `overlapping` | 3.0 | 54 ms | 115 ms | 90 |
| `diffuse` | 20.1 | 151 ms | 311 ms | 600 |

Neither meets 100 ms on these machines.

## Growth

`growth.toml`: banks of 1,000 rows, 0.01 parts/s for each station, and one simultaneous upload of 100
vectors from every station. Half of the nodes store, in groups of 5. Each has 1 core, and each of the
5 voters 2. Traffic is the mean of what an idle node sends over 130 s. Measured at a9d5024, and the
burst on 200 nodes at 0c29b17, for 80 s.

| | 40 nodes | 200 nodes |
| --- | --- | --- |
| Stations, part types | 1,440, 20 | 7,200, 100 |
| Upload to publication, maximum | 24 s | 58 s |
| Refused parts, failed uploads | 0, 0 | 0, 0 |
| Scoring node | 4 kB/s | 2 kB/s |
| Scoring node that relays heartbeats | 17 kB/s | 16 kB/s |
| Storage node | 22 kB/s | 20 kB/s |
| Voter, with etcd | 49 kB/s | 51 kB/s |
| etcd on a voter: idle, and during the burst | 0.04, 0.20 cores | 0.05, 0.52 cores |

## The first bottleneck at 14,400 parts/s

This is a calculation from the full-fleet run, for 7,200 stations and 100 part types of 2M rows.

| Resource | Measured | Needed | More machines help |
| --- | --- | --- | --- |
| Scoring CPU | 10.5 ms a part | 151 cores | Yes |
| Query traffic | 819 kB a part | 94 Gbit/s | Yes, in the plants |
| Memory for two replicas | 2.5 GB each | 500 GB | Yes |
| Sending a rewritten bank to its replicas | 8 replicas in 53 s | About 60 replicas: 400 s | A larger storage group |
| **Merging the busiest part type's burst** | 712,000 rows in 59 s | 5.5M rows: 460 s | **No** |

With Zipf traffic, the busiest part type has about 1,400 stations. The root of its merge takes 57 of
those 59 s and runs on one machine. If every station uploads 4,000 new vectors at once, the last two
rows together take freshness past 5 minutes at about 390 stations on one part type. Admission control
then delays acknowledgements, so P5 should still hold while the vectors wait in the stations'
outboxes. An hour has room for 43M rows, and small versions are compacted in the background, so
spreading the uploads over the hour removes this limit.
