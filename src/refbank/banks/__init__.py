"""Bank versions on one node's disk: history, merging, shards, export and verification."""
