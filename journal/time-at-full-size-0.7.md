# Where the time goes at full size, with admitted parts and relayed blobs

[time-at-full-size.md](time-at-full-size.md) has the layout, its arithmetic, and the runs of 0.6.0.

## The questions

1. Before the changes: does the code with the [account of disk space](disk-account.md) still fill four banks of
   2M rows on a disk of 24 GB, and which step of that fill waits for which? One machine cannot show it: one group
   with its replicas needs 110 GB of disk and memory, and links of 270 MB/s with their own cores. The smallest cluster
   is a slice of the full one: two storage groups with seven banks, 16 scoring machines, and 16 load machines.
2. After them: does the target fleet fill in 160 s, publish a storm in 64 s, serve a suddenly busy bank, and stay at
   its links' rate in an overload while nodes are killed? That needs the full layout.
3. Between the two, on the same slice: do the grants, the pacing and the relay, which were built on shaped local links, hold
   on jittery tunnels with banks of 2M rows?
