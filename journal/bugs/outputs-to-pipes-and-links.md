# Exports to links, pipes and standard output were wrong

**Found by** an independent tester of the clients.

**How it showed.** `export-calibration` replaced a symbolic link and left its target old. `export` and
`score --output` failed on a pipe, and the summary overwrote a file that was written through
`/dev/stdout`.

**Cause.** The calibration export had its own renaming code, `numpy.save` needs a seekable file, and
the summary always went to standard output.

**Fix.** The export uses `open_private_file`, and arrays use `encode_array`. The summary goes to
standard error if the output is standard output.

**Cost.** None.

**Test.** `test_standard_output_receives_only_the_array` and
`test_calibration_export_follows_a_symbolic_link`.

A second tester found that a failed calibration export then emptied an earlier one that cannot be renamed,
such as a file mounted into a container, and that one to `/dev/null` raised `struct.error`. Such an export
now goes to a temporary file first, which costs its size in the temporary directory:
`test_failed_calibration_export_keeps_a_mounted_file`.
