# How stations learn heads and where they fetch

**Problem.** 720 to 7,200 stations must learn each head within seconds and fetch its blobs, without
loading the voters, and without sending a copy for each station over a plant's link.

| Option | Outcome |
| --- | --- |
| Stations watch etcd | Not built. They would need access to it, and every watch loads a voter. |
| Stations join the heartbeat tree | Not built. Every node would carry every station's state. |
| Stations poll the quorum's head | Not built. One transaction for each poll. |
| A long poll at any node, answered from its catalog | Chosen. Heartbeats already bring the catalog to every node. |
| Stations exchange blobs among themselves | Not built. Each would need a listener and a certificate. |

**The age of an answer.** A catalog can be stale without its node knowing. Each voter therefore reads
one key from a quorum every 3 s, and heartbeat replies pass the age on, so no clocks are compared. A
station whose node's knowledge is over 15 s old asks the others.

**One relay for each plant and part type**, by rendezvous hashing over the site's live nodes. The plant's
scoring nodes already used that choice, so stations and nodes share one copy. Spreading stations over a
plant's nodes would also send one copy, but would put every bank on every node's disk.

**Falling back is expensive.** While the relay restarts, 18 stations would each download from the
center. So a station retries its site for 10 s, and probes it every 3 s while it downloads elsewhere.
A relay that is rebuilding a base, or has not reached the requested offset, answers 429, which a station
repeats for 5 minutes. I first had it cut the response instead; a station ahead of a new relay then
went to the center.

**Reports** went to one storage node of the part type, one request for each station and minute, and
one more for each version. Keeping them on the plant's node would cost the voters nothing, but could not
detect one station ID in two plants, and a plant's node could invent any station. They now travel in
batches, each with its station's token. A report of a station that scores locally lasts a day: with
10 minutes, the alert on a retraction would have ended while the station was still cut off.

**The cache** first kept a tenth of the disk free. The test machines' disks showed 252 GB with 24 GB
free, so every relay evicted its bank two minutes after fetching it, and nothing failed until the next
compaction. It now keeps the reserve that compaction keeps.

## The voters' load

`python benchmarks/subscribers.py --replica-counts 0 720 --subscriber-counts 720 7200 --process-count 6`,
one run on one machine of 8 cores. The figures are in [fleet.md](runs-fleet.md#many-subscribers).

What still grows with the stations is the size of the report batches, about 0.6 kB a report, and of the
status. The benchmark's subscribers share one token, so a voter verifies it once. With a token for each,
it verifies each once, at about 0.1 ms, and caches 32,768.

My first attempt had not loaded and followed 720 replicas after 9 minutes. They had found each other as
stations of one PC, and the likely cause is that each polled one download lock 50 times a second. Each
now has its own sharing directory.
