# A protected part type that has lost all versions has an empty `stable` (K59): open

**Found by.** Listed as known.

**How it shows.** Its lines inspect nothing until a person promotes a version of the resent rows.

**Attempt.** The case was reproduced on processes, and three fixes were worked through; none was built.

| Fix | Why it fails |
| --- | --- |
| Keep judging on the stored replica | Resent rows get new vector IDs, so the guard cannot name the replica's rows. A retraction after the restore would not stop its defect |
| A station uploads its replica | A replica has rows but no ledger, so they could be neither traced nor retracted |
| Promote the version that has only receipts from before the lost `stable` | A station resends its promoted and its kept-back uploads in one sync, so no such version need exist. Holding the later ones back breaks P5, and imports never return |

**Test.** `test_stable_regains_its_rows_after_a_protected_part_type_has_lost_all_versions` in
tests/station/test_lost_state.py is expected to fail.
