"""Builds an index. Its choices affect speed, never results."""
