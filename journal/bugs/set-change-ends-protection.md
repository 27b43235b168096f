# A change to the evaluation set opened the gate

**Found by** an independent tester. Adding one outlying good part, replacing the only good part, or changing
a defect's class by removing it first, as the error advised, promoted a blocked version.

**Cause.** As for R1: each run inferred the protection from the current set.

**Fix.** A change to the good parts first stores which defects fail on `stable`. Without a good part, a
protected defect blocks every version. Adding a part again changes its class in place, and the error for
other patches says to add before removing.

**Cost.** The first good part of a series waits until the set is scored on `stable`, if it has an
unprotected defect.

**Test.** `test_a_change_to_the_set_ends_no_protection` in tests/server/test_stored_protections.py.
