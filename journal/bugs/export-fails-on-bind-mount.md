# An export failed on a bind-mounted file

**Found by** an independent tester of [the fix for failed exports](failed-export-destroys-file.md).

**How it showed.** `refbank export` ended with "Device or resource busy" if its output was a file that was
bind-mounted from the file system of its directory. Release 0.4.0 wrote such a file in place.

**Cause.** `os.path.ismount` compares devices, so it misses that mount, and the rename over it failed.

**Fix.** After that error, the complete temporary file is copied into the mounted one. Score files, heat maps and
calibration exports share the code.

**Test.** `test_an_export_overwrites_a_mounted_file_that_ismount_misses`.
