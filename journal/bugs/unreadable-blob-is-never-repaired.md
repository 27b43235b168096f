# A blob that failed with EIO was never repaired

**Found by** two independent testers, of dependencies and of storage. Three copies of a contribution
became unreadable one after another, and no node repaired or reported any. The error also ended each
pass of the scrubber, so later part types were never checked.

**Cause.** Only a wrong digest counted as corruption, and a file that `stat` found counted as a copy.

**Fix.** After EIO, a loose blob gets a marker and a pack is marked as damaged. The blob then counts as
absent in every process, so the usual repair fetches it. Other errors change no file, do not end the
pass, and show as `blob_unreadable`, as does a blob that no reachable node has.

Deleting the file, as after a wrong digest, would be wrong: an EIO from shared storage can hit all
nodes and then end. So each use of a marked file reads it again, and a damaged pack is rewritten only
once no permanent blob is missing. That check used to rest on a counter, which a restart reset.

**Cost.** One more system call when a loose blob is opened or measured.

**Tests.** `tests/server/test_unreadable_blobs.py`.
