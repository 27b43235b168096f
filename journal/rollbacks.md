# A cluster that has gone back in time

**Problem.** An independent check restored all nodes from machine snapshots. Version 3 was published
a second time with another digest, the status listed no problem, and a retracted defect passed,
although a station held the first version 3. Two more trials lost a retraction in a restore: one
that the station had already judged on, and one that could not be repeated before the resend.

## What proves a rollback

| Option | Result |
| --- | --- |
| The floor in a station's report | Not built: one wrong or misconfigured station could stop publishing |
| The signed head, inside the report | Not built: a relayed report gets no answer from a storage node, so a station would not know when it may replace an old head. A head with 32 ancestors also exceeds a report's 4 KB |
| **The signed head, in a call of its own** | A storage node answers from its history index, and reads a quorum only if the version is missing |

A head needs no epoch: a recovery continues at its own number, so a lower version predates it. Heads
that release 0.3.0 signed therefore count too.

The proof is a catalog record. Appends and commits are conditional on its absence, so the stop is
atomic with writes in flight, survives restarts, and reaches the recovery through any node's disk.

A station that was off while the cluster published past its number sees only a higher head. So it
keeps an old head until the cluster has confirmed it, unless the new manifest names it as its
predecessor. A sync checks first, because its own resends would otherwise reuse the numbers.

## Wrong guesses

- I expected a lower head from some node to be enough of a trigger. With a plant's node that kept its
  disk, the status was still clean after 25 s, and only a sync found the rollback. A station now also
  presents its head once a minute: 12 requests a second for 720 stations.
- At first only publishing stopped. A station that had just proved the rollback then passed parts on
  the versions that replaced the lost ones. It now passes none on those.
- Rereading the ledger in the background after a switch leaves a gap: the reproduction kills the
  cluster right after the first verdict. The switch therefore waits for that read, up to 1 s, and a
  first verdict through the cluster up to 0.25 s. The head names the newest retracting version, so
  most versions need no read.

**Not solved:** a snapshot with unpublished uploads publishes them before any station has spoken.
Waiting for stations after every start would make each power failure an outage of publishing.

## A retraction before its contribution

The tail is deleted by each commit, so an unmatched retraction cannot wait there. As a catalog record
it survives a second recovery without further code. The append of the resend is conditional on that
key, and writes both entries.

It is no problem in the status: a station that knew of the retraction never resends, so the problem
would never clear. The cost is that, after a restore, a mistyped ID is unmatched instead of unknown.

## Checks

`restore_snapshots_of_all_nodes` ran twice in one campaign on each metadata store, with 281 versions
and no violation. `experiments/safety_rules.py --match 'rollback|withdrawal'` disables nine rules,
and a test fails for each.
