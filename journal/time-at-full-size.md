# Where the time goes at full size

## The question

Does the design hold the target fleet: 7,200 stations, 14,400 parts/s of `clustered` features, 100 banks
of 2M rows and 3,000 small ones, with merges, TLS and etcd? Where does the time go, and what breaks first
beyond that?

One machine cannot answer it. 20 of its 32 cores served 1,500 parts/s, a tenth of the rate, and the banks
need 500 GB of memory for two copies. The largest earlier runs had either today's traffic, or 200 nodes
with almost none. The placement of 3,100 part types, 7,200 stations' routes, and 35 replicas of one bank
have never run together.

## The smallest cluster that answers it

The virtual machines have 4 GiB for each core, and a disk of 24 GB. Their network is a software tunnel
on their own cores.

| Role | Arithmetic | Machines |
| --- | --- | --- |
| Scoring | 14,400 parts/s x (8 ms in the node + 4 ms in the tunnel) = 173 busy cores, and a machine holds 100 ms below half of its cores. About 300 replicas x 2.5 GB = 750 GB of memory and of disk | 48 of 8 cores |
| Storage | 100 banks x 4.7 GB x 3 copies = 1.4 TB, so a group holds 4 banks | 78 of 2 or 3 cores; 8 for the busiest banks |
| Load | 14,400 parts/s x about 6 ms for the client, TLS and the tunnel = 86 busy cores, which must not queue | 48 of 4 cores |

A first run on three machines checks the figures for one machine of each role. A bank of 10M rows needs
23 GB on one disk, so it is left out.
