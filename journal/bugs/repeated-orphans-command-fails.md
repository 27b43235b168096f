# A repeated `orphans restore` or `discard` failed

**Found by.** An independent tester of the operator's tools, by reading.

**Symptom.** A second run exited 1, although the manual says that both can be repeated. With
explicit IDs, it handled none of the remaining ones.

**Cause.** Every absent orphan counted as a mistyped argument.

**Fix.** The commands skip, with a note, what an earlier run can have handled. They still fail if a
storage node is down, if the orphans are listed under another ID of that name, or if an ID is
malformed. `restore` also fails for an ID that the ledger lacks.

**Cost.** A discard leaves no record, so a mistyped name or well-formed ID gives only the note. The
orphan and its alert remain.

**Test.** `test_restore_and_discard_can_be_repeated`.
