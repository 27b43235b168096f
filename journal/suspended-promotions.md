# `stable` waits after a disaster that may have lost its protection

**Problem.** A recovery from snapshots lost the policy `manual`, or a protected defect. Stations then resent
the contributions that those had kept back, `stable` followed the head, and it cannot go back. The procedure
said to keep the stations disconnected until `restore --decisions-only`. A restore of an older backup had
the same gap.

The recovered cluster cannot know that it has lost anything. In the test that reproduces it, the snapshot
even precedes the first backup.

## Options

Only the chosen one was built.

| Option | Outcome |
| --- | --- |
| `recover --backup DIRECTORY` | Rejected: whoever omits the option has the bug |
| Always keep `stable` until a person decides | Rejected: a station whose `stable` was lost accepts no lower one, so its line stops. And a plant that never uses release control would get no new version after following the procedure of 0.5.0 |
| Keep it for a fixed time | Rejected: the default is then unsafe again, only later |
| Only stations' evidence | Rejected for a recovery: an import, or a station that was off, uploads first |
| A suspension that evidence begins and ends | Chosen |

## The rules

- A recovery suspends each part type under `auto` that it reports as incomplete. A restore suspends none,
  since its decisions are the backup's.
- A signed head names a `protection_revision` while `stable` is protected. A station presents its stored
  heads before it resends. A revision above the one that survived begins a suspension, also after a restore.
  A station whose upload was kept back has seen that revision, so the evidence precedes the resend.
- `--decisions-only` ends it, unless a station has shown a later revision. Setting the policy always does.
- If the cluster knows of no backup and the part type had no protection, the first station that shows none
  either ends it. Another can begin it again, and the running ones all report before the first version.
- Lines go on. The first version after the disaster may become `stable`, through the gate, and uploads wait
  for it, so that it has only what survived. If that includes unpublished contributions, a station must
  first show a later `stable`, which by P1 had them.

## What was wrong at first

- A station replaced its stored head by the new epoch's head of the same version before it had presented
  it, so the evidence was gone whenever no version was lost.
- Only a station with a head of the earlier epoch could end a suspension. A cluster whose stations were
  all new then kept `stable` for good. That evidence was weak anyway: such a station may have been off.
- A registration's record and its revision are two transactions. A follower could copy the first alone,
  and the restored cluster would have been suspended for nothing. The second now has a pending record too.
- A suspended head named only the surviving revision, and replaced the station's evidence. A second recovery
  of the same snapshot then promoted the resent rows. The head now names the lost revision.

Independent checks found five more ways in which kept-back rows reached `stable`:

| Case | Cause | Now |
| --- | --- | --- |
| A restore with an old disk | It took that catalog's revision without the records, so no evidence exceeded it | It takes the records, keeps the backup's revision and starts suspended, since only a majority has each record |
| The same, as a second run | Only removals were added to a restored part type | Also the records and `manual` |
| A station with a replica | Its head came from a long poll, which a new protection does not end | A sync stores a new head before and after its uploads |
| A part type that lost all versions | The first version becomes `stable` unchecked | An empty version comes first. Leaving `stable` at no version would have been a new state for every reader of it |
| A second restore of that state | Any presented `stable` let the first version through | It must be a lost version |

## What remained in 0.6.0

A protection is still lost if no backup has it and no station that has seen it connects before the next
upload. Where a station's head may end the suspension, uploads do not wait for the first version. So
an import in those seconds can reach `stable` if another station then shows both a protection and a lost promotion.

Release 0.7.0 suspends every restore, and ends no suspension before [all holders have connected](copy-waits.md).
