# The known gaps in access control, clause by clause

The tests are in tests/security/, unless a path is given. "Read" means that the outcome was not run.

| Gap | Outcome |
| --- | --- |
| Tokens never expire; no rate limit; the authority cannot be rotated | Missing features, which the manual states |
| A cut-off node accepts a revoked token | No fix exists. It receives the same messages whether or not a token was revoked, and must keep scoring for valid ones. `test_a_cut_off_node_refuses_a_revoked_token` is expected to fail |
| A lossy recovery undoes revocations | [Fixed](bugs/recovery-undoes-revocations.md) for those that a surviving node saw |
| `restore --keep-credentials` undoes later revocations | No fix exists if no node survives: the backup and the bundles are the same without the revocation. The command refuses until the operator confirms it. `test_restore_with_the_old_keys_keeps_a_later_revocation` in tests/cli/ is expected to fail |
| A station that opens with a revoked token keeps its replica | [Fixed](bugs/revoked-station-keeps-replica.md) |
| The first administrator is unlisted | [Fixed](bugs/unlisted-token-cannot-be-revoked.md) |
| A credential reaches its part type's successor | [Fixed](bugs/credential-passes-to-successor.md) |
| A plant's node gets whole tokens, and any blob | [Fixed](bugs/plant-node-privileges.md) |
| It claims that an old head is current | [Fixed](bugs/plant-node-claims-old-head.md) |
| It returns wrong distances, or misreports liveness | As the manual says. Checking a nearest distance takes the whole bank, which is a replica |
| A station's token adds arbitrary vectors to any bank; any token locates rows by distances | Within the table of roles: that is contributing and scoring |
| After a restore it retracts its earlier contributions | Within that table. Read: if version numbers are ahead of the clock, it can retract some later ones too, whose rows it may withdraw anyway |
| A cluster from 0.2.0 trusts old holders of its secret | Until the documented rotation, which test_secret_rotation.py runs |
| After a restore, `remove_member` with an unknown ID revokes that ID | Read: the command refuses an unknown ID first. In Python it only reserves an unused name |
| A node with an `http://` URL accepts a `listen_host` that is not loopback | True, and kept. `init` writes `http` only with a loopback `listen_host`, so this takes an explicit edit, as for a container's port mapping. A refusal would stop such a node at the upgrade |
