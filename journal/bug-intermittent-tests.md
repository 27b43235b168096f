# Tests that failed now and then

CI and repeated runs of the suite on overloaded cores found these.

| Test | Cause | Change |
| --- | --- | --- |
| `test_client_without_reviews_waits_instead_of_resending` saw 10 uploads, and allowed 6 | A client draws nodes at random for the admission and again for the upload, so the one node that does not know an upload can admit it any number of times | It checks the rule itself: each resend follows an admission by a node that has not seen the upload. It fails if nodes forget their refusals |
