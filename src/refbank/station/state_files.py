"""Small checksummed state files. They are apart from the database, whose lock a sync may hold."""

from __future__ import annotations

from pathlib import Path
from typing import TypeVar

import msgspec

from refbank.system.files import read_checked_file, write_checked_file

T = TypeVar("T")


def write_state_file(path: Path, state: object) -> None:
    write_checked_file(path, msgspec.json.encode(state))


def read_state_file(path: Path, state_type: type[T]) -> T | None:
    """Return None if the file is missing or corrupt. The database holds the format version."""
    encoded = read_checked_file(path)
    return None if encoded is None else msgspec.json.decode(encoded, type=state_type)
