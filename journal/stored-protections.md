# Stored protections

## The problem

[The first gate](promotion-gate.md) inferred in each run which defects it protects: those that fail on today's
`stable`, under today's good parts, thresholds and credentials. If that inference failed for an instant, `stable`
moved for good. Testers showed it with a retraction, a resize, one new good part, a new credential, a concurrent
removal, a timeout and a crash.

## The invariant

Once a defect has failed on `stable`, no version on which it passes becomes `stable`, until a person removes or
dismisses it, or overrides the gate for it. tests/server/test_gate_invariant.py checks that after each step of random
sequences, with float64 scans and its own set of protected defects.

## Decisions

None of the rejected options was built.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where is a protection stored? | A ledger record that lists fingerprints. Backups and restores unite records already | `ChannelState` reaches every node by heartbeat, and would need its own merge rule. A record for each defect does not fit the promotion's transaction if an override names hundreds |
| When is a failure stored? | Before each run of the gate and each change to the good parts, after an evaluation of `stable`, and in the background | Only in the background: two quick changes would hide the failure between them |
| A set that gets its defects first, and then 99 good parts? | Good parts less than 5 s apart are one change | After the first good part, most defects "fail". Storing that would block every version for defects that were never detected. Ignoring sets of under 99 would leave small sets unprotected |
| A station's defect? | Its registration is the protection | A failure record needs a search before each higher threshold, for up to 20,000 defects, and misses a defect that failed during an outage |
| How is the candidate judged? | It is scored itself. Scores are cached by version, so it is not scored again as `stable` | The smaller of the distances to `stable` and to the added rows bounds a score, but not the threshold. It remains as a filter for the stations' defects |
| A protected defect that passes on `stable` after a change to the set? | It blocks until a person acts | Keeping the threshold of its failure would promote versions on which `evaluate` lists it as missed |
| A version with the rows of `stable`? | It passes | A restore republishes the bank, and the lines wait for that version |
| Does a failure raise `gate_revision`? | No | It can be derived again until the next change, which raises it. A restore would otherwise be suspended without need |

While a node of 0.6.0 remains, nothing is stored, and a defect is protected while it fails on `stable`.

## Measurements

`python -m benchmarks.verdicts.promotion_gate`, seeds 0, 1 and 2, each once: three nodes on four cores of an overloaded
machine, 60,000 rows of the tiles, and 12 healthy versions of 4 parts. The benchmark overrides each block.

| | 0.6.0 | Now |
| --- | --- | --- |
| Blocked healthy versions, with 21 registered defects | 1, 0, 1 | 1, 0, 1 |
| Defects of the evaluation set that fail on the first version, of 392 | 14, 10, 76 | 128, 124, 82 |
| Blocked healthy versions, with that set | 1, 0, 1 | 6, 3, 3 |
| Median time to the gate's result, with that set; not alternated, and under varying load | 6.5, 7.0, 6.0 s | 4.4, 2.8, 3.1 s |

So the set's blocks rose from 2 to 12 of 36. Without its outliers, the threshold is lower, and lies among many defects'
scores. Most blocks named one or two defects, and the largest 19.

The property test fails if protections are not stored, if a version without added rows passes, or if an override ignores
its list. Its random sequences missed a promotion that ignores removals, so that case is a fixed example.

## Open

- A known defect between its station's threshold and cap is judged by the reported threshold, unless the bank
  shrinks. If a full bank's evictions raise that threshold above the defect, the station itself stops passing parts, and
  the gate blocks later versions. Using the cap there would block every version of a full bank. The cluster lacks the
  calibration parts, so it cannot compute the new threshold.
- A large retraction makes missed defects fail on `stable` until its repair, which protects them and can block that
  repair. How often was not measured. A threshold without the removed rows would end that, but also leave a real defect
  unprotected whenever its upload held a good variant too. So it stays.
- The search for an earlier passing version doubles its step, so it can miss one between two blocked ones. Judging each
  would load every old version of a long block. That costs only freshness.
- The evaluation sets aside outlying scores only. A station also sets aside frames that look unlike the others.
