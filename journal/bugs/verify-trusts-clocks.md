# `verify` excused a repeated sequence if a node's clock was behind

**Found by** the developers.

**Cause.** A restored orphan may repeat a sequence. Only its time of acknowledgement, compared with
another node's clock, told it from an ordinary entry.

**Fix.** Each new ledger entry records `was_orphan`. Entries without that field, which an older release
acknowledged or merged, are still judged by their time, since nothing else is known about them.

**Cost.** 19 bytes an entry. The format version is unchanged, because older readers ignore the field.

**Test.** `test_clocks_do_not_decide_whether_a_sequence_may_repeat`.
