"""The durable version floor: no verdict names a version below one that an earlier verdict did."""

from __future__ import annotations

import threading
from pathlib import Path

from refbank.errors import NotFoundError
from refbank.failpoints import trigger_failpoint
from refbank.station.remote_bank import RemoteBank
from refbank.station.state_files import read_state_file, write_state_file


class VersionFloor:
    """Thread-safe."""

    def __init__(self, path: Path) -> None:
        self._path, self._lock = path, threading.Lock()
        # None if unknown, after a lost disk; version 0 if a quorum confirmed an empty bank.
        self.value = read_state_file(path, tuple[int, str])

    def advance_version(self, version: int, digest: str) -> bool:
        """Persist the version if it is higher. Return False if it is below the floor."""
        with self._lock:
            if self.value is None or version > self.value[0]:
                trigger_failpoint("station-before-floor-write")
                write_state_file(self._path, (version, digest))
                self.value = (version, digest)
            return version == self.value[0]

    def delete_floor(self) -> None:
        with self._lock:
            self._path.unlink(missing_ok=True)
            self.value = None

    def is_above_head(self, bank: RemoteBank) -> bool:
        """Return whether the head that a quorum confirms is below the floor."""
        if (value := self.value) is None or value[0] == 0:
            return False
        try:
            head = bank.read_head()
        except NotFoundError:
            return True
        return head is None or head.version < value[0]

    def advance_to_head(self, bank: RemoteBank) -> None:
        """Raise the floor to the head that a quorum confirms."""
        if (head := bank.read_head()) is None:
            self.advance_version(0, "")
        else:
            self.advance_version(head.version, head.digest)
            bank.client.raise_floor(bank.part_type, head.version, head.digest)
