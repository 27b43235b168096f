# A repeated `contribute` did not mention withdrawn rows

**Found by** a tester, as a lead.

**How it showed.** The command reported the whole file as listed, although some of its rows were withdrawn.

**Cause.** It looked only at the record's retraction.

**Fix.** It also warns of withdrawn rows, with their count.

**Test.** `test_a_repeated_contribute_reports_withdrawn_rows`.
