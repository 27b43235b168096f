# A stalled replica's passes were checked on a superseded version

**Found by** an independent tester of the clients.

**How it showed.** With `scoring="local"`, a frozen state disk and a bank of 800,000 x 128, a retracted defect passed
3 times of 3 after a pause of the line, although every node was healthy.

**Cause.** The cluster's check of a pass named the newest version that the hung update had seen. After later
versions, a node had to load that one again. This exceeded the check's 2 s, which counts as an outage.

**Fix.** The check names no version, so a node uses its loaded one. Only if that lacks the retraction is it repeated
on a named version.

**Test.** `test_a_pass_is_checked_on_a_version_that_the_nodes_have_loaded`.

**Cost.** A second request, if the first node lags.
