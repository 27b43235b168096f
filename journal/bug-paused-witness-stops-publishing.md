# Open: publishing can stop when a paused witness resumes

**Found by** an independent tester of the membership fixes. A and B publish while C is down. B is
paused, A returns to an unmarked snapshot, and A and C publish. Then B resumes. In one of two runs, all
three were admitted, every merge failed on a missing blob for the 80 s that it was watched, and the
status listed only `orphaned_data`. A restart of B instead of the pause passed once, as did 0.4.0, so
it is unknown whether a fix caused this.

**Cause.** Not established. The guess was that B stays admitted with a conflicting etcd log, but
replacing its member too failed in both runs. Next: find which blob is missing, and whether discarding
the lost history collects it.

**Test.** None, since no trigger that always shows it is known.
