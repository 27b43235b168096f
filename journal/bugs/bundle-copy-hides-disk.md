# An old copy of a bundle hid that node's disk from a recovery

**Found by** an independent tester of [the fix for a custom SQLite file](custom-sqlite-file-hides-disks.md).

**How it showed.** An operator had kept copies such as `nodes/node-1.bak`. After the loss of the SQLite file, a
recovery on a node that had been down reported all disks as read, but gave up a version that two disks had.
Its contribution became an orphan.

**Cause.** Of the bundles with one node ID, `list_data_directories` kept the last in alphabetical order. The
check for an outdated SQLite file uses the same list.

**Fix.** The bundle that is named by the node ID, as `cluster init` writes it, takes precedence.

**Test.** `test_an_old_copy_of_a_bundle_does_not_hide_its_disk` in `tests/cli/test_repeated_disasters.py`.
