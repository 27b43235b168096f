# `refbank simulate` failed on a restored or recovered cluster

**Found by** an independent tester of restores. After `cluster recover`, the command ended with an `OverflowError`.

**Cause.** A recording holds each version number in 32 bits, and the check of answers read the versions 1 to N.
After a restore or a recovery, the numbers start at the Unix time in milliseconds.

**Fix.** A recording holds the number modulo 2^32, which keeps its format. The check follows the digest chain,
which takes the same number of requests for each version.

**Test.** `test_the_command_runs_on_the_version_numbers_of_a_restored_cluster`.
