# The history index

**Problem.** Every upload asks whether its (station, sequence) or (station, digest) is already in
the ledger, and a missed duplicate breaks exactly-once. The answer comes from a local index of up
to a year of versions. A flipped bit or a truncated file must never change it, nodes are never
closed cleanly, and merge workers open the same directory.

| Option | Outcome |
| --- | --- |
| SQLite with a file checksum written at clean close | Not built. There is no clean close, so it would always be rebuilt. SQLite also has no page checksums: a page that rots while the node runs gives a wrong answer. |
| Rebuild from the blobs at every start | Not built. It reads two files per version: 2 million files for 30 part types after a year. |
| Tables in memory, loaded from a log of checksummed frames | Chosen. |

A contribution takes 120 bytes of memory; its full record is read from its verified ledger chunk.
Lookups are NumPy scans, with no hash table or B-tree. A frame's bytes and offset depend only on the
chain, so the node and its workers write the same log with `pwrite` and need no lock, fsync or
truncation.

`python benchmarks/storage.py history` (6 contributions a version, a bank of 1,000 rows of 4
dimensions so that only the bookkeeping shows, files in memory, one run on a busy machine):

| Versions | Draft, ms | Open, ms | Duplicate check, ms | Row IDs, ms | All removed IDs, ms | Manifest, bytes |
| --- | --- | --- | --- | --- | --- | --- |
| 100 | 19 | 1.3 | 0.2 | 1.2 | 6 | 2,394 |
| 1,000 | 32 | 14 | 0.3 | 1.6 | 43 | 3,312 |
| 10,000 | 32 | 102 | 1.2 | 1.4 | 338 | 3,513 |
| 35,040 | 26 | 244 | 1.9 | 0.8 | 571 | 3,377 |

**Wrong guesses.**

- I opened the index for every draft, since opening is cheap. After 7,000 versions that was 70% of
  a small draft, so a worker now keeps it open. That added a bug: after a disaster recovery the
  worker kept the lost versions and refused every draft. It now drops the index on a conflict.
- The contribution ID's key had 64 bits. A station could find a collision among its own uploads
  with 2^32 hashes and stop publishing, so it has 128.

**Rows of old versions.** Replaying every version's row changes grows without bound. A record lists
all IDs whenever the replay since the last such record costs twice that, which keeps the row-ID
column flat for at most 4 more bytes per changed ID, plus 2 kB a version.

**Scattered reads.** Repair reads single rows from all over the history, and hashing a 4 MB blob for
1 kB is 4,000 times too much. Each row is followed by a 64-bit multilinear checksum that NumPy
computes for a whole batch. I used `pread` and not `mmap`, because a truncated file would end the
node with SIGBUS.

I then spread the reads over the merge's threads, after a measurement on 4 overloaded cores that
showed no harm. In the full-size profile, reading was 46% of the drafts: each short `pread` releases
the GIL and queues to get it back. Measured again, in microseconds per row from the page cache:

| Share of the rows read | 100% | 25% | 5% | 2% |
| --- | --- | --- | --- | --- |
| 1 thread | 0.3 to 1.3 | 0.6 to 0.7 | 1.2 to 1.4 | 1.6 to 1.7 |
| 8 threads | 0.4 | 2.8 to 3.0 | 7.1 to 7.2 | 7.9 to 10.8 |

End to end, an hourly draft took 5.5 to 5.7 s before and 5.2 to 6.6 s after, with other changes and
another machine load in between, so those runs show no gain. Reads from a cold disk are unmeasured.
A kernel that releases the GIL later made threads pay; see [coreset-root.md](coreset-root.md).
