# The guard follows positions and digests

## The problem

Independent testers made 0.6.0 pass a removed defect in five ways: after a reconnection (S2, S3), for 15
minutes of an outage (K3), after a full disk (T4), and on a lost version with a higher number (K87). In
each, a timer stood for "the list is current", or a number for "this version descends from that one".
This replaces the choice in [missing-lists-in-outages.md](missing-lists-in-outages.md).

## The rule

A part passes only if the station's rows reach every removal position that it has heard of. No timer
permits a pass. The one that remains, 5 s, bounds how long a part waits before it is refused.

## How a station gets the rows in an outage

| Option | Result |
| --- | --- |
| Refuse at once, with no other change | Safe, but an outage that begins between a head and its list stops a plant (K57) |
| One range that covers the removal's rows | Always fits, but refuses good parts, and could not join the permanent union |
| A node withholds a head until it has the list | The station then passes the defect without knowing of it |
| The head has the exact ranges of the last transactions | Chosen |

The marker's value holds the last 16 transactions, within 4 KiB of compressed ranges. Each names the
position before it, so a station sees a gap. That needs a condition on the marker, which concurrent
removals of one part type now contend for. A lock on each node and a retry of only the transaction keep
that linear. The nodes copy the encoded bytes into the head: a seal covers the statement, and two builds
of zlib need not compress alike.

A wrong guess: the first design also required the head's `retracted_version`. A merge raises that without a
new removal, so an outage just after a merge would have stopped the line. The version that publishes a
contribution always applies its removals, so a merge adds no row that any version holds.

What remains of K57: a removal of about 2,000 scattered ranges or more, or one that is acknowledged beside
a node of 0.6.0, has no notice. If an outage withholds its list, no part passes until the link returns.

## What a scoring node says

Each reply and each route names the node's position. That is not signed, so a station does not store it:
one wrong node could stop it for good. It binds that verdict, and others until the next completed poll.

Callers without a `Station` get marks. Dropping the removed rows from their search was rejected, because a
version's distances are promised to be exact. A new field in the `.npy` records would break programs that
read 12 bytes a patch, so only a caller that asks gets it, and the others get a count in a header.

## Ancestry

| Option | Result |
| --- | --- |
| Ask a quorum before each switch | A burst at the voters for each version, and no switch in an outage |
| `get_manifest(version)` | Any node answers it, also the one with the lost version |
| The confirmation names a digest; otherwise follow `previous_digest`; otherwise poll once more | Chosen. The usual case needs no further request |

The guard itself no longer trusts `clean_version`. It always looks up the nearest rows. For patches that a
search mode omits, a replica looks at its own rows, and a station on the cluster searches again until a
background read from a quorum has named that digest.

A station that scores on the cluster, or that restarts without a quorum, can still be given a lost version by
its plant's node. Refusing every version that no quorum has named would stop those stations in each outage.
The guard applies to that version by vector ID, which `test_a_lost_version_of_a_plants_node_...[cluster]` shows.

## A full disk

Space that is freed for a retry can be taken by the program that has filled the disk. Deleting the list would
lose the removals that it holds for a restore. The first fix only kept the position in the name of an empty file,
since a rename needs no space, and passed no part after such a restart. The campaign's `fill_line_disk` rightly
failed on that: a station on a full disk must keep judging after a restart in an outage.

So the list is first overwritten in a preallocated file of at least 128 KiB, and then replaced atomically as
before. The name remains for a copy-on-write file system, a list that has outgrown its space, and corruption. It
is renamed last, because a kill between it and the list would stop the line. A disk that hangs or is read-only
takes no record at all; that remains, for a station with `trust_stored_version`.

## Costs

One node and two stations shared 4 cores of a loaded machine. The bank had 40,000 rows of 128, and a part 784
patches. Each figure is the median of 300 to 400 `inspect_part` calls, in ms, for three alternating runs. The
second column also has the other fixes of 0.7.0.

| Part type | Path and mode | 0.6.0 | Now |
| --- | --- | --- | --- |
| No removal | Replica, exact | 3.0, 3.1, 5.0 | 3.3, 4.2, 3.2 |
| | Replica, above the threshold only | 2.3, 2.3, 2.2 | 2.3, 2.7, 2.5 |
| | Cluster, exact | 6.6, 7.3, 6.3 | 5.8, 7.4, 5.7 |
| | Cluster, above the threshold only | 3.6, 4.4, 3.8 | 3.2, 4.2, 4.0 |
| A merged removal | Replica, exact | 3.5, 3.4, 3.4 | 3.6, 3.7, 3.5 |
| | Replica, above the threshold only | 2.1, 1.7, 2.2 | 2.2, 2.0, 1.9 |
| | Cluster, exact | 6.9, 7.5, 6.9 | 7.5, 7.2, 7.2 |
| | Cluster, above the threshold only | 3.7, 4.0, 3.7 | 4.2, 3.9, 3.6 |
| `stable` holds removed rows | Replica, exact | 3.8, 3.9, 3.7 | 3.6, 3.9, 3.9 |
| | Replica, above the threshold only | 4.9, 4.5, 4.7 | 4.8, 4.6, 4.7 |
| | Cluster, exact | 7.3, 6.3, 5.7 | 7.4, 6.3, 7.9 |
| | Cluster, above the threshold only | 7.7, 7.3, 6.3 | 7.3, 6.7, 7.5 |
| The slowest part within 1.5 s of a retraction (median of 6) | Replica | 8.5, 8.6, 10.0 | 11.5, 13.0, 13.0 |
| | Cluster | 11.0, 13.1, 14.1 | 14.3, 16.0, 22.9 |
| A retraction's acknowledgement (median of 12) | | 35, 35, 36 | 45, 45, 57 |

The steady differences are within the runs' spread, except perhaps 0.1 to 0.3 ms on a replica once a part type has
a removal. The last three rows are real costs; the acknowledgement's was not broken down. A bank of 2M rows and a
fleet were not timed. There, a replica of a part type with removals also scans each new version's IDs once, before
it switches.

A wrong guess: in the first runs, "above the threshold only" took twice as long after a merged removal (4.0, 4.5,
3.5 against 2.5, 2.8, 2.3). That looked like a failure of the ancestry check. But the test's small uploads were near
each other, so the guard had [their listed copies](earlier-copies.md), and with distant uploads the difference
vanished. While a version holds a listed copy, that mode and `top_count` take a second search.
