# After a recovery, a defect passed whose retraction was backed up (X6)

**Found by.** An independent tester, on real processes.

**How it showed.** A recovery from a snapshot lost a retraction with `is_backed_up=True`, which the stations had
missed. The defect passed from the start of the nodes until `restore --decisions-only`.

**Cause.** Only `stable` waited for the backup. The wait for copies ended with the stations.

**Fix.** If the recovered state lists a follower, or only shows that a backup exists, each incomplete part type also
awaits the backup. `--decisions-only` or the waiver ends that. A cluster with only single backups does not wait,
since those confirm no decision in its reply. A snapshot that is older than the follower cannot know of it.

**Cost.** After such a recovery, lines wait for one more command, which was already a step of the procedure.

**Tests.** `test_a_recovery_awaits_the_backup_of_a_follower` in tests/station/test_added_holders.py.
