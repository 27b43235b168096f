"""The verdicts of the fleet: their counts, jumps in rejects, and queries to the stations."""
