"""Decides when a storage node's disk is current, so that it may vote. See docs/recovery.md."""
