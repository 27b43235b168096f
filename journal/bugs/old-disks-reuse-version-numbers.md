# Old disks issued a version number twice, although a witness was running

**Found by** the developers, and reproduced by independent testers of storage and of the history.

**How it showed.** Voters that started from snapshots without a recovery published pending uploads at once,
under numbers that they had issued before. A running station reported the rollback only afterwards. A plant's
node never did: it followed the new history as soon as its revision was higher. A returning voter kept its
lost versions as orphans, and the cluster then reused their numbers.

**Cause.** Only stations presented evidence, and nothing waited for them.

**Fix.**

- After a cold start, merges wait 25 s (`server/cluster/witness_wait.py`). A rolling restart does not wait.
- Every node that does not vote presents its signed heads when the running voters change, also if it
  returns late (`server/ingest/head_witness.py`).
- A voter raises `Head.next_version` above its lost versions before it discards them. It does not stop
  publishing, because it holds their entries, and may be a fork's node.

Without a witness, nothing can tell old disks from a power loss: see [the proof](../../docs/proofs/old-disks.md).

**Rejected:** numbering by the clock after every cold start. It needs no wait, but every power loss would
leave a gap, and a bank that lacks a retraction would pass every client's floor.

**Cost.** The first version after a cold start or a recovery comes 25 s later. A scoring-only node may make
one more call, which has an effect only with a head that the cluster has signed and lost.

**Tests.** `tests/faults/test_witnesses.py`. Its last test, without a witness, is expected to fail.

**Release audit.** The proof covers the script's three violations: its only witness stays down, and its last client is new.
