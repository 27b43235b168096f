# A credential for a deleted part type reached the next one of that name

**Found by** the developers, who had documented it.

**Cause.** Tokens hold names, which are reused.

**Fix.** A token holds the generation of each of its names, 1 if it is from an earlier release. Nodes
refuse it for a name once that generation is deleted, unless 0.4.0 deleted it. Its other part types stay usable, and `restore --undelete` returns the access.

**Wrong first.** The tombstone listed the credentials that were limited to the name. An independent tester
of the operator's tools showed that one whose record a recovery had lost still read the successor's rows.

**Rejected.** Binding new tokens to IDs, which leaves issued tokens open and excludes part
types that do not exist yet. Revoking at the deletion, which stops a station's other part types.

**Cost.** One optional claim, and one more read to issue a limited token. Nodes of 0.4.0 ignore the rule.
A token that one of them issues after a deletion by 0.5.0 is refused, and must be issued again.

**Test.** `test_a_credential_ends_with_its_deleted_part_type`.

## After `restore --keep-credentials`

An independent tester read two gaps in the code. tests/cli/test_restored_credentials.py reproduces both.

**A token for a name's second part type reached the restored first.** Only a tombstone ended access, and
the backup had none. A node now also refuses a generation above the name's current one. It asks a quorum
first, since its catalog may lag.

**The `backup` command of 0.4.0 dropped `ends_credentials`,** so old tokens reached the successor again.
A deletion's time is now a whole number of milliseconds, from which the restore sets the field. About
1 in 4,000 deletions by 0.4.0 has such a time too; after a restore, tokens limited to that name are then
refused, and must be issued again. Setting the field always would do that to every such deletion, and
refusing the old command would stop scheduled backups.

**Open.** If a restore or recovery lacks a name's first part type, and the second is created with `--part-type-id`, a kept
token for the first reaches it. Refusing every token of an earlier generation would also refuse those that were issued
for the second one by 0.4.0, or between the restore and the creation, which have the same claims.
`test_a_token_for_a_lost_first_part_type_does_not_reach_the_second` is an expected failure.
