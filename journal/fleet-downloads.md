# Downloads beside live parts

Release 0.7.0 has replaced the worker by [threads that exchange chunks](chunk-swarm.md).

**Problem.** In [the fleet's runs](fleet-smaller-replicas.md), a profile showed a node's event loop at
100% of a core, decrypting a download, beside four workers at 27% each. `ssl` exchanges the GIL for each
record of 16 kB, and the same loop answers the heartbeats.

| Option | Result |
| --- | --- |
| A limit of 30 MB/s while the node scores | A lower p99 before a machine's loss, and a higher one after it. Reverted |
| A thread with blocking `ssl` | Not built: it frees the loop, but exchanges the GIL as often |
| OpenSSL through `ctypes`, as on the server's side | Not built: it would need its own certificate check and HTTP parser |
| **A worker process of the kind that runs merges** | Built. The sender names the size, and the node hands a large blob to a worker, which asks again |

A node of 3 shared cores scored 100 parts/s on a bank of 2,000 rows, with TLS over loopback, while it
fetched and loaded a bank of 2M rows. Three runs alternated:

| | p99 during the load, ms | p99 after it | Seconds until the bank answers |
| --- | --- | --- | --- |
| On the event loop | 53, 55, 36 | 16, 18, 16 | 14, 15, 15 |
| In a worker | 25, 28, 34 | 18, 19, 20 | 17, 16, 20 |

Three transfers stay on the loop: blobs of up to 4 MiB, for which a worker costs more than it saves; a storage
group's copies of uploads, for which an acknowledgement waits; and a plant node's resumable downloads, which its link limits.

## The disk

Placement limited the banks of a node, but staged versions and prepared compactions arrive without asking it. Instead of
an estimate at each caller, the download itself now checks the real size against the free space. Cached bases arrive one at
a time, so that check is exact. A node whose head does not fit declines only that bank for 30 s; a failed
write would have removed it from the plan with all of its banks. Shard limits also leave room for reserved compactions.
