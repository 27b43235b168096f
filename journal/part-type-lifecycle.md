# Deleting a part type, and reusing its name

## Problem

A part type could only be created. Its name is the key of everything: metadata keys, directories,
signed heads, routes, credentials and stations' state. After a deletion, each holder of the name can
be late: a node that was down or paused, a request in flight, a client's cached route, a station
with an outbox and a replica. Three of those give a wrong answer and not merely an error:

- A station resends its outbox, because an empty ledger looks like a restored one.
- A station judges against the new bank with the old bank's calibration.
- A client with the old route asks for shards 0 and 1 of a bank that now has five. Every shard
  confirms the digest, so the distances are too large and nothing notices.

## Options

| Option | Result |
| --- | --- |
| Never reuse a name | Safe, but plants name part types after part numbers |
| The ID in every key and path | The best isolation, but it changes each manifest, credential and URL, and needs a migration |
| Restart the nodes after a deletion | Clears their memory, but stops scoring, and leaves clients and stations |
| Keep the names, and check the ID at three boundaries | Chosen |

The boundaries are the disk (a directory is named after the ID), the metadata store (each
transaction of an archive is conditional on the name's tombstones), and the request (scores, uploads,
heads and reports name the ID).

The first ID of a name is the name, so nothing is migrated, and a request without an ID can only mean
the first part type. That protects stations of 0.3.0, which know no IDs. The cost is that a plain HTTP
caller must add a parameter for a reused name.

A counter alone was my first choice for the ID. A restore takes it back, and the next reuse would then
match a station of the lost part type. A random ID alone does not tell a node whether the caller or
the node itself is outdated. The ID has both.

## The catalog

Catalog updates were additive. Overwriting the head with `null` would have kept that, but each reader
of a head would need the case, and a node of 0.3.0 fails halfway through such an update. The keys are
deleted instead, and an update that contains a tombstone is sent as the whole catalog.

A node of 0.3.0 would publish version 1 of a reused name. Asking the live nodes for their release is
not enough, since a deletion must work while one is down. So the cluster stores a feature level once
it has seen every member upgraded.

## What testing found

- 15 deletions and reuses under uploads and scoring, with a node paused through every second one:
  2,265 scores and 662 acknowledgements, none in the wrong part type, no orphan, and no directory or
  open file left.
- `delete_part_type` first read the ID from any node. An outdated one names the previous ID, whose
  deletion "succeeds" again and leaves the current part type. It now reads from a quorum.
- For the same reason, a new station bound its empty directory to the deleted ID, and never scored. It
  needs a quorum for its first head anyway, and now takes the ID from one too.
- In a rolling upgrade, an old node's 404 for the unknown endpoint read as "already deleted".
- The reports of the deleted part type's stations appeared under the new one.
- Changing the settings wrote back a cached copy of the part type, which would have undone a resize
  or a deletion. Every change is now a compare-and-swap.

## A new capacity

The repair certifies a bank from any start, so growth needed no code. To shrink, it first evicts one
endpoint of the closest pairs, an eighth of the bank at a time. The alternative was to build the bank
again from all vectors. `python benchmarks/resize.py`, 300,000 clustered vectors, a bank of 100,000,
2 cores of a busy machine:

| New capacity | Method | Seconds | Radius | Held-out mean | New rows |
| --- | --- | --- | --- | --- | --- |
| 50,000 | Evict and repair | 7.0 | 0.937 | 0.776 | 6% |
| 50,000 | Build again | 16.9 | 0.953 | 0.790 | |
| 200,000 | Repair | 10.9 | 0.568 | 0.619 | 50% |
| 200,000 | Build again | 34.0 | 0.567 | 0.618 | |

I expected the eviction to give the worse bank; it is slightly better. Random histories with tiny
capacities also found an older fault: after a retraction had emptied the bank, more than one run of
orphaned vectors was stored in cells that do not exist, and the certificate failed.

The merger reads the capacity with the tail, and a resize rewrites the pending key on which the commit
is conditional. With the catalog's copy, a late merger would commit the old capacity and clear that key.
