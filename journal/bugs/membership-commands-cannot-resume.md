# Membership commands changed the cluster before validating, and could not resume

**Found by** three independent testers. `replace-node` removed a node and then failed on a revoked
ID, or could not be repeated. After a restore, a member could not be removed. A BOM in `client.toml`
crashed `add-node` halfway, and the commands ignored `--config`.

**Cause.** They knew only `cluster.toml` and the bundle directories, and kept no record of their
plan.

**Fix.** They read the running cluster's members and revocations, check the authority, ports and
etcd, record the planned member, and then take repeatable steps. A node refuses a removal for a
replacement that it would not add. A configuration of another cluster is not used. `cluster init`
and `recover --lost` can be repeated too.

**Cost.** The file `member-changes` in the cluster's directory, and `lost-nodes` in a recovered
node's.

**Test.** `tests/cli/test_member_commands.py` interrupts each command after every file write, call
and process start.
