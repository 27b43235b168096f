"""Shard placement, loaded versions and the scoring queue."""
