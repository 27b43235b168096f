# `part-type create --part-type-id` discarded a policy and an evaluation set (P2)

**Found by** an independent tester. The status had advised that command.

**Cause.** A part type without uploads counted as empty, and was replaced.

**Fix.** The replacement is refused if a person has added a record. The error names `part-type delete`.

**Cost.** That explicit deletion, and adding the records again.

**Test.** `test_a_creation_with_an_id_discards_no_policy_or_evaluation_part`.
