# `replace-node` ignored a corrected address

**Found by.** An independent tester of the operator's tools, by reading.

**Symptom.** After a completed replacement, the same command with another address or `--node-id`
exited 0 and kept the first. After an interrupted one, it added a second node.

**Cause.** A completed replacement was looked up by the old node's ID alone, and an interrupted one
by all arguments.

**Fix.** Both are looked up by the old node's ID. If the new node differs from the arguments, the
command fails and says to replace that node.

**Cost.** None.

**Test.** `test_a_repeated_replacement_refuses_other_arguments`.
