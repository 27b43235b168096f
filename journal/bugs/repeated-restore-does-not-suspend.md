# A repeated restore with an old disk did not suspend `stable` (K7)

**Listed as known.** A protected defect that the disk lacked then passed.

**Cause.** Only `restore_head` stored the suspension, and a second run skipped it.

**Fix.** `PUT restore/channel` unites the state of a part type that exists.

**Cost.** A new endpoint, so `refbank restore` needs nodes of this release.

**Test.** `test_stable_waits_for_the_removals_and_defects_of_an_old_disk`.
