# The fleet's verdicts

**Problem.** In a trial, one plant rejected 39% of its good parts while the status said "Problems: none".
The center saw one ratio for each station, with versions mixed. After a bad version, nobody could ask which
parts had passed on it. A solution may not touch a verdict's path, and must work for 7,200 stations.

## Counting exactly

| Option | Result |
| --- | --- |
| Increments in each report | Not built: a repeated report counts twice, and a lost one never |
| Totals for each station, hour and version; the larger copy wins | Not built: a restart without the disk, an older disk or a shared ID counts too little |
| **Totals of a random series, which starts with each process and hour** | Any order and repetition give the same sums |
| A call of its own, answered once a majority has stored it | Not built: every station would connect to the center each minute, past its plant's node |
| **Tallies in the reports, confirmed by a later reply** | A tally travels two or three times, and waits in `audit.sqlite` until it is confirmed |

The audit trail's thread counts, in the transaction that stores the verdicts. So the counts agree with the
station's records, also after a crash, and a station whose disk is full reports none until it has space.

## Storing 90 days

A busy part type publishes a version for each upload. With 24 an hour, 7,200 stations make 373 million
tallies in 90 days, too many for rows of SQLite or for the metadata store. Sums by plant save little, since a
part type has about two stations in each. So one part type's hour is one compressed array, with two
summaries, by plant and by version, that outlast the details when the budget is reached.

The collector sends new tallies to the whole group. Passing on the changed hours, by a cursor for each peer,
was rejected by calculation: about 40 Mbit/s among five nodes. Repair compares checksums instead. Part counts
would not do as checksums, since all stations count about the same 120 parts a minute.

`python -m benchmarks.verdicts.fleet history`, one run each on one Zen 5 core. The total is extrapolated from
one part type:

| Stations of the part type; versions an hour; days filled | Bytes a tally | 7,200 such stations, 90 days | By hour and plant | By station, for one version | Search for a jump |
| --- | --- | --- | --- | --- | --- |
| 3; 4; 90 | 25.8 | 1.5 GiB | 0.11 s | 0.04 s | 0.003 s |
| 72; 24; 90 | 9.5 | 3.3 GiB | 0.51 s | 0.06 s | 0.019 s |
| 72; 72; 10 | 6.0 | 6.2 GiB | 0.05 s | 0.02 s | 0.062 s |
| 2,400; 60; 1 | 5.2 | 4.5 GiB | under 0.01 s | 0.05 s | 0.84 s |

The last two exceed the 4 GiB of one storage group, and keep the details of about 55 and 80 days.

## Finding a jump

For each plant, a likelihood ratio test chooses the best split of its hours and versions. A fixed limit would
always or never fire, since lines differ. The first rule named a version if half of the plants had jumped with
it. Under load a test then blamed the version, when only some plants' counts had arrived; it now takes two
plants that jump, unless there is only one. The thresholds were tried only on binomial counts, not on a real
line, whose rates vary more. One faulty station among many of a plant is diluted.

## The containment list

Stations accept no connections, so a query rides on the reply to a report. A plant's node answers reports by
itself, and would learn of a query up to a minute late, which makes 132 s. So the collector announces it to all
nodes. A station scans its trail without an index: 4.6 s for 4.3 million verdicts (1.76 GiB, cached), against
a further page for each verdict's write. A station is named if its records begin after the query's start, or
if it lists fewer verdicts than it has counted.

## Measurements

`python -m benchmarks.verdicts.fleet cluster --repeat-count 2`: 7,200 simulated stations on 3,000 part types,
2,400 of them on one, each with a new version in every report. Three nodes, their etcd and the load shared two
Zen 5 cores, without TLS or a plant's node. The part types had no banks.

| | Without tallies | With tallies |
| --- | --- | --- |
| Cores of the busiest node, alternating | 0.193, 0.210 | 0.226, 0.224 |
| A report's median | 4, 5 ms | 5, 5 ms |
| Its slowest 1% | 35, 23 ms | 69, 40 ms |
| Lost reports | 0 | 0 |

| Step, once | Limit | Measured |
| --- | --- | --- |
| 285,103 verdicts of 2,400 stations | 66 s, the longest interval of reports | 65.2 s. Half had answered after 31 s, 90% after 55 s, and the last after 64.9 s. The last were those that had just reported |
| From a version's first report of 9% rejects to its problem | Half of the plants must report, and a flush follows within 20 s | 49 s |
| All 3,000 part types' counts after a node's kill | | Exact. Median 5 ms, slowest 1% 22 ms, last 2.6 s |

The list's time is all waiting for reports. Waking the stations' long polls would end that, and was not built.

`inspect_part` has no new code; the trail's thread does. With the counting switched off and on in blocks of 50
parts, on 20,000 rows and two shared cores, the median verdict took 8.67 and 8.54, 5.40 and 5.35, and 5.81 and
5.97 ms: from 1.5% less to 2.6% more. The process's CPU time changed by -0.4, 0.9 and 5.2%.

## Wrong guesses

- **That setting the details to NULL frees their pages.** SQLite rebalances only on a deletion, so the budget
  went on to delete whole days. The rows are now deleted and inserted again.
- **That the collector's reports name every station.** A restarted collector knows none, and would have called
  an empty list complete. Each station that reports is now stored with the counts.
- **That the counts show every eviction.** They cover whole hours and have no part IDs, so a list by part ID or
  for half an hour passed as complete. A station now says how far back its records reach.

## Later

Since 0.7.0, [numbers](numbered-verdicts.md) show a replaced disk, and a full disk reports its counts.
