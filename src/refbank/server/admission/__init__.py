"""Decides whether the merge backlog has room for an upload."""
