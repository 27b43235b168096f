# A station that inspected nothing was no problem

**Found by** an independent tester of the status page: 100% not inspected, an alert, and "No
problems".

**Cause.** Only the alert rules looked at the share.

**Fix.** The problem `station_not_inspecting`, at the alert's 5%. The generic alert excludes it.

**Cost.** None.

**Test.** `test_a_station_that_does_not_inspect_is_a_problem`, in a browser.
