# A sync that renamed a known defect promoted the blocked version (R4)

**Found by** an independent tester. The operator added a defect under a new ID and removed the old one. The
next sync promoted the version on which it passes.

**Cause.** The sync unregistered before it registered.

**Fix.** It registers first. If that is refused, as at the limit of 200, an obsolete registration with the
same patches stays.

**Cost.** At the limit, a rename needs one other defect to be removed.

**Test.** `test_a_defect_stays_registered_while_it_changes_its_id`.
