# One kind of confirmed record

## The problem

Evaluation parts, registered defects and audit entries must be as durable as a contribution. The removal
set had just replaced five side tables, each with its own path through backups and recoveries, and three
more kinds of data would have brought those back. In 0.5.0 an approval's author was only in one node's log,
and a resize or a new credential had none.

## What was built

| Step | A part type's records | The cluster's own: credentials, and changes to part types |
| --- | --- | --- |
| Commit | A tail entry, below `records/`. It fails a running commit | A key below `audit/`, in the transaction of the change |
| Confirmation | The blob and an entry copy on a majority of the group | An entry copy in `audit/` on a majority of the voters |
| Permanent location | The next version's ledger chunk | That key |
| Backup | The chunk, or the index; patches in `records/`, which is never pruned | The index |
| After a loss | A recovery or a returning node adds its copies | Each voter adds its copies at its start |

Only the chosen options were built, so the comparisons are from reasoning, except where a figure is given.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where does a record live? | In the tail, then in the next version's ledger chunk | A log of its own needs its own head, catch-up, packing and restore. The metadata store alone cannot hold 2,000 parts for each of 3,000 part types |
| Is it a `Removal`? | No, a second kind of entry | As a removal it would have travelled with no new code, but would have raised `retracted_version`, and reached stations in signed pages |
| Does a record start a version? | Only above 256 KiB, about 600 records, and never a first one | Each would send a version to every station. An empty first version would become `stable` |
| How is a value changed in a grow-only set? | The highest `sequence` of a key counts. It is the larger of the previous one plus 1 and the time | With the time alone, a slow clock loses an update. With a counter alone, a record that a recovery brings back beats a later one |
| Two writers of one key? | Each is conditional on a marker key. Near a limit, also on every other record | Always conditional on all records: n concurrent writers make n^2 attempts. Never: both get a confirmation, and one is lost |
| Are patches permanent? | No: kept until their record is replaced | Permanent blobs are packed and never freed, so adding and removing parts would have no limit. Backups do keep them all, since the follower writes without the lock that pruning needs |
| Credentials, and changes to a part type? | The same record, in the change's own transaction, with entry copies on the voters | They must outlive a part type. A hidden part type would have to be left out of every listing, and the catalog reaches scoring-only nodes |
| Member changes, and `skip_review`? | In the change's own transaction | Afterwards, the new members may lack a quorum, or the node may crash |
| A station's decision? | Its entry is stored first, and deleted if the decision is refused | Stored afterwards, a crash omits it. Now a crash can list a decision that did not apply |
| Is the audit log stored twice? | No, it is a view of records and removals | Copying each removal into an entry doubles stations' withdrawals |
| The operator of an approval? | In the origins of its rows | An entry for each would be about 500,000 an hour at 7,200 stations |

## Wrong guesses

- Records first shared the prefix `tail/`. But they wait for a version, which an idle part type never
  gets, and every status reads all tails: 3,000 sets of 100 parts would have been over 100 MB a call. They
  now have the prefix `records/`. The metadata store still holds them, up to 256 KiB for each part type.
- A restore first was to add the records after the head, like removals. The head's republication would
  then be judged without the unpublished registrations, so they are added before it, past the tail's lock.
- The cluster's own records first failed the request if too few voters stored a copy. A deletion may be what
  frees full disks, so a failure now only logs, and the hourly comparison makes the copies.
- The restore's advice for lost patches, to add them again, did nothing: an equal part was a no-op. A
  repetition now stores the blob again.

## Measurements

One node on two busy cores, once: 16 threads offered 2,040 parts of 0.8 MB, and exactly the limit of 2,000
was confirmed, in 87 s. That started two versions. Listing the whole log of 3,000 part types took 17 s,
since the client asks for each one.

## Open

- Deleting a part type keeps only the newest 1,000 entries of its ledger, since they move to the metadata
  store. Keeping all needs a blob store for the cluster itself.
- A node remembers the ID of every record, about 130 bytes each.
- `cluster recover` changes the members while the nodes are down, and leaves no entry.
