# Numbered verdicts

**Problem.** A list of verdicts inferred its gaps from hourly counts and the time of a station's oldest
record. Testers made it say "in full" with 590 of 692 passes missing (a restart on a full disk), with 0 of 19
(a replaced disk), and with 0 of 40 (a wrong clock). Counts and records came from one transaction and one clock,
so the check shared each error.

## What is numbered

| Option | Result |
| --- | --- |
| Compare the totals of each hour and series | Not built: a list by part ID would read 90 days of details, above the limit of 32 MiB for a large part type |
| One counter for each state directory | Not built: an earlier disk image issues the same numbers again |
| A number in each stored record | Not built: it changes the records that users read, and costs about 10% of the budget |
| **A counter for each session, and one range of stored numbers for each** | One row for each opening, at the station and on the nodes |

A session's issued range has its first and last number, time and version. It is in memory, in each report, and
in `audit-sessions`, a file of a fixed size that a full disk can overwrite. `audit.sqlite` has the stored range,
in the verdicts' transaction. One function compares the two, on the collector and on the PC. A gap counts only
if the query's time and version can reach it. A session that never closed has an unknown end if the PC has
restarted since, or if its disk lacks what the cluster knows.

A verdict is counted when it gets its number, and carries its tally through the queue and the crash log. So a
full disk reports its counts, and the same verdicts are not counted again after a restart. Recounting them at
the restart was the first design; on paper it counted twice whenever the disk had taken some in between.

## Clocks

Each reply has the cluster's time, and a session keeps the least and the greatest offset of its verdicts. Tallies
go to the cluster's hour. Records keep the station's time, which users match with their own logs, so a list
names the station where the offset can move a verdict across an end of the range. Rewriting the times was
rejected: the offset of a session that never connected is only a guess, from the next one's.

Counts expire only if they are both 90 days old by the clock, and before the last 90 days with reports. A horizon
that follows the monotonic clock would need a trusted first time. After an upgrade or on a new node, counts
therefore stay for up to 180 days, within the same disk budget.

## Cost

`AuditTrail.add_record`, 1,500 verdicts 4 ms apart, on three shared Zen 5 cores, alternating:

| | 0.6.0 | Numbered |
| --- | --- | --- |
| Median | 208, 217, 230 µs | 259, 254, 267 µs |
| Slowest 1% | 436, 437, 487 µs | 426, 409, 420 µs |

The crash log reserves 4 MiB of the audit budget. A report grows by up to 1 kB, and each is stored. The load of
7,200 stations on the nodes was not measured again.

## Open

- Verdicts beyond the reserved space are lost if the station stops before the disk has space. They are named.
- After a power loss, the gap reaches from the last stored verdict to the restart, although few are lost.
- Nobody knows of a session that never connected and whose disk is gone.
- Tallies from before a session's first reply have the station's hour. If that is before the retained days, the
  cluster drops them.
