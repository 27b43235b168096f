"""The file in which a storage node keeps its own progress record and those of its peers."""

from __future__ import annotations

import asyncio
from pathlib import Path
from typing import Any, Literal

import msgspec

from refbank.formats import decode_record
from refbank.server.rejoin.progress import Progress
from refbank.system.files import read_checked_file, write_checked_file

STATE_FILE_NAME = "progress"
STATE_FORMAT_VERSION = 1


class EtcdOrigin(msgspec.Struct, frozen=True, kw_only=True):
    """How etcd initializes its directory. It ignores these values once it has a log."""

    cluster_state: Literal["new", "existing"]
    peer_urls: dict[str, str]  # by member name


class WalChecksum(msgspec.Struct, frozen=True, kw_only=True):
    file_name: str
    byte_count: int
    digest: str


class State(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = STATE_FORMAT_VERSION
    node_id: str
    progress: Progress | None = None  # None: the disk has not joined, or was found stale
    may_bootstrap: bool = False  # the directory held only the marker; no peer has objected
    peer_records: dict[str, Progress] = {}
    etcd_origin: EtcdOrigin | None = None
    wal_checksum: WalChecksum | None = None
    sqlite_revision: int = 0


def read_node_id(data_directory: Path) -> str | None:
    """Return the storage node that has used the directory, or None if its file is damaged."""
    content = read_checked_file(path := data_directory / STATE_FILE_NAME)
    return (
        decode_record(content, State, STATE_FORMAT_VERSION, str(path)).node_id if content else None
    )


class StateFile:
    """`state` is always durable, or else describes a directory without a valid file."""

    def __init__(self, data_directory: Path, node_id: str, *, has_marker: bool) -> None:
        self._path = data_directory / STATE_FILE_NAME
        self._lock = asyncio.Lock()
        self.state = State(node_id=node_id, may_bootstrap=has_marker and not self._path.exists())
        if (content := read_checked_file(self._path)) is not None:
            stored = decode_record(content, State, STATE_FORMAT_VERSION, str(self._path))
            if stored.node_id == node_id:  # Another node's disk counts as an empty one.
                self.state = stored

    async def update_state(self, **changes: Any) -> None:
        """Change fields durably. Updates apply in call order, even if the caller is cancelled."""

        async def write_state() -> None:
            async with self._lock:
                state = msgspec.structs.replace(self.state, **changes)
                await asyncio.to_thread(write_checked_file, self._path, msgspec.json.encode(state))
                self.state = state

        await asyncio.shield(write_state())
