# Leads that nobody has run

Testers read these in the code.

**Stations**

- Uploads follow a provisional copy search if the withdrawal's own request fails in that sync.
- A station takes the `OverloadedError` of a large withdrawal for an outage, and skips its small ones in
  that sync.
- An override with an empty cover, after the threshold rose, misses a failure on a skipped version.
- A `"local"` station that lacks a retraction takes an overloaded cluster for an outage.
- An import's duration has no bound with hundreds of removals.
- Three doubled arrays of 99 raise the largest patch count.
- The screen for copies may hold a healthy upload if its search fails or takes 10 s.

**Merging**

- A node of 0.4.0 lists the parts of a split retraction as withdrawals. A station whose upload had no
  origins may then withdraw those whole batches.
- An upload's estimate omits the history behind the rows that it evicts.
- Unsampled uploads count at their worst case, so a burst through other nodes may interrupt removals.
- A long removal inflates `merge_slowdown`, which also counts against other part types.
- An `OSError` while a merger fetches its inputs gets no backoff, and a fetch never leaves a slow source.
- Admission across 30 part types has not run under a fleet's load.

**Operations**

- The checker does not require a retraction from after a backup that a station had seen.
