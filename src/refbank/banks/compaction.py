"""When a layout needs new bases or a new router, and the record of those that were prepared."""

from __future__ import annotations

from dataclasses import dataclass

import msgspec

from refbank.protocol.manifests import Manifest, ShardLayout

# Measured in journal/banks-compaction.md.
MAX_CHANGED_FRACTION = 0.2  # of a shard's base; above it, the shard is indexed again
MAX_IMBALANCE = 1.5  # the largest shard's row count over the mean
MAX_DELTA_FRACTION = 0.25  # a draft that changes more of the bank writes its own new bases


@dataclass(frozen=True)
class BankLayout:
    """The manifest's fields of the same names."""

    router: str
    router_row_count: int
    router_change_count: int
    shards: tuple[ShardLayout, ...]


def needs_new_router(layout: BankLayout | Manifest) -> bool:
    row_counts = [shard.row_count for shard in layout.shards]
    is_imbalanced = max(row_counts) * len(row_counts) > MAX_IMBALANCE * sum(row_counts)
    # The last condition bounds the cost when no router can balance the rows.
    return layout.router_change_count > layout.router_row_count or (
        is_imbalanced and layout.router_change_count > sum(row_counts) / 4
    )


def needs_new_base(shard: ShardLayout) -> bool:
    return shard.changed_row_count > MAX_CHANGED_FRACTION * shard.base_row_count


def needs_compaction(manifest: Manifest) -> bool:
    return needs_new_router(manifest) or any(map(needs_new_base, manifest.shards))


def list_due_shards(manifest: Manifest) -> dict[int, int]:
    """Return the shards that a compaction rewrites, with their expected row counts."""
    if needs_new_router(manifest):
        shard_count = len(manifest.shards)
        return dict.fromkeys(range(shard_count), manifest.row_count // shard_count)
    return {i: shard.row_count for i, shard in enumerate(manifest.shards) if needs_new_base(shard)}


def _list_bases(manifest: Manifest) -> list[str]:
    return [manifest.router, *(shard.base for shard in manifest.shards)]


class Compaction(msgspec.Struct, frozen=True, kw_only=True):
    """New bases for the rows of the committed version `source`, which a later draft adopts."""

    source: Manifest
    router: str | None  # if it is new, so is every shard
    shards: dict[int, ShardLayout]

    def list_blobs(self) -> list[str]:
        return [*filter(None, [self.router]), *(shard.base for shard in self.shards.values())]

    def is_superseded_by(self, manifest: Manifest) -> bool:
        """Return whether `manifest` follows this compaction or another one since `source`."""
        return manifest.version > self.source.version and (
            _list_bases(manifest) != _list_bases(self.source)
            # Equal rows give equal bases, so a compaction may only have reset the counts.
            or manifest.router_change_count < self.source.router_change_count
            or not needs_compaction(manifest)
        )
