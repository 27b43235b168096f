# Random part type IDs and epochs

**The problem.** Release 0.5.0 inferred identity. A name's first part type had the name as its ID, a
recovery was recognized by a version gap of 100,000, and clocks ordered versions and restores. Five
known issues followed, and an independent tester reproduced three cases on processes:

| Case | Release 0.5.0 |
| --- | --- |
| A restore loses a deletion, and the name is created again | The station resent the deleted rows, 4 of 4 times, even after it had refused parts for 25 s |
| The first of two restores runs with a clock 1 h ahead | The version fell from 1799535962616 to 1799532375542, and the station inspected nothing |
| A recovery loses a name's first part type, and the second is created with its ID | The first one's token scored on the second |

## Part type IDs

Every part type gets `NAME@GENERATION-DIGITS`. Release 0.5.0 already parses that form, so its stations
bind to it unchanged. Its nodes would refuse a request without an ID, so random first IDs wait for
feature level 3. A limited token names the digits.

Nothing tells a lost part type from one whose deletion is lost. Stations of the first should resend,
and those of the second must not. The options for `part-type create NAME` after a disaster:

| Option | Outcome |
| --- | --- |
| Take the ID that stations or orphans name | Rejected. It is the old inference: a station that was off during the deletion resends the deleted rows |
| Refuse while a lost ID is known | Rejected. It breaks scripts, and helps only if a station connected first |
| A new ID, with the lost one as an alias | Rejected. Stations of 0.5.0 compare IDs in heads and routes, so they would resend but not inspect. Every carrier of removals would need the alias too |
| A new ID; the status gives the command with the lost ID, which replaces an empty successor | Chosen. It uses the fenced deletion that exists |

The replacement keeps the empty part type's removals and tokens, because the manual's steps create
both before anybody sees the problem. Lost IDs are kept in the nodes' memory for 2 hours, since a
catalog record would let any station grow the catalog.

Stations no longer record deletions. They still read a record of 0.5.0.

**Wrong guesses.**

- A signed head seemed enough to report a lost part type. A station that closes before the first
  version has none, so any request with an unknown ID now counts.
- The first version of the report tested for the key `first-version` in the catalog, which is outside
  it. No problem was ever listed.
- A lost directory whose ID is a bare name would have followed the ledger of that name's new part
  type. It now opens under a placeholder ID.
- That was not enough. In 1 of about 6 runs under load, a returning node still had its old catalog, and
  copied the new part type's history into the lost directory. Transactions were fenced only by a
  tombstone, which a lost part type lacks. They now also read the name's current ID.

## Epochs

A recovery draws a random epoch. A station has one rule: after a new (cluster ID, epoch), no part
passes until its heads are checked. The question was how a station that scores on the cluster learns
a version's epoch.

| Option | Outcome |
| --- | --- |
| Wait for a signed head of each new version | Rejected. Every failed head request would refuse parts |
| A smaller gap | Rejected. Two recoveries with wrong clocks can choose adjacent numbers |
| The epoch in each score's reply | Chosen. No request, and at most about 40 bytes |

A cluster with a node of 0.5.0 names no epoch. There, one line keeps the gap.

## Version numbers

Numbers still come from the clock, since two restores of one backup share no state. Three changes
make a wrong clock harmless. Each covers a case that the others do not:

1. **The command's clock counts only if the backup shows that the cluster's is slow.** With the command
   1 h ahead, two restores began at 1799541588414 and 1799541600344, without any station.
2. **The cluster continues above a presented head,** by 3,600,000, so that the other stations of the
   lost cluster cause no further jump. A head lists its epoch's ancestors. If the current epoch is among
   them, the cluster was rolled back, and still waits for a recovery.
3. **A presented head corrects the order of two restores.** Without it, the station took the second
   restore for a replaced cluster and never presented anything. Accepting every sibling at the station
   was rejected: one stale node could then draw it back. The correction needs a quorum.

With the first restore's nodes 1 h ahead (libfaketime), the second began at 1799541790399, below
1799545367775. One station of this release and two of 0.5.0 then passed parts on 1799548969601, within
6 s of the restore's end. That is one run.

**The cost.** Two restores have different keys, so a sibling's head cannot be verified. A station can
therefore raise a restored cluster's numbers. Claims beyond the year 2090 are ignored, which keeps
vector IDs below 2^53.

**What remains.** Correction 3 needs a station of this release that holds a head, and whose client was
created after the restore. Otherwise stations refuse the cluster until `adopt_cluster_id`. Vector IDs
can repeat between two restores whose numbers overlap by chance, until a station connects.
