# Adding a known defect again kept its override (N2)

**Found by** an independent tester. The call succeeded, but the next sync unregistered the defect, and it
passed.

**Cause.** `add_defect` took it for a repetition.

**Fix.** An overridden defect is added anew, so the override ends, or the call says that the defect already
passes.

**Cost.** None.

**Test.** `test_adding_a_defect_again_ends_its_override`.
