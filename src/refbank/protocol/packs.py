"""What a node says about its packs of permanent blobs."""

from __future__ import annotations

import msgspec


class PackSummary(msgspec.Struct, frozen=True):
    digest: str  # The pack can be downloaded like any blob.
    samples: tuple[str, ...]  # the digests of a few of its blobs
