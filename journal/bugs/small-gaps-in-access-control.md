# Four small gaps in access control

**Found by** an independent tester of roles and configuration files. An administrator's scoring
token replaced any station's report. A node forwarded a request under its own token. `cluster init`
named a scoring-only node for the administrator's token. Heat maps were readable by every user.

**Cause.** The report path was open to every scoring token; `Refbank-Node-Token` accepted any token
but was not forwarded; the first member was printed; Pillow created the file.

**Fix.** Only a station's scoring token reports. That header takes only nodes' tokens, and nothing
is forwarded without `Authorization`. A storage node is printed. Heat maps are opened like exports.

**Cost.** None.

**Test.** `tests/security/test_least_privilege.py`,
`test_init_names_no_scoring_only_node_for_the_status_page`.
