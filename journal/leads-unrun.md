# Leads that nobody has run

Testers read these in the code, or saw them without following them up.

**Stations and clients**

- Seen: 99 identical blank frames calibrate on a distant bank, and parts of tiny spread inside the bank
  are refused as too young.
- Seen before downloads reported their progress: a proxy that buffers megabytes makes a slow export fail.
- A restarted download must overtake its earlier attempt within one timeout.
- A signal handler's calibration within a calibration deadlocks.
- An idle station that scores on the cluster notices a recovery only at its next poll, up to 10 s later.
- A station with a full disk keeps no signed removal, not even in memory.
- A station that met a deletion refuses the part type if the restored backup has it without a version.
- `discard_floor` needs an equal floor, so one that rose offline may stay in the client.
- The nodes' HTTP API does not check that URLs are UTF-8.
- `verify --version` through a stale node can take an old version for the head.
- `export --vector-ids` with a failing second path may overwrite a mounted first file.

**Operations**

- Seen: one corrupt etcd value makes a returning voter's whole old store unreadable, with its intact
  decisions. EMFILE or a slow start of etcd is taken for corruption too.
- Seen: scoring with a token for a lost part type waits 10 s, and does not name the loss.
- A withdrawal without an approval that is presented after a resend under another ID removes nothing.
- A node whose addition a recovery lost may never have its orphans listed.
- A second recovery restores the orphans of a node that has not searched its disk since the first.
- An orphan that is restored, lost and restored again may stay in a stopped node's `entries/undecided`.
- A recovery may drop its own node's deferred withdrawals for uploads that the newest store lacks.
- In a cluster that 0.4.0 restored, a part type created during the upgrade can get ledger format 3 while
  a node of 0.4.0 is down.
- A token for a name's first part type may reach a second one that is created with `--part-type-id`
  after a restore that lacks the deletion.
- A restore as root creates a missing lock file that the backup's user cannot open.
- No test covers a returning voter's unmatched retractions, or an interrupted `orphans discard`.

**Merging**

- The replication timeout is twice the merge's time, so a slow link and a merge of over 225 s together exceed 15 minutes.
- A scoring-only node of the storage site downloads one base of over 256 MiB at a time, also from a slow source.
- A merger that has failed once has no timeout for fetching later uploads.
- Several stations' near ties that are not near zero are admitted without a sample.
- A transient EIO on every copy of a held upload can count as its absence, which ends the review.
- Pinned versions have not run with a full disk, and `remove-node` treats a full node as a dead one.
- Seen once: 8 s after version 2, a full node answered an HTTP score without `min_version` on version 1.
