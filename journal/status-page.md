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
