# The console

## Problem

[The status page](status-page.md) was read-only. A held upload was a count, a review meant reading
"11.4 times the usual distance" in a terminal, and nothing led to an image. With 30 part types the page had
23,000 pixels on a phone and no links, and of 60 stations it showed the first 50 by name.

## Decisions

| Question | Options | Chosen |
| --- | --- | --- |
| How does a browser authorize a change? | A sign-in form with a Bearer token in storage needs public files, and breaks the documented password dialog. Asking for the token again at each decision teaches people to keep it in a text file. Basic, which the browser also adds to other sites' requests | Basic, only on a reviewer's endpoints, with a header that needs a CORS preflight, and with `Sec-Fetch-Site` or `Origin` checked as well |
| How does one sign out of Basic? | A URL that always refuses would refuse the next password too | A cookie that causes one refusal, which deletes it |
| A framework? | A vendored copy or a build step; or the page's 25-line updater by key | The updater. Views are functions from the status, the URL and a cache to elements |
| Where are 7,200 stations searched? | On the nodes, with paging; or in the browser, from the status | In the browser: a key costs 38 ms. The price is a status of 4.1 MB every 10 s, which a hidden tab does not request |
| What needs one request for each part type? | A fleet-wide endpoint for each list, across storage groups; or the first 100 and a link | The link. All 3,000 took 39 s. [Since replaced](console-lists.md) |
| How is the gate shown under `manual`, where it does not run? | Try the promotion, and parse its error; or an endpoint | `GET gate`. The promotion always says whether it overrides, since the default under `auto` is to override |
| Which version does Promote promote? | The head, which moves during a review | The one in the URL. A bulk decision likewise takes its uploads at the click |
| Are images shown inline? | That would make the browser request any URL that a station sends | Links only, checked by the station, the node and the page |

A link's characters are checked against a fixed class. `str.isprintable` depends on Python's Unicode version,
so one node could have stored origins that another cannot decode.

## Measurements

`benchmarks.control.console`, one run, with one node and Chromium on the same two Zen 5 cores. The phone
has a quarter of the CPU. [The benchmarks](runs-before-0.6.md#many-part-types) have the table.

Reading all 3,000 part types took 39 s on the desktop and 131 s on the phone, while each 100 ms of responses
rendered the page again. The delay is now ten times the last rendering. With 500 part types and 7,200
stations, in three alternations (the run with 3,000 was not repeated):

| Read all, s | Every 100 ms | Ten times the rendering |
| --- | --- | --- |
| Desktop | 4.0, 4.0, 4.5 | 3.4, 3.4, 4.0 |
| Phone | 11.4, 10.3, 8.5 | 6.3, 5.9, 8.0 |

## Wrong guess

A refused cross-site request seemed harmless, but its test hung: the refusal had a Basic challenge, so the
other site had opened a password dialog. Only a `GET` gets that challenge now. With the origin and header
checks disabled, the same test does retract the contribution, so Chromium does send the credential.

## Not built

Withdrawing one part from a contribution's page needs the part's rows in all of its uploads, which the API
finds only from a vector ID. Reverts and the evaluation set stay commands too.
