# Leads that nobody has run

Testers read these in the code.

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
