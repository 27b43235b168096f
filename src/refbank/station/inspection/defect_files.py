"""The known defects on disk, one checksummed file each, apart from the database and its lock."""

from __future__ import annotations

import logging
from pathlib import Path

import msgspec
import numpy as np
from blake3 import blake3

from refbank.station.state_files import read_state_file, write_state_file
from refbank.system.files import (
    create_directory,
    read_checked_file,
    sync_directory,
    write_checked_file,
)
from refbank.vectors import Vectors

_ENDED_SUFFIX = ".override-ended"

logger = logging.getLogger(__name__)


class Cover(msgspec.Struct, frozen=True):
    """Bank rows that make a defect pass on one version."""

    version: int
    vector_ids: list[int]


class KnownDefect(msgspec.Struct, frozen=True, kw_only=True):
    dimension: int
    digest: str  # of all its patches
    # Its farthest patches when it was registered, farthest first, and their distances then.
    sample_data: bytes
    sample_distances: list[float]
    threshold: float | None = None  # at that time; None if a release before 0.5.0 registered it
    # Of the patches to register, farthest first. None before release 0.6.0: those of the sample.
    registered_indices: list[int] | None = None
    is_overridden: bool = False
    overridden_cover: Cover | None = None  # None until the override has been checked
    # `stable`, if the override was for a later version. Failing up to it ends no override.
    overridden_after_version: int = 0

    def has_override_on(self, version: int) -> bool:
        return self.is_overridden and version > self.overridden_after_version

    def get_sample(self) -> Vectors:
        return np.frombuffer(self.sample_data, np.float32).reshape(-1, self.dimension)


def remove_override(defect: KnownDefect) -> KnownDefect:
    return msgspec.structs.replace(
        defect, is_overridden=False, overridden_cover=None, overridden_after_version=0
    )


class DefectFiles:
    """An index names the defects too, so that a lost file differs from a removed defect."""

    def __init__(self, state_directory: Path) -> None:
        self._directory = state_directory / "known-defects"
        self._index_path = state_directory / "known-defect-ids"

    def get_path(self, defect_id: str) -> Path:
        """The prefix keeps IDs apart on a file system that ignores case or reserves names."""
        return self._directory / f"{blake3(defect_id.encode()).hexdigest(4)}-{defect_id}.defect"

    def _read_index(self) -> list[str]:
        return read_state_file(self._index_path, list[str]) or []

    def _list_file_ids(self, suffix: str) -> set[str]:
        return {path.stem.partition("-")[2] for path in self._directory.glob(f"*.{suffix}")}

    def list_defect_ids(self) -> list[str]:
        indexed_ids = set(self._read_index()) - self._list_file_ids("removed")
        return sorted(self._list_file_ids("defect") | indexed_ids)

    def update_index(self) -> None:
        if (defect_ids := self.list_defect_ids()) != self._read_index():
            write_state_file(self._index_path, defect_ids)
        for path in list(self._directory.glob("*.removed")):
            path.unlink()

    def read_defect(self, defect_id: str) -> tuple[KnownDefect, Vectors] | None:
        """Return None if the file is missing or corrupt."""
        if (encoded := read_checked_file(path := self.get_path(defect_id))) is None:
            logger.error("%s is missing or corrupt", path)
            return None
        defect, data = msgspec.msgpack.decode(encoded, type=tuple[KnownDefect, bytes])
        if path.with_suffix(_ENDED_SUFFIX).exists():
            defect = remove_override(defect)
        return defect, np.frombuffer(data, np.float32).reshape(-1, defect.dimension)

    def write_defect(self, defect_id: str, defect: KnownDefect, patches: Vectors) -> None:
        create_directory(self._directory)
        encoded = msgspec.msgpack.encode((defect, patches.tobytes()))
        write_checked_file(path := self.get_path(defect_id), encoded)
        if (marker_path := path.with_suffix(_ENDED_SUFFIX)).exists():
            marker_path.unlink()
            sync_directory(self._directory)
        self.update_index()

    def update_override(self, defect_id: str, defect: KnownDefect) -> None:
        """An empty file, which a full disk can store, ends the override until the rewrite."""
        if not defect.is_overridden:
            self.get_path(defect_id).with_suffix(_ENDED_SUFFIX).touch(mode=0o600)
            sync_directory(self._directory)
        if (stored := self.read_defect(defect_id)) is not None:
            self.write_defect(defect_id, defect, stored[1])

    def delete_defect(self, defect_id: str) -> None:
        """The renamed file is a tombstone until the index is rewritten. That needs no space."""
        if not (path := self.get_path(defect_id)).exists():
            create_directory(self._directory)
            path.touch()
        path.replace(path.with_suffix(".removed"))
        sync_directory(self._directory)
        try:
            self.update_index()
        except OSError as error:  # A full disk must not keep the line stopped.
            logger.warning("the index still lists the removed defect_id=%r: %s", defect_id, error)
