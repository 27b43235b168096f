# A large healthy upload timed out after a retraction

**Found by** an independent tester of the screening fixes, before the release.

**How it showed.** After 5,000 unscaled rows were retracted, a healthy upload of 4 million rows with
16 dimensions failed at its timeout of 60 s, on shared cores. Without the retraction it took 4 s.

**Cause.** The search for copies compared every uploaded row with up to 4,096 removed outliers.

**Fix.** A copy is far from all live rows, so a row that is near one of 256 live rows is skipped.
That changes no result. The upload then took 16 s, and 260,000 rows with 256 dimensions took 8 s
instead of 18 s.

**Cost.** Up to 256 more distances for each row. Where the live rows form far more than 256 separate
clusters, few rows are skipped, and an upload of millions of rows may need a longer timeout.

**Test.** `test_ordinary_rows_of_a_large_upload_are_not_compared_with_all_removed_rows`.
