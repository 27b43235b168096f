# After a large retraction with few dimensions, every screened upload timed out

**Found by** an independent tester of the core. The search for copies of removed defects had introduced it.

**How it showed.** After 8 million rows of one dimension were retracted, three uploads of 20 rows in a row each
failed after 60 s. With four dimensions and 1.1 million rows, timeouts of 15 s failed too.

**Cause.** The removed rows were limited to 32 MiB, but a row's search costs about the same with any few
dimensions: 87 s of CPU time in all at one dimension, and 2.6 s at 256. A timeout cancels the request, so the
result was never cached.

**Fix.** At most 131,072 rows are read, as with 64 dimensions. The tester's upload is then acknowledged in 1.3 s.

**Test.** `test_few_dimensions_do_not_multiply_the_removed_rows_that_are_searched`.

**Cost.** Below 64 dimensions, fewer rows of very large removals are searched for outliers. They are the first
rows of each contribution, where a summary has its outliers.
