"""Scoring on other nodes: fan-out to the shards, and the choice of replicas."""
