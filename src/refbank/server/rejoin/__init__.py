"""Decides when a storage node's disk may vote. See docs/internals/membership.md."""
