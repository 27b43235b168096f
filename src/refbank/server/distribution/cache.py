"""Decides which blobs a node outside the storage group keeps for its subscribers."""

from __future__ import annotations

import contextlib
import shutil
import time
from collections.abc import Collection, Mapping
from dataclasses import dataclass
from pathlib import Path

from refbank.banks.disk_space import measure_spare_bytes
from refbank.banks.local_rows import list_stored_manifests
from refbank.protocol.manifests import list_replica_blobs
from refbank.protocol.retention import RETAINED_VERSION_COUNT
from refbank.storage.blobs import BlobStore
from refbank.storage.partial_blobs import PARTIAL_SUFFIX

_UNUSED_SECONDS = 14 * 86400.0  # outlasts a plant's holidays
_MAX_DISK_FRACTION = 0.5
_NEW_BLOB_SECONDS = 120.0  # a blob that no rule keeps may still be about to be loaded or sent


@dataclass(frozen=True)
class CachedBank:
    name: str
    requested_at: float  # Unix seconds
    byte_count: int


def select_kept_names(banks: Collection[CachedBank], limit_bytes: float, now: float) -> list[str]:
    """Return the most recently requested part types that fit `limit_bytes`."""
    names = []
    for bank in sorted(banks, key=lambda bank: -bank.requested_at):
        if now - bank.requested_at < _UNUSED_SECONDS and bank.byte_count <= limit_bytes:
            names.append(bank.name)
            limit_bytes -= bank.byte_count
    return names


def _get_marker_path(blobs: BlobStore) -> Path:
    return blobs.directory.with_name("requested-by-subscriber")


def record_request(blobs: BlobStore) -> None:
    """The marker's modification time keeps the cache's order across restarts."""
    with contextlib.suppress(OSError):
        _get_marker_path(blobs).touch(0o600)


def _list_needed_blobs(blobs: BlobStore) -> set[str]:
    """Return those of the retained versions, and of the newest complete one, from whose rows the
    next bases are rebuilt."""
    versions = [list_replica_blobs(manifest) for manifest in list_stored_manifests(blobs)]
    complete = next((digests for digests in versions if all(d in blobs for d in digests)), [])
    return set(complete).union(*versions[:RETAINED_VERSION_COUNT])


def _measure_bytes(blobs: BlobStore, digests: Collection[str]) -> int:
    byte_count = 0
    for digest in digests:
        with contextlib.suppress(FileNotFoundError):
            byte_count += blobs.get_path(digest).stat().st_size
    return byte_count


def select_relayed_blobs(stores: Mapping[str, BlobStore]) -> dict[str, set[str]]:
    """Return the digests to keep, by part type. All `stores` are on one disk."""
    needed, banks = {}, []
    for name, blobs in stores.items():
        if (marker := _get_marker_path(blobs)).exists():
            needed[name] = _list_needed_blobs(blobs)
            byte_count = _measure_bytes(blobs, needed[name])
            banks.append(CachedBank(name, marker.stat().st_mtime, byte_count))
    if not banks:
        return {}
    usage = shutil.disk_usage(stores[banks[0].name].directory)
    spare_bytes = measure_spare_bytes(stores[banks[0].name].directory)
    limit_bytes = min(
        _MAX_DISK_FRACTION * usage.total, sum(bank.byte_count for bank in banks) + spare_bytes
    )
    return {name: needed[name] for name in select_kept_names(banks, limit_bytes, time.time())}


def delete_other_blobs(blobs: BlobStore, kept_digests: Collection[str]) -> None:
    """Delete the blobs and the partial downloads that are neither kept nor new."""
    paths = [
        *map(blobs.get_path, blobs.list_digests()),
        *blobs.directory.glob(f"*{PARTIAL_SUFFIX}"),
    ]
    for path in paths:
        with contextlib.suppress(FileNotFoundError):
            if (
                path.stem not in kept_digests
                and time.time() - path.stat().st_mtime > _NEW_BLOB_SECONDS
            ):
                path.unlink()
