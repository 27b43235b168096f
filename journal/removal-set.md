# One grow-only set of removals

## The problem

In 0.5.0 a removal could enter the ledger only if its contribution was there. Every other case had a
table of its own: unmatched retractions, withdrawals from held or lost uploads, withdrawn approvals,
staged withdrawals and rejections. Three code paths joined those tables to an arriving contribution in
one transaction, and each carrier of a lost removal had its own rules for which table to write. Of 276
bug entries, 97 had retract, withdraw, restore, recover, snapshot, orphan or rollback in their title.

Three wrong answers remained, each reproduced on real processes:

- A partial resend has a new ID, so it got a new time, and `retract --since --until` missed it.
- For the same reason, a later removal of the original reached it only at its station's next sync.
- Rejections had no entry copies, and were in no backup and no signed page.

## What was built

[Removals](../docs/internals/removals.md) describes the design. These were the choices. None but the
chosen one was built, so the comparisons are from reasoning, not from measurements.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| One record for each request, or for each target? | For each target | A request's record needs a blob above etcd's 1.5 MiB, and two overlapping requests are different elements. With one target, old retractions and withdrawals convert without loss, and keep their keys, files and signed pages |
| Where is a batch or an original resolved? | Against published contributions once, when the removal is added; against new ones in the merge | Only in the merge: every lookup of a published contribution would read all pending removals, and a batch needs the origins of all of its station's contributions. A chunk could also list a removal whose effect the budget had postponed |
| Does each removal make a version? | Only if it changes a row | A rejection or a withdrawal before the first sync would publish an empty first version, and each would send a version to every station. The price is a second key that the commit checks |
| How do the old tables migrate? | They count as part of the set on every read, and the first commit at level 3 lists and deletes them | A migration pass needs a marker, and an upload between the change of level and the end of the pass escapes its removal |
| What do new nodes do beside old ones? | Write the old tables | Refusing with 503 is about 40 lines shorter, but the level waits for every plant's node, and a withdrawal from a held upload would fail for that long |
| A new history log? | No; frames get two optional fields | A returning node finds lost versions through that log, so ignoring the old file would lose orphans |
| A lost rejection of an upload that was acknowledged since? | It retracts the upload | "The ledger prevails", as in 0.5.0, makes the result depend on the order, and lets a resend that passes screening undo a rejection |

No node can check that a partial resend has its original's rows. So it is screened, and it gets the
original's time only with that receipt's signature, and only in a cluster that has had a disaster.
Otherwise a station could hide new uploads from a retraction by time.

## What was not built

- **Immutable uploads at the station.** Quarantined copies of a defect are not in the removal set, so
  resending an upload unchanged would publish them. The station still replaces such an upload.
- **Deleting the station's own repetition.** Signed pages do not replace it: a cluster ignores a page
  whose key the backup lacks, and partial resends that 0.5.0 made name no original.
- **One merge budget.** The two budgets work on the resolver's output, unchanged.

## Checks

`tests/server/test_removal_model.py` runs seeded schedules of uploads, holds, approvals, removals, lost
tails, backups, restores and the change of level. It compares every version with a model that does not
use the resolver. Seeds 0 to 199 pass, with three schedules each; CI runs 12. Of those 12, all fail
without the expansion of batches and originals, without the resolution in the merge, or without
originals, and 7 fail if chunks list no `removals`.

The model missed one bug, which reading found. At first a rejection of an original also *refused* its
resend, so the approval of a held resend retried forever. Such a resend is now acknowledged and retracted.

## The size

The estimate was about 1,000 lines fewer. That was wrong. Ingest, ledger, recovery and the station's
contributions lost 9 lines, and the record, the resolver and the history's index added about 350
elsewhere. The joins and the repetitions did go: four files shrank by 98 to 170 lines each, and three are
deleted. But the old tables must still be read and written, the ledger's queries now go through one
class of 269 lines, and the station keeps its own repetition.

A second attempt, late in the release, deleted nothing either. The four had 7,592 lines in 0.5.0 and about 8,500
then. Some 620 of the new lines belong to other features: confirmed records, and a sync's bounded work.

| Candidate | Why it stays |
| --- | --- |
| The station's repetition at a new epoch, about 40 lines | A second restore of one backup does not know the first one's key, so it ignores signed pages. The removal would then wait for a sync, up to an hour |
| Its repetition in a sync, about 100 | Only it reaches a resend by 0.5.0, and a withdrawal that was made in an outage |
| Immutable uploads, about 250 | As above, and stored outboxes have replaced entries, whose handling must stay |
| Code for nodes and clients before 0.5.0 | It is already gone. What names those releases reads their stored data |
