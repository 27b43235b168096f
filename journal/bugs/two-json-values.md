# A confirmed selection printed two JSON values

**Found by** an independent tester of permissions: `contributions retract --json` at a terminal.
`review reject` did the same.

**Cause.** The preview went to standard output.

**Fix.** At a terminal with `--json`, it is a table on standard error.

**Cost.** None.

**Test.** `test_a_confirmed_selection_prints_one_json_value`.
