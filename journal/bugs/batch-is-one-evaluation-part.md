# A batch of small parts became one evaluation part (N11)

**Found by** an independent tester.

**How it showed.** A file of the shape (10, 169, C) was one defect, so the gate let a version with one of the ten through.

**Cause.** Three axes were ambiguous only from 196 patches on.

**Fix.** They need `--batch` or `--single`, unless the array is a square grid whose side is no square of 5 or more.

**Cost.** Other grids, such as 28 x 37 or 64 x 64, now need `--single`.

**Test.** `tests/cli/test_evaluation_files.py`.
