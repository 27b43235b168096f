# Leads that nobody has run

Testers read these in the code.

**Operations**

- The checker does not require a retraction from after a backup that a station had seen.

**Merging**

- The replication timeout is twice the merge's time, so a slow link and a merge of over 225 s together exceed 15 minutes.
- A scoring-only node of the storage site downloads one base of over 256 MiB at a time, also from a slow source.
- A merger that has failed once has no timeout for fetching later uploads.
