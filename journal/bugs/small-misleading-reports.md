# Small misleading reports (K30)

**Found by:** listed as known.

**How it showed.** By reading: a retried `create_credential` listed two credentials, `orphans discard` accepted a
mistyped ID, and intact row files were called damaged when the process had no free descriptor.

**Cause.** The request had no ID, a discard's entry named only its first orphan and came after the deletion, and
the read kernel returns no errno.

**Fix.** A request ID determines the credential's ID. A discard's entry comes first and names every orphan, and
the command refuses an ID that none names. A failed read checks whether the file can be opened. Not tried: a node
that is cut off from its peers, but not from the follower, can still report a backed-up decision as not backed up.

**Cost.** A discard that a node's failure interrupts has its entry before it is repeated.

**Test.** `tests/cli/test_commands_without_effect.py`, and `test_restore_and_discard_can_be_repeated` in
`tests/cli/test_orphan_commands.py`.
