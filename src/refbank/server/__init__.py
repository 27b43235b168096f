"""The node: ingest, merging, publishing, scoring, membership and HTTP."""
