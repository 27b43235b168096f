# The status page

## Problem

In a pilot, the page said "Quorum" beside green nodes while uploads failed. Its headline came from two fields,
`has_quorum` and `admitted`. A node with a full disk has both, so a storage group could lose its writable majority
under a green headline. The problem table knew better, but the page had a second opinion of its own.

## Decision

The headline, the node states and the station states now derive from `status.problems` alone, grouped by kind and
otherwise uninterpreted. A kind that a later release adds appears without a change to the page.

That exposed two gaps in the list itself. A backlog old enough to stop uploads was no problem (`publication_late`).
A node whose report timed out was treated as one with nothing to report, which hid the problems of all stations
that it collects (`node_not_reporting`).

| Question | Options | Chosen |
| --- | --- | --- |
| How does a refused token give its reason? | A Basic challenge opens the browser's dialog and hides the response. A sign-in form needs public files, and breaks URLs with credentials | The first request keeps the Basic challenge. A refused password, and the page's own requests, get a Bearer challenge, for which browsers show the body |
| How does a refresh keep the focus? | Save and restore it, which loses selected text; or update elements in place | In place, by tag and key, in 25 lines |
| How is novelty compared between part types? | Over the coverage radius, which is 0 while a bank fills; or over the median of its recent contributions | The median |
| How are the tests driven? | `chromium --dump-dom` cannot type, resize or wait for a refresh | Playwright, with the same Chromium |

## Wrong guess

The test of a revoked token passed once, and then failed on a busy machine. Chromium forgets a Basic credential
after its first 401, so only one refresh says "revoked", and all later ones say "missing". The page now keeps the
first reason.

## What the status hid

A tester's browser showed four ways in which the status was silent about a risk.

| Seen | Cause | Now |
| --- | --- | --- |
| Four faulty contributions, at 18 to 27 against 2.4, read 1.1 to 1.5 times typical | The median included them, and the page read only the last 50 | The nodes rank 30 days. In the same setting they read 9 to 13, and healthy ones 1.1 |
| "May pass defects" ended 10 minutes after a station was cut off | Only one kind of problem outlived a fresh report | Every problem lasts as long as the report: 30 days on a replica, or until `forget-station` |
| "No problems" while the nodes refused 80% of the requests | Only a Prometheus rule read the counters | `scores_refused`. With 150 callers on two cores it named both replicas, and ended 28 s after the load |
| Without a quorum, unknown lists looked empty | A failed read left no entry | Each list names what it lacks |

| Scale for novelty | Why not |
| --- | --- |
| The median of the largest distances | A faulty majority becomes the scale, and a single contribution is its own |
| A contribution's own median distance | Misses one whose rows are all faulty |
| One low quantile for the whole period | The first contributions, which met a small bank, would lead for a month |
| **The lowest decile of the median distances of the 200 before and the 5 after** | Chosen. After about 185 faulty ones in a row, later ones look typical, but those 185 still lead |

The ledger does not say which row was the farthest, so a partly withdrawn contribution has a list of its own.

An overloaded client probes before it sends a part, so a probe that finds the queue full counts as a refusal too. The nodes
still see only a part of the refusals: about 1,150 in that run, and the callers, which back off by themselves, 8,082.

A day's expiry for a cut-off station was the same fault, only later. A longer one needed a way to remove a PC that lost
power for good. Revoking its credential would not do, since a revoked station that is cut off still inspects.
