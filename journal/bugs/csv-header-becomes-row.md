# The printed CSV conversion read a header as a vector

**Found by** an independent tester of clients. pandas names columns `0,1,2,...`. The conversion that
the error prints kept that line, so a good part scored 99.8 instead of 2.2. It also dropped a first
row that had a missing value.

**Cause.** Everything before the first line with only numbers counted as the header.

**Fix.** The header is the lines without any number, and a first line that counts from 0. That one
could be data, so the message asks to check `skiprows`. Quoted values now convert too. No cost.

**Test.** `test_the_conversion_of_a_csv_file_skips_exactly_its_header`.

A tester of the clients found the same fault after a `sep=,` line. Such lines and comments may now precede
the header: `test_csv_conversion_skips_a_pandas_header_after_a_separator_line`.
