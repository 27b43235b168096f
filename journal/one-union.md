# One union for every restore and recovery

**Problem.** Seven of the last eight bugs before 0.6.0 followed a restore, and independent testers then found nine
more in these commands alone, mostly behind exit status 0. A restore, its repetition, `--decisions-only`, an old
disk and `cluster recover` each combined state by their own rules.

## The mechanism

1. Every source becomes decision files: a follower's, and those that `OldDisks` reads.
2. `add_decisions` unites them with the index. `select_entries` then applies `--undelete` and `--skip`.
3. Each run takes the same idempotent steps: revocations and tombstones; for each part type its creation, the
   suspension with the policy, records, head, removals and `stable`; the cluster's records; and the resumption.
   The runs differ only in the part types that they create.

`unite_channel_states` is the one rule for `stable`: in a backup, on a running cluster, and between the catalogs
of a recovery. Removals follow the head, since a part type that awaits its head accepts none; the suspension
covers that gap. tests/banks/test_union_properties.py checks order and repetition.

## Ordering two changes of one value

Only the chosen option was built.

| Option | Outcome |
| --- | --- |
| The time of the change | Rejected: a fast clock revived a lost record (T11) |
| Revisions | Rejected: each history counts on its own (T8) |
| Which audit entries the cluster has | The rule of 0.6.0. A namesake's entries and a lost entry both misled it (O4, O5) |
| An `epoch` field on records | Rejected: a node of 0.6.0 drops it, and every comparison would change |
| A sequence that starts at 2,048 times the epoch's first version | Chosen. Records need no new field, and it stays below 2^53 |

The policy could not reuse `policy_revision` for that, since users and signed heads see it. So it has its own field.

A first version exceeds those of its ancestors by construction. Two recoveries of the *same* snapshot are no
ancestors of each other, so their numbers, and with them their changes, are still ordered by clocks. A change
that is made after the other history has been repeated wins in any case. Adding an unchanged evaluation part
again writes no record, so it does not outrank a lost removal; setting an unchanged policy does.

## Deletions

A deletion is the one step of the union that destroys data.

| Option for a part type that exists again | Outcome |
| --- | --- |
| Always delete it | Rejected: it may have acknowledged uploads since, and a snapshot is one way to undo a mistaken deletion |
| Only name the command, as 0.6.0 did | Rejected: it keeps serving, without the removals that the deletion destroyed |
| Retire it, and name the command | Chosen. A restore deletes it only if the backup has all of its contributions |

An undeletion has no record of its own. A cluster that has the part type and also its deletion's audit entry, from
an ancestor, has undeleted it. That also holds for 0.6.0.

## Wrong guesses

- I first meant to clamp a lost `stable` to the highest surviving version below it. But that version can hold a
  defect which the promoted one had retracted.
- Creating lost part types in `--decisions-only` looked like the purer union. It would undo an earlier `--skip`, and
  one corrupt blob would block all decisions.
- An old disk was read after the backup's version number. For an ancestor's disk, that skips everything, since the
  numbers have jumped.
- A tombstone from a plant's node would have ended the credentials of a namesake that was created after the restore.
  It now leaves them valid.
