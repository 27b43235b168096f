# A flipped bit in a loaded bank gives wrong distances (K31): open

**Found by.** Listed as known. Its other cases, a disk that ignores fsync and the loss of most disks, leave no data
from which any fix could work.

**Attempt.** Both suggested fixes were prototyped on an index of 50,000 clustered rows of 256 dimensions, on a busy
machine, three timings each.

| Prototype | Result |
| --- | --- |
| Rescore a sampled patch by brute force over the loaded rows | It noticed 0 of 100 flips that changed a distance, since it reads the same memory. One patch took 31 to 34 ms with NumPy, against 4 to 5 ms for a part of 800 |
| Hash the loaded arrays again | 0.20 to 0.21 core-seconds for each GB. That is 12 s for 60 GB, but every answer until the next pass is still wrong |

Only a check of each row that a search reads would prevent the wrong answer, and a flip in a bound hides the very row
to check. Neither prototype was kept; ECC memory does this job.

**Test.** tests/search/test_memory_errors.py is expected to fail.
