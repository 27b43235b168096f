# The two metadata stores

## etcd

**Authoritative reads.** etcd 3.4 can answer a read-only transaction with stale data, so reads must
pass through the Raft log. Putting a dummy key would add a revision and database growth for each
read. Deleting an absent key makes the transaction a write for etcd, and changes nothing.

**Failover.** A write that timed out may still commit, so it is never resent. To make that rare,
each request asks the member to refuse it at once if it has no leader; that refusal, a learner's
refusal and a failed TLS handshake (1 s, which is how a paused member looks) are certain, and move
on to the next member. Reads are hedged after 0.7 s. A slow member goes to the end of the list for
10 s. With 5 members on 4 shared cores, a write through the node's proxy took 8.1 ms at the median
and 16.1 ms at p99 (300 writes).

**Failures found by the tests.**

- The gateway of 3.4.16 refuses responses above 4 MiB; that of 3.4.23 does not. A long ledger tail
  could never have been read, hence never merged. Prefixes are now read in pages of 500 keys at the
  transaction's revision.
- Clearing a space alarm began with an empty transaction to learn the revision. Above the quota,
  etcd refuses even that, so the alarm stayed. The test had passed once, presumably because one
  member was still below the quota. The revision now comes from the status call.

etcd 3.5 is not in Debian 12 or conda-forge; later runs took it from newer Debian releases.

## SQLite

With `synchronous=FULL`, the write lock is held during the fsync, and a process that receives
SIGSTOP then blocks every other node until it resumes. The store commits with `synchronous=NORMAL`
and fsyncs the write-ahead log afterwards, outside the lock. Another process can then see a commit
that is not yet durable, so a reader also fsyncs before it returns a revision that is new to it. The
window is smaller, not closed; I did not measure it. A writer process outside the node's process
group would close it, at the price of one more process for each node.

A deleted file would silently restart at revision 1 and reissue version numbers. Each node therefore
records the last revision that it saw, and refuses admission below it.
