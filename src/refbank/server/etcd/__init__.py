"""Supervises this node's etcd member. See docs/internals/membership.md.

The node restarts etcd when it exits, or keeps failing while the others work. A voting member's
directory is discarded only while the others have a quorum, and only on evidence of corruption: a
log that fails its checksum, a database that differs from the majority's, repeated exits that name
damaged data, skipped writes, or a page of impossible size.

A running member's log and current keys are verified periodically, and each value on every read.
Damage elsewhere in its database file is found only when etcd reaches it, or at the next start.
"""
