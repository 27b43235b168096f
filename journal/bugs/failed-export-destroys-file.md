# A failed export destroyed the previous file

**Found by** the developers, from reading.

**Cause.** Outputs were truncated and written in place, and the rows before the IDs were downloaded.

**Fix.** Exports, score files and heat maps are written beside their path and renamed, once all
outputs are complete. Pipes, devices, mounted files and files in a read-only directory are still
written in place.

**Cost.** An fsync, and room for both files.

**Test.** `test_a_failed_export_keeps_the_previous_files`.

A tester read that a mounted first file was overwritten before the path of `--vector-ids` failed. Files that
are overwritten in place now come last: `test_a_failing_second_path_of_an_export_keeps_a_mounted_first_file`.
