# A secret file with a BOM made a node refuse every token

**Found by** an independent tester of roles and configuration files.

**Cause.** Text that did not begin with a brace was taken for a secret of release 0.2.0.

**Fix.** One function decodes secrets, TOML files and the authority. A test that saves every file of
a cluster with a BOM then showed that etcd cannot read such a certificate, so it gets a decoded
copy.

**Cost.** None.

**Test.** `test_a_secret_file_may_have_a_bom_and_crlf`,
`test_every_text_file_may_have_a_bom_and_crlf`.
