"""Finds a part type's files, whose directory is named by its random ID."""

from __future__ import annotations

from pathlib import Path


def find_part_type_directory(parent: Path, name: str) -> Path:
    """`parent` is a node's data directory or a backup, and has at most one part type of `name`.

    If it has none yet, the result does not exist.
    """
    (directory,) = list(parent.glob(f"part-types/{name}@*")) or [parent / "part-types" / name]
    return directory
