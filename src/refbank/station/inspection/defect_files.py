"""The known defects on disk, one checksummed file each, apart from the database and its lock."""

from __future__ import annotations

import logging
from pathlib import Path

import msgspec
import numpy as np
from blake3 import blake3

from refbank.system.files import (
    create_directory,
    read_checked_file,
    sync_directory,
    write_checked_file,
)
from refbank.vectors import Vectors

logger = logging.getLogger(__name__)


class KnownDefect(msgspec.Struct, frozen=True, kw_only=True):
    dimension: int
    digest: str  # of all its patches
    # Its farthest patches when it was registered, farthest first, and their distances then.
    sample_data: bytes
    sample_distances: list[float]
    is_overridden: bool = False

    def get_sample(self) -> Vectors:
        return np.frombuffer(self.sample_data, np.float32).reshape(-1, self.dimension)


class DefectFiles:
    def __init__(self, state_directory: Path) -> None:
        self._directory = state_directory / "known-defects"

    def _get_path(self, defect_id: str) -> Path:
        """The prefix keeps IDs apart on a file system that ignores case or reserves names."""
        return self._directory / f"{blake3(defect_id.encode()).hexdigest(4)}-{defect_id}.defect"

    def list_defect_ids(self) -> list[str]:
        return sorted(path.stem.partition("-")[2] for path in self._directory.glob("*.defect"))

    def read_defect(self, defect_id: str) -> tuple[KnownDefect, Vectors] | None:
        """Return None if the file is missing or corrupt."""
        if (encoded := read_checked_file(path := self._get_path(defect_id))) is None:
            logger.error("%s is missing or corrupt", path)
            return None
        defect, data = msgspec.msgpack.decode(encoded, type=tuple[KnownDefect, bytes])
        return defect, np.frombuffer(data, np.float32).reshape(-1, defect.dimension)

    def write_defect(self, defect_id: str, defect: KnownDefect, patches: Vectors) -> None:
        create_directory(self._directory)
        encoded = msgspec.msgpack.encode((defect, patches.tobytes()))
        write_checked_file(self._get_path(defect_id), encoded)

    def delete_defect(self, defect_id: str) -> None:
        self._get_path(defect_id).unlink(missing_ok=True)
        sync_directory(self._directory)
