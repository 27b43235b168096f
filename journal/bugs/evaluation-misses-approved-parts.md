# An evaluation did not notice approved good parts (U8)

**Found by** an independent tester.

**How it showed.** On a full bank, 57 of 57 cracks were "detected" instead of 3, without the note on approved parts.

**Cause.** The note counted scores of 0, but a full bank keeps only some patches of a part.

**Fix.** It also counts a good part if one of up to 64 sampled patches is a bank row that no other part has, which
excludes a constant background. The note names such parts. Its count is a lower bound on a very coarse bank.

**Cost.** Each evaluation searches those patches. The gate does not.

**Test.** `tests/server/test_evaluation_notes.py`.
