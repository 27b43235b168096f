# One old disk of a group lacked a retraction, and the restore exited with 0 (P13)

**Found by** an independent tester. The manual asked for one disk of each group. That node had been down during the
retraction, which the two other surviving disks had.

**Cause.** A removal is only on a majority, but any one ledger counted as complete.

**Fix.** The manual asks for every surviving disk. If the unread nodes of a partly read group are a majority of it,
the restore completes, names them, and exits with 1. A further run adds their disks.

**Cost.** An operator with only one surviving disk of three gets that exit status too, although nothing more can be
read. Without any disk of a group, the result is that of a plain restore, with a warning.

**Test.** `test_a_restore_names_the_old_disks_that_alone_can_have_a_decision`.
