# A partly applied `withdraw_rows` looked refused

**Found by** an independent tester of permissions, as a lead; reproduced in the release audit.

**How it showed.** An invalid index in the 65th selection raised `InvalidInputError`, which says that nothing
was stored. The first 64 were withdrawn.

**Cause.** The client sends 64 selections in each request.

**Fix.** The message and the manual say which are withdrawn. The type stays, since programs and the station
handle it. The call is still not atomic, and removes only rows that it names.

**Cost.** None.

**Test.** `test_an_invalid_withdrawal_names_the_selections_that_were_recorded`.
