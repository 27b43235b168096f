# The console's lists of all part types

## Problem

Five lists need one request for each part type: held uploads, stations, contributions, audit entries and reject
rates. They stopped at the 100 part types with the newest versions, so a search for a station or a decision could
find nothing although it existed. "Read all" lifted the limit, but then repeated all 3,000 reads of the audit log
every minute, and again after each visit to a row.

## Options

| Option | Why, or why not |
| --- | --- |
| An endpoint for each list over all part types | Not built. It saves the requests, but a node must still open each ledger or decode each hour, so the work grows with the part types as before. It also needs merging across storage groups, limited credentials and a feature level |
| Always "Read all" | 50 requests a second for each open audit log |
| Read all once, with pauses, and reread within a fixed budget | Chosen. The sustained load does not depend on the number of part types. The price is older data, whose time the page shows |

For each status, 20 entries whose revision in the status has changed are read again, and 10 whose time has expired,
the oldest first. So a new version, hold or jump in rejects is not queued behind 3,000 routine reads. A decision
invalidates only its own part types. A view with over 100 entries stays cached for 15 minutes, and each of its four
connections pauses for as long as its last read took, from 30 ms to 1 s.

## Measurements

One run each, with 3,000 part types and 7,200 stations. One node and Chromium shared one core of a heavily loaded
machine, so the times are upper bounds. The node's CPU time includes the status that every page polls: an open page
without any list took 20% of the core in one run, and the others 8 to 15% once they had loaded.

| List | First 100, before | All 3,000 | Requests a second afterwards | A rendering |
| --- | --- | --- | --- | --- |
| Stations | 2 s, 0.5 s of CPU | 75 s, 29 s of CPU | 0 | 35 ms |
| Audit log | 3 s, 1.1 s of CPU | 135 s, 57 s of CPU | 1; before, 1.7 by the code | 10 ms |
| Reject rates | 2 s, 0.4 s of CPU | 48 s, 11 s of CPU | 1.5; before, 0.7 by the code | 40 ms |

The lists can be searched while they load. The first read is the real cost: it is 30 times the earlier one, and takes
a quarter to two fifths of a core while it lasts. A routine reread of all 3,000 takes 50 minutes. Three nodes, on
which each read also asks the peers, were not measured.
