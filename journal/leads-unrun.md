# Leads that nobody has run

Testers read these in the code.

**Operations**

- The checker does not require a retraction from after a backup that a station had seen.
