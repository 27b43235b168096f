# `station explain` named a good part (U1)

**Found by** an independent tester.

**How it showed.** An approved defect let a part pass, but the command named the neighbor of an ordinary patch.

**Cause.** A record kept only the worst patch's row, and a covered defect is often no longer the worst patch.

**Options.** All 784 rows would make a record about ten times as large, and a second search would double a verdict's
time. So the record keeps a few rows. The figures are the share of pairs of defective tiles, one approved and the
other passing because of it, in which those rows include the approved one, in %:

| Rows of | ResNet-50: the same tile | Another | DINOv2: the same tile | Another |
| --- | --- | --- | --- | --- |
| The worst patch | 66 | 75 | 62 | 65 |
| The 4 worst | 93 | 94 | 91 | 91 |
| The 8 worst | 98 | 98 | 97 | 97 |
| The 4 farthest from the part's mean | 96 | 51 | 97 | 22 |
| **The 4 worst, and those 4** | 100 | 98 | 99 | 93 |

The 8 worst miss a defect that is covered closely, as in the tester's script. The patches' norm was best for
ResNet-50, but says nothing of normalized features.

**Fix.** A pass stores those rows, and the command lists their parts, three to five on average. It says to look at
the images, and how to trace any other patch.

**Cost.** 0.15 ms for a pass of 784 x 256, and 482 instead of 418 bytes, so the default budget holds 22 days instead
of 25.

**Open.** The misses above, and the search modes that name few rows or none.

**Test.** `test_command_names_an_approved_defect_that_does_not_cover_the_worst_patch`.
