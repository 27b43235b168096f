# The console showed old data under a current time (F4, F6)

**Found by** an independent tester. Reject rates kept 2.0% for minutes under a time 6 s old, while the command
line gave 24%. Without a quorum, lists said "may be outdated" without a time, and the footer kept advancing.

**Cause.** The footer had the time of the status, but pages also show cached reads, and a status without a quorum
repeats what its node last saw.

**Fix.** Each cache entry has the time at which it was last known to be current: the start of its read, or the last
status with a quorum that had the same revision. The footer, the failure notice and each "may be outdated" use
the oldest of these. Above 45 s it also stands beside the heading, with "Read again". Without a quorum, every page
says so, and a 503 of such a node reads "the cluster has no quorum" instead of etcd's message. Up to 30 part
types' counts are read every 30 s instead of every 5 minutes.

The same kind, found by reading: the console ignored `is_partial`, `restored_at` and `station_errors` of the counts,
showed 0 uploads to review if the status had no count of them, and then omitted unpublished contributions too.

**Cost.** See [the lists of all part types](../console-lists.md).

**Tests.** `test_counts_show_the_time_at_which_they_were_read`,
`test_without_a_quorum_data_keeps_the_time_of_its_last_read`, `test_counts_say_what_they_may_lack`.
