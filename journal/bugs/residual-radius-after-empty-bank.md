# `residual_radius` was no bound after an empty bank

**Found by** an independent tester of contributions. After the only contribution was retracted and
another published, the manifest gave 4.2, with a withheld patch at 40.2.

**Cause.** A retraction adds the largest distance from a retracted vector to the new bank. An empty
bank has no distances, so nothing was added, then or later.

**Fix.** An empty bank reports a positive radius as unknown. The next bank with rows starts from the
last one that had rows, and measures every vector that was removed since. Leaving the radius unknown
for good would be simpler, but one faulty first import would then cost a part type its
`raw_patch_factor` permanently.

**Cost.** That one merge scores the removed vectors. Manifests are immutable, so a gap that an earlier
release omitted stays omitted.

**Test.** `test_residual_radius_bounds_withheld_patches_after_an_empty_bank`.
