"""How many shards of each bank fit on this node's disk.

A full disk removes a node from the plan with all of its banks, which can fill the next node's
disk in turn. So a node declines the shards that do not fit, and the plan assigns them elsewhere.
"""

from __future__ import annotations

import shutil
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

from refbank.storage.disk_reserve import measure_directory_bytes


@dataclass(frozen=True)
class DiskUsage:
    free_bytes: int
    stored_bytes: Mapping[str, int]  # cached blobs and partial downloads, by part type


def measure_disk_usage(data_directory: Path, blob_directories: Mapping[str, Path]) -> DiskUsage:
    stored_bytes = {name: measure_directory_bytes(path) for name, path in blob_directories.items()}
    return DiskUsage(shutil.disk_usage(data_directory).free, stored_bytes)


def compute_shard_limits(
    usage: DiskUsage, shard_bytes: Mapping[str, int], held_counts: Mapping[str, int]
) -> dict[str, int]:
    """Return how many shards of each bank fit, if no other bank gets more than `held_counts`.

    Shards that are loaded or loading always fit, and reserve what they have not stored yet.
    """
    claimed_bytes = {
        name: max(usage.stored_bytes.get(name, 0), held_counts.get(name, 0) * size)
        for name, size in shard_bytes.items()
    }
    pending_bytes = sum(size - usage.stored_bytes.get(n, 0) for n, size in claimed_bytes.items())
    spare_bytes = max(usage.free_bytes - pending_bytes, 0)
    return {name: (claimed_bytes[name] + spare_bytes) // size for name, size in shard_bytes.items()}
