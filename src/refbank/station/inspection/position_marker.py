"""Stores the newest removal that a station has heard of in the name of an empty file.

A rename needs no free space. So a restart notices a list of removed rows that is outdated because
not even its reserved copy could be written, and also one that is corrupt.
"""

from __future__ import annotations

import re
from pathlib import Path

import msgspec
from blake3 import blake3

from refbank.protocol.removed_rows import RemovalPosition
from refbank.system.files import list_directory, replace_file, sync_directory

_PATTERN = re.compile(r"last-removal_([0-9a-f]{8})_([0-9a-f-]+)_([0-9]+)")


def _hash_owner(cluster_id: str | None, part_type_id: str) -> str:
    return blake3(msgspec.json.encode([cluster_id, part_type_id])).hexdigest(4)


def _find_markers(directory: Path) -> list[re.Match[str]]:
    return [m for path in list_directory(directory) if (m := _PATTERN.fullmatch(path.name))]


def read_position_marker(
    directory: Path, cluster_id: str | None, part_type_id: str
) -> RemovalPosition | None:
    """Return None unless there is one of that cluster and part type."""
    for owner, epoch, revision in (match.groups() for match in _find_markers(directory)):
        if owner == _hash_owner(cluster_id, part_type_id):
            return RemovalPosition(
                cluster_id=cluster_id,
                part_type_id=part_type_id,
                epoch=epoch,
                revision=int(revision),
                retracted_version=0,
            )
    return None


def write_position_marker(directory: Path, position: RemovalPosition) -> None:
    owner = _hash_owner(position.cluster_id, position.part_type_id)
    path = directory / f"last-removal_{owner}_{position.epoch}_{position.revision}"
    old_paths = [directory / match.string for match in _find_markers(directory)]
    if not old_paths:
        path.touch(0o600)
        sync_directory(directory)
    for old_path in old_paths:
        if old_path != path:
            replace_file(old_path, path)
