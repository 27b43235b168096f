# A wide grid was refused as a batch, with no remedy

**Found by** an independent tester of the clients.

**How it showed.** With `min_patch_count=100`, a calibration refused parts of shape `(8, 128, C)`,
which 0.4.0 accepted.

**Cause.** The same array and option also describe 8 parts of 128 patches. A threshold for such batches
would let a defect of a single part pass.

**Fix.** The refusal stays, since the shape cannot tell the two apart. Its message now names
`reshape(-1, C)`. After such a calibration, `inspect_part` accepts the grid unchanged.

**Cost.** These programs need an upgrade step.

**Test.** `test_refusal_of_an_ambiguous_grid_names_a_conversion_that_works`.
