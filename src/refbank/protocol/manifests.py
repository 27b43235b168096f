"""The manifest: the immutable description and certificate of one bank version."""

from __future__ import annotations

import msgspec
from blake3 import blake3

from refbank.formats import decode_record

MANIFEST_FORMAT_VERSION = 1


class ShardLayout(msgspec.Struct, frozen=True, kw_only=True):
    """One shard: an indexed base segment and the deltas to apply to it, oldest first."""

    base: str
    deltas: tuple[str, ...] = ()
    row_count: int
    base_row_count: int
    changed_row_count: int = 0  # rows added or removed by all deltas

    def list_blobs(self) -> list[str]:
        return [self.base, *self.deltas]

    def is_prefix_of(self, other: ShardLayout) -> bool:
        return self.base == other.base and self.deltas == other.deltas[: len(self.deltas)]


class Manifest(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """One version of a bank. Blob fields hold BLAKE3 digests; times are Unix seconds."""

    format_version: int
    part_type: str
    version: int
    previous_digest: str | None
    created_at: float
    dimension: int
    capacity: int
    row_count: int
    rows_digest: str  # BLAKE3 of the ascending little-endian int64 vector IDs of the rows
    contribution_count: int  # all versions so far, retracted contributions included
    vector_count: int  # likewise

    # The certificate.
    coverage_radius: float
    separation: float | None  # None with fewer than 2 rows
    epsilon: float
    certified_factor: float
    level_radii: tuple[float, ...]  # radius of each merge tree level, lowest level first
    filter_threshold: float  # stations withhold patches within it; 0 until the bank is full
    residual_radius: float  # bound on the distance from a withheld patch to acknowledged input
    raw_patch_factor: float | None  # certified factor over raw patches; None if unbounded
    retraction_gap: float = 0.0  # the part of `residual_radius` that retractions added

    # Blobs that are kept permanently.
    ledger: str  # a LedgerChunk: what this version adds to the ledger
    row_changes: str  # vector IDs added and removed since the previous version

    # Blobs that are recomputable, and kept only for retained versions.
    router: str
    shards: tuple[ShardLayout, ...]
    checkpoint: tuple[str, ...]  # coverage state: assignment runs, then change sets
    router_row_count: int = 0  # rows of the bank that the router was trained on
    router_change_count: int = 0  # rows added or removed since then

    skipped_vector_id_count: int = 0  # by restores and recoveries, as lost versions may have them

    # Set only in a copy that names rebuilt shards for a version whose own had been collected.
    original_digest: str | None = None

    # The encoded manifest omits these two.
    digest: str = ""  # of the version: of its encoded, original manifest
    layout_digest: str | None = None  # of the encoded copy, if this is one

    @property
    def blob_digest(self) -> str:
        return self.layout_digest or self.digest

    @property
    def next_vector_id(self) -> int:
        return self.vector_count + self.skipped_vector_id_count

    def list_deltas(self) -> list[str]:
        return [digest for shard in self.shards for digest in shard.deltas]

    def list_recomputable_blobs(self) -> list[str]:
        segments = [digest for shard in self.shards for digest in shard.list_blobs()]
        return [self.router, *segments, *self.checkpoint]

    def list_blobs(self) -> list[str]:
        return [self.blob_digest, self.ledger, self.row_changes, *self.list_recomputable_blobs()]


def list_replica_blobs(manifest: Manifest) -> list[str]:
    """Return all that a replica needs. No ledger chunk, checkpoint or contribution is among it."""
    segments = [digest for shard in manifest.shards for digest in shard.list_blobs()]
    return [manifest.blob_digest, manifest.router, *segments]


def encode_manifest(manifest: Manifest) -> bytes:
    return msgspec.json.encode(msgspec.structs.replace(manifest, digest="", layout_digest=None))


def decode_manifest(encoded: bytes) -> Manifest:
    """Return the manifest in `encoded`, with its `digest` computed from those bytes."""
    manifest = decode_record(encoded, Manifest, MANIFEST_FORMAT_VERSION, "the manifest")
    digest, original_digest = blake3(encoded).hexdigest(), manifest.original_digest
    return msgspec.structs.replace(
        manifest, digest=original_digest or digest, layout_digest=original_digest and digest
    )
