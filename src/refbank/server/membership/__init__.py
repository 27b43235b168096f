"""Admits a storage node to the cluster, and changes the members. See docs/recovery.md."""
