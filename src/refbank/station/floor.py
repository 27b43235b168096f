"""The durable version floor: no verdict names a version below one that an earlier verdict did."""

from __future__ import annotations

import threading
from collections.abc import Callable
from pathlib import Path

from refbank.errors import NotFoundError
from refbank.failpoints import trigger_failpoint
from refbank.station.disk_worker import DiskWorker
from refbank.station.part_type_client import PartTypeClient
from refbank.station.state_files import read_state_file, write_state_file


class VersionFloor:
    """Thread-safe."""

    def __init__(self, path: Path) -> None:
        self.announce_version: Callable[[int], None] = lambda version: None  # before it is stored
        self._path, self._lock = path, threading.Lock()
        self._writer = DiskWorker("store the version floor")
        # None if unknown, after a lost disk; version 0 if the nodes named an empty bank.
        self.value = self._stored_value = read_state_file(path, tuple[int, str])

    def close(self) -> None:
        self._writer.shutdown()

    @property
    def version(self) -> int:
        return (self.value or (0, ""))[0]

    @property
    def stored_value(self) -> tuple[int, str] | None:
        return self._stored_value

    def _get_stored_version(self) -> int:
        return (self._stored_value or (-1, ""))[0]

    def _store_version(self, version: int, digest: str, timeout_seconds: float | None) -> None:
        def write_file() -> None:
            if version > self._get_stored_version():
                self.announce_version(version)
                trigger_failpoint("station-before-floor-write")
                write_state_file(self._path, (version, digest))
                self._stored_value = (version, digest)

        if version > self._get_stored_version():  # Other verdicts do not wait for the disk.
            self._writer.run_operation(write_file, timeout_seconds)

    def _raise_value(self, version: int, digest: str) -> bool:
        with self._lock:
            if self.value is None or version > self.value[0]:
                self.value = (version, digest)
            return version == self.value[0]

    def advance_version(self, version: int, digest: str, timeout_seconds: float | None) -> bool:
        """Persist the version if it is higher. Return False if it is below the floor."""
        if version < self.version:
            return False
        self._store_version(version, digest, timeout_seconds)
        return self._raise_value(version, digest)

    def check_storable(self, version: int, timeout_seconds: float | None) -> None:
        """Raise the disk's error if a verdict could not store `version`. The floor stays."""

        def rewrite_file() -> None:
            if self._stored_value is not None:
                write_state_file(self._path, self._stored_value)

        if version > self._get_stored_version():
            self._writer.run_operation(rewrite_file, timeout_seconds)

    def store_ahead(self, version: int, digest: str) -> None:
        """Persist a version that the replica holds durably, without binding running verdicts."""
        if version >= self.version and self.value is not None:
            self._store_version(version, digest, None)

    def delete_floor(self) -> None:
        """Call it only while the station opens, before any version is stored."""
        with self._lock:
            self._path.unlink(missing_ok=True)
            self.value = self._stored_value = None

    def is_above_head(self, bank: PartTypeClient) -> bool:
        """Return whether the head that a quorum confirms is below the floor."""
        if (value := self.value) is None or value[0] == 0:
            return False
        try:
            head = bank.read_head()
        except NotFoundError:
            return True
        return head is None or head.version < value[0]

    def advance_to_head(
        self, version: int, digest: str, timeout_seconds: float, *, has_replica: bool
    ) -> None:
        """Raise the floor to a head that the nodes have named, and no verdict yet.

        With `has_replica`, the stored floor stays where it is. If an outage begins before the
        replica has caught up, `trust_stored_version` then still finds a version to serve.
        """
        if has_replica and self.value is not None:
            self._raise_value(version, digest)
        else:
            self.advance_version(version, digest, timeout_seconds)

    @property
    def has_unstored_head(self) -> bool:
        return self.value is not None and self.value[0] > self._get_stored_version()

    def reset_to_stored_version(self) -> None:
        """Return to the stored floor, which is at least the version of every verdict."""
        with self._lock:
            if self.has_unstored_head:
                self.value = self._stored_value
