# A second recovery put a rejected orphan into the ledger

**Found by** the developers, while following a tester's lead. Reproduced in one process.

**How it showed.** A recovery lost an acknowledged upload, whose resend was held and rejected. The node with the orphan
first ran again as a survivor of a second recovery, which put the upload into the tail.

**Cause.** A recovery omits only the orphans that a node has listed, and ignored rejections, unlike `orphans restore`.

**Fix.** It also omits the copies of rejected uploads. They stay orphans. An entry in the old store's tail still prevails.

**Test.** `test_a_second_recovery_leaves_a_rejected_orphan_out_of_the_ledger`.
