"""Compares the SQLite file with what the nodes' disks have seen, running or not.

All nodes of a SQLite cluster share one machine, so each can read the others' data directories.
"""

from __future__ import annotations

import asyncio
import contextlib
import logging
from pathlib import Path

from refbank.errors import RefbankError, UnavailableError
from refbank.protocol.messages import Problem
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import CATALOG_FILE_NAME, Catalog, Position, decode_epoch
from refbank.server.config import NodeConfig, read_node_config
from refbank.server.identity.label import belongs_to_cluster, load_identity
from refbank.server.rejoin.state import StateFile
from refbank.storage.metadata import MetadataStore
from refbank.storage.sqlite_guard import OutdatedFileError, create_outdated_error

_READ_TIMEOUT_SECONDS = 5.0

logger = logging.getLogger(__name__)


def list_bundle_configs(parent_directory: Path, config: NodeConfig) -> list[NodeConfig]:
    """Return the readable bundles whose data directories hold no other cluster than `config`'s."""
    configs, identity = [], load_identity(config)
    for path in sorted(parent_directory.glob("*/node.toml")):
        with contextlib.suppress(RefbankError, OSError):
            if belongs_to_cluster((other := read_node_config(path)).data_directory, identity):
                configs.append(other)
    return configs


def list_data_directories(config: NodeConfig) -> dict[str, Path]:
    """Return, by node ID, the data directory of each node that shares the SQLite file.

    Directories that hold the state of another cluster are omitted.
    """
    assert config.sqlite_file is not None
    # With a custom `sqlite_file`, only the parent of this node's bundle has the other bundles.
    parents = (config.secret_file.parent / "..", config.sqlite_file.parent / "nodes")
    others = [
        other
        for parent in {path.resolve(): path for path in parents}.values()
        for other in list_bundle_configs(parent, config)
        if other.sqlite_file and other.sqlite_file.resolve() == config.sqlite_file.resolve()
    ]
    # A bundle that is named by its node ID takes precedence over its copies, such as node-1.bak.
    others.sort(key=lambda other: other.secret_file.parent.name == other.node_id)
    return {other.node_id: other.data_directory for other in (*others, config)}


def read_seen_position(node_id: str, data_directory: Path) -> Position:
    """Return the newest position of the metadata store that a data directory has recorded."""
    state = StateFile(data_directory, node_id, has_marker=False).state
    catalog = Catalog(data_directory / CATALOG_FILE_NAME, ())
    epoch = state.progress.epoch if state.progress else 0
    return max(catalog.position, (epoch, state.sqlite_revision))


class SqliteCheck:
    def __init__(self, config: NodeConfig, store: MetadataStore) -> None:
        assert config.sqlite_file is not None
        self._config, self._path, self._store = config, config.sqlite_file, store
        self._error: OutdatedFileError | None = None

    def list_problems(self) -> list[Problem]:
        error = self._error
        return [Problem("metadata_outdated", self._path.name, str(error))] if error else []

    def _set_error(self, error: OutdatedFileError | None) -> None:
        if error is not None and str(error) != str(self._error):
            logger.error("%s", error)
        self._error = error

    async def _read_seen_positions(self) -> dict[Path, Position]:
        positions = {}
        directories = await asyncio.to_thread(list_data_directories, self._config)
        for node_id, directory in directories.items():
            reading = asyncio.to_thread(read_seen_position, node_id, directory)
            if node_id == self._config.node_id:
                positions[directory] = await reading
            else:  # A failed disk of another node counts as an empty one.
                with contextlib.suppress(RefbankError, OSError):
                    async with asyncio.timeout(_READ_TIMEOUT_SECONDS):
                        positions[directory] = await reading
        return positions

    async def check_file(self) -> int:
        """Return the file's epoch. Raises OutdatedFileError if a disk has seen a later position."""
        positions = await self._read_seen_positions()
        directory = max(positions, key=positions.__getitem__)
        try:
            result = await self._store.transact(reads=[keys.EPOCH])
            position, known_position = (
                (decode_epoch(result.records), result.revision),
                positions[directory],
            )
            if position < known_position:
                evidence = (
                    f"has (epoch, revision)={position}, but {directory} has seen {known_position}"
                )
                raise create_outdated_error(self._path, evidence)
        except OutdatedFileError as error:
            self._set_error(error)
            raise
        self._set_error(None)
        return position[0]

    async def poll_revision(self) -> int:
        """Return the file's revision, or 0 if it cannot be read."""
        try:
            revision = (await self._store.read_cached([])).revision
        except OutdatedFileError as error:
            self._set_error(error)
            return 0
        except UnavailableError:
            return 0
        is_present = await asyncio.to_thread(self._path.exists)
        self._set_error(None if is_present else create_outdated_error(self._path, "was deleted"))
        return revision
