# A residual radius that never understates

**Problem.** The manifest took each station's last nonzero report. A station whose patches were all
covered reported nothing, and a second PC with the same ID replaced the first one's report. A
replacement disk, an old disk and the retraction of the last report have the same effect.

| Option | Result |
| --- | --- |
| Empty contributions that carry only a report | Not built: a version for each idle sync, and nothing from 0.2.0 stations |
| **Count every filter threshold so far** | Needs no report. A full bank's factor is now at least about 4, which it is for any station that filters |
| Each report names the reports that it supersedes | Not built: tight, but a new ledger field, and 0.2.0 stations still need the next row |
| Each station adds the other PC's last report to its own | Not built: races, and only this client would do it |
| **Never forget a report** | Right for every client and for stored data. A backlog that was later sent loosens the figure for good; it changes no score or threshold |

In the reproduction, the bound after the second PC is 87.9 for a measured radius of 85.1. For the
station that withholds everything it is 4.53, for 2.76.

**Imports.** A stored 0 means both "withheld nothing" and "did not say", so a filling bank's factor
of 1 was a guess. It is now `None` until the bank is full. `refbank contribute` sends the largest
valid radius, 1e30, as "unknown": `null` would break 0.2.0 nodes and stations that decode the
ledger, while an old merger that takes the value literally still overstates. The default of
`submit_contribution` stays 0, as 0.2.0 documents it.

## The default residual radius of a plain upload

`refbank contribute` defaults to an unknown radius, and `submit_contribution` to 0. Making that unknown
too was tried and reverted: 0 is the documented default, and a program that seeds a bank with raw
patches and then prints `raw_patch_factor` got `None`. A caller that uploads a coreset passes
`UNKNOWN_RESIDUAL_RADIUS`.

That reversal was wrong. Twenty sites that uploaded 20-row coresets with default arguments got a
manifest with a factor of 4, where the true one was 60. A missing figure is safer than a false one,
so the default is now unknown, in the client and over HTTP.
