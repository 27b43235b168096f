# When an etcd directory is discarded

## The problem

Any three exits, other than by a signal or one of six resource errors, replaced the member. So did 30
seconds without an answer. With an older etcd ("invalid downgrade"), an intact directory was deleted
24 times in 30 s. A closed peer port had the same effect.

## Options

- **Lengthen the list of harmless errors.** The next unforeseen error deletes data again.
- **Start the same etcd on an empty directory as a control.** It succeeds after a downgrade, so it
  would blame the directory.
- **Never discard without an operator.** A corrupt disk would no longer heal by itself.
- **Discard only on listed evidence.** Chosen. An error that is missing from the list costs an
  operator's visit, and the status names it.

## Is the list long enough?

I damaged a stopped single member with 450 keys in 150 random ways for each release: a flipped bit in
a page's first 80 bytes, in the log or in a snapshot; a zeroed or random page; a truncated database.

| etcd | Exited, classified as corruption | Exited, other cause | Kept running | Silent for 5 s |
| --- | --- | --- | --- | --- |
| 3.4.23 | 94 | 0 | 56 | 0 |
| 3.5.30 | 88 | 0 | 61 | 1 |

A member that keeps running is left to the comparison of databases. The silent case was a damaged
log, which the node's own checksum covers before etcd starts.

The old timeout had covered one corruption that has no message: with too large a `consistent_index`,
etcd follows the log and skips every entry. That is now its own evidence: after a restart, the applied
index keeps up with the committed one while no transaction succeeds. A closed port, a stalled disk or
a paused process cannot produce that. A slow disk can, so [the evidence is now a skipped write](late-work.md#slow-is-not-corrupt).

## Versions

The node records the cluster's version beside etcd's data and compares it with `etcd --version` before
each start, so that an old etcd does not open newer data at all. Data from 0.2.0 has no record until
its first verification, and relies on etcd's message.

I assumed that a serving cluster knows its version. A new one reports 3.0 until its leader has asked
every member, and under load a node recorded that. After a restart it then refused etcd 3.4 for good.
Two of my test runs hung on this, and 400 restarts of a settled cluster did not reproduce it. A record
below 3.4 now counts as none.

Three real nodes went from 3.4.23 to 3.5.30, one at a time, and one of them back to 3.4.23 for 30 s:

| Case | etcd exits | Directories discarded | Status |
| --- | --- | --- | --- |
| Version recorded | 0 | 0 | `etcd_failing`, with the releases to install |
| Record deleted | 7 | 0 | `etcd_failing`, with "invalid downgrade" |

With 3.5.30 again, the node voted without a rejoin. etcd 3.6 is untested.
