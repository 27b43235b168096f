# A cluster that stopped in its first half second could not be recovered

**Found by** `test_a_lost_scoring_node_is_revoked_and_not_started`, which failed once under load. Its
store had a part type, but no record of the members, which `cluster recover` requires.

**Cause.** Only a periodic poll wrote that record, and a request could precede it.

**Fix.** Creating a part type writes the record first if it is absent. No cost afterwards.

**Test.** That test, which stops its cluster right after the creation. It met the race only by chance.
