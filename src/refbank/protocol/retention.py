"""Which earlier versions' blobs the nodes keep, and offer to replicas. No I/O."""

from __future__ import annotations

from refbank.protocol.manifests import Manifest

RETAINED_VERSION_COUNT = 3  # These keep all of their blobs.
MAX_RECENT_VERSION_COUNT = 64
# Three versions of a busy part type last for seconds. See journal/replicas-of-busy-part-types.md.
_RECENT_SECONDS = 300.0


def is_recent_version(manifest: Manifest, head: Manifest, depth: int) -> bool:
    """Return whether a version keeps its deltas, provided that all later ones do.

    `depth` is its distance from `head` in the chain. The result depends only on the manifests, so
    all nodes and stations agree. A merger's wrong clock changes only how many versions are recent.
    """
    return depth < RETAINED_VERSION_COUNT or (
        depth < MAX_RECENT_VERSION_COUNT
        and head.created_at - manifest.created_at <= _RECENT_SECONDS
    )
