# An import lost the threshold cap while `stable` was behind (S4)

**Found by** an independent tester.

**How it showed.** The replacement PC had the threshold 1.29 instead of 0.97, and passed a defect.

**Cause.** It read the newest manifests, which end at the head and not at its version. By reading, it also missed
a radius that rose by under 1% in each version.

**Fix.** It pages through the range with the new parameter `max_version`, and compares each radius with the lowest
since the last replayed version.

**Cost.** One more replay or two for each 1% of such a rise. A node of 0.6.0 refuses the parameter, so that import
then fails.

**Tests.** `test_import_finds_the_cap_while_stable_is_behind` and `test_displacements_in_small_steps_add_up`.
