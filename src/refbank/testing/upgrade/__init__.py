"""Upgrades a cluster of an earlier release one node at a time, under load."""
