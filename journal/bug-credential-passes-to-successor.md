# A credential for a deleted part type reached the next one of that name

**Found by** the developers, who had documented it.

**Cause.** Tokens hold names, which are reused.

**Fix.** The tombstone lists the credentials that were limited to the name, and nodes refuse those
for that name. Their other part types stay usable, and `restore --undelete` returns the access.

**Rejected or wrong.** Binding new tokens to IDs, which leaves issued tokens open and excludes part
types that do not exist yet. Revoking at the deletion, which stops a station's other part types.

**Cost.** 19 bytes of catalog for each such credential. Nodes of 0.4.0 ignore the list.

**Test.** `test_a_credential_ends_with_its_deleted_part_type`.
