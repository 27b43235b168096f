# `replace-node` removed the last endpoint of a personal configuration

**Found by** an independent tester of the operator's tools.

**How it showed.** The third replacement removed a node, added none, and could not be repeated.

**Cause.** The command used only the endpoints of `--config`, and updates only the directory's
`client.toml`.

**Fix.** It also uses the directory's members.

**Cost.** None.

**Test.** `test_a_personal_configuration_may_list_only_the_removed_node`.
