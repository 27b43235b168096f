# A token that is limited to a reused name could not prove a rollback

**Found by** an independent tester of recoveries. All nodes returned to snapshots from before a name was
reused. A connected station held version 3, yet the cluster showed no problem and issued versions 1 or 2 again.

**Cause.** The refusal of [a token for a later part type](credential-passes-to-successor.md) also covered
head checks, although the lack of that part type is what the head proves.

**Fix.** Head checks accept such a token. They return no data, and act only on a head that the cluster signed.

**Cost.** None.

**Test.** `test_a_token_for_a_later_part_type_proves_a_rollback`.
