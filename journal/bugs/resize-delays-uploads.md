# An upload waited over 15 minutes for a resize

**Found by** an independent tester of the core. A capacity went from 1,000 to 2 million, with 3 million
Gaussian rows. An upload of 10 rows was acknowledged, and unpublished after 963 s.

**Cause.** Every later version had to have the whole new capacity, and admission counts only uploads.

**Fix.** Once a version has taken 150 s and a ledger entry waits, its resize is cancelled, and it is
published with the old capacity. Further versions then follow at once, each with a step of a quarter of
the cancelled rows. A quick step doubles. Each has its own capacity and certificate.

Counting the resize in the backlog would only refuse uploads, and retractions would still wait.

**Cost.** The cancelled work is lost. A resize that delays nothing still takes one version.

**Test.** `test_an_upload_is_published_before_a_slow_resize_ends`.
