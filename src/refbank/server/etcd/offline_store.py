"""Reads, builds and installs the metadata store of a stopped node."""

from __future__ import annotations

import asyncio
import contextlib
import shutil
import tempfile
from collections.abc import AsyncIterator, Mapping
from pathlib import Path

import msgspec

from refbank.errors import (
    ConflictError,
    ForeignClusterError,
    UnavailableError,
)
from refbank.failpoints import trigger_failpoint
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import decode_identity
from refbank.server.config import NodeConfig
from refbank.server.etcd.failures import is_resource_error
from refbank.server.etcd.process import ETCD_DIRECTORY_NAME, EtcdProcess, start_etcd
from refbank.server.etcd.wal import list_wal_files
from refbank.server.identity.label import (
    load_identity,
)
from refbank.server.identity.store import check_store_records
from refbank.server.network.certificates import create_authority, issue_node_certificate
from refbank.server.rejoin.state import EtcdOrigin
from refbank.server.rejoin.stores import create_revision_marks, create_ssl_context
from refbank.server.rejoin.tasks import retry_until_available, run_until_first_ends
from refbank.storage.etcd_store import EtcdStore
from refbank.storage.metadata import MetadataStore, Record, TransactionResult
from refbank.storage.sqlite_guard import OutdatedFileError
from refbank.storage.sqlite_store import SqliteStore, create_database
from refbank.system.files import (
    clear_directory,
    create_directory,
    replace_file,
    write_file_atomically,
)

STORE_SNAPSHOT_PATH = "/internal/store-snapshot"
RECOVERED_KEYS = (
    keys.CATALOG,
    keys.CREDENTIALS,
    keys.TAILS,
    keys.RECORDS,
    keys.REVIEWS,
    keys.FIRST_VERSION,
    keys.BACKUP,
    keys.AUDIT_RECORDS,
    keys.ENROLLMENTS,
    keys.USED_ENROLLMENTS,
)
_EMPTY_SNAPSHOT = TransactionResult(True, 0, {})
ETCD_START_TIMEOUT_SECONDS = 60.0
_ETCD_MEMBER_NAME = "member"  # the subdirectory with all of etcd's own files
_ETCD_DATABASE_PATH = "member/snap/db"
_SQLITE_SUFFIXES = ("-wal", "-shm")


class HostFailureError(UnavailableError):
    """The machine has caused the failure, so the store may be intact."""


def _is_host_failure(error: Exception) -> bool:
    return isinstance(error, HostFailureError) or (
        isinstance(error, OSError) and is_resource_error(error)
    )


async def _wait_until_serving(
    etcd: EtcdProcess, store: MetadataStore, timeout_seconds: float
) -> None:
    async def wait_for_exit() -> None:
        failure = await etcd.wait_for_exit()
        error_type = (
            UnavailableError if failure.cause in ("corruption", "unknown") else HostFailureError
        )
        raise error_type(f"etcd exited: {failure.message}")

    async def read_store() -> None:
        await store.read_cached([keys.EPOCH])

    try:
        async with asyncio.timeout(timeout_seconds):
            await run_until_first_ends(
                wait_for_exit(), retry_until_available("starting etcd", read_store)
            )
    except TimeoutError:
        raise UnavailableError(f"etcd did not start in {timeout_seconds} s") from None


class OfflineStore:
    def __init__(
        self,
        config: NodeConfig,
        work_directory: Path,
        *,
        skips_corrupt: bool = False,
        start_timeout_seconds: float = ETCD_START_TIMEOUT_SECONDS,
    ) -> None:
        """With `skips_corrupt`, a read of etcd omits the values that fail their checksum."""
        self._skips_corrupt, self._start_timeout_seconds = skips_corrupt, start_timeout_seconds
        self._config, self._work_directory = config, work_directory
        self._etcd_directory = config.data_directory / ETCD_DIRECTORY_NAME
        self.etcd_origin = EtcdOrigin(
            cluster_state="new", peer_urls={config.node_id: str(config.member.etcd_peer_url)}
        )
        self._sqlite_file = config.sqlite_file if config.metadata == "sqlite" else None
        # The etcd directory may be a mount point or a link, so only its contents are renamed.
        self._new_path = (work_directory if self._sqlite_file else self._etcd_directory) / "new"
        self._replaced_path = self._etcd_directory / "replaced"

    @contextlib.asynccontextmanager
    async def _open_store(self, path: Path, epoch: int) -> AsyncIterator[MetadataStore]:
        """Open a SQLite file, or an etcd directory as a cluster of one member."""
        async with contextlib.AsyncExitStack() as stack:
            if self._sqlite_file is not None:
                store: MetadataStore = SqliteStore(path)
                stack.push_async_callback(store.close)
                yield store
                return
            config = self._create_isolated_config()
            arguments = ["--force-new-cluster"] if list_wal_files(path) else []
            etcd = await stack.enter_async_context(
                start_etcd(config, path, self.etcd_origin, epoch, arguments)
            )
            store = EtcdStore(
                lambda: [etcd.client_url],
                create_ssl_context(config),
                skips_corrupt=self._skips_corrupt,
            )
            stack.push_async_callback(store.close)
            await _wait_until_serving(etcd, store, self._start_timeout_seconds)
            yield store
            await etcd.stop_gracefully()

    def _create_isolated_config(self) -> NodeConfig:
        """Return a configuration with a new authority, so that etcd cannot reach old members."""
        authority = create_authority()
        key_pair = issue_node_certificate(authority, self._config.node_id, [])
        contents = {
            "ca_certificate": authority.certificate,
            "certificate": key_pair.certificate,
            "private_key": key_pair.private_key,
        }
        for name, content in contents.items():
            write_file_atomically(self._work_directory / name, content)
        paths = {name: self._work_directory / name for name in contents}
        return msgspec.structs.replace(self._config, **paths)

    async def _read_records(self, path: Path) -> TransactionResult:
        async with self._open_store(path, 0) as store:
            return await store.read_cached(RECOVERED_KEYS)

    async def _read_etcd(self, directory: Path) -> TransactionResult:
        """Read a copy of the etcd directory, whose database may be ahead of its log after a crash.

        Some releases of etcd then skip new log entries as already applied, so the read bypasses
        the log. Others exit, and are given the database alone.
        """
        try:
            path = self._work_directory / "old"
            ignore = shutil.ignore_patterns("lost+found", "new", "replaced")
            await asyncio.to_thread(shutil.copytree, directory, path, ignore=ignore)
            return await self._read_records(path)
        except (UnavailableError, OSError) as error:
            if _is_host_failure(error):  # The database alone can lack the log's newest entries.
                raise
        path = self._work_directory / "old-database"
        (path / _ETCD_DATABASE_PATH).parent.mkdir(parents=True)
        shutil.copy(directory / _ETCD_DATABASE_PATH, path / _ETCD_DATABASE_PATH)
        return await self._read_records(path)

    async def read_old_store(self) -> TransactionResult:
        """Return the records that outlive a recovery; none if the old store is gone."""
        path = self._sqlite_file or self._etcd_directory
        if not self._sqlite_file and not list_wal_files(path):
            path = self._replaced_path  # `install_store` may have been interrupted.
        if not (self._sqlite_file.exists() if self._sqlite_file else list_wal_files(path)):
            return _EMPTY_SNAPSHOT
        try:
            result = await (self._read_records if self._sqlite_file else self._read_etcd)(path)
        except OutdatedFileError:
            return _EMPTY_SNAPSHOT
        except (UnavailableError, OSError) as error:
            if _is_host_failure(error):
                raise HostFailureError(
                    f"cannot read {path}: {error}. Correct that cause"
                ) from error
            raise UnavailableError(
                f"cannot read {path}: {error}. Choose another node, or move that path away to "
                "recover without the list of credentials and the held uploads"
            ) from error
        if self._skips_corrupt and (identity := decode_identity(result.records)):
            result.records.setdefault(keys.CLUSTER_ID, Record(identity.cluster_id.encode(), 0))
        try:
            check_store_records(result.records, load_identity(self._config), str(path))
        except ForeignClusterError as error:
            raise ConflictError(f"{error}. Choose another node, or move that path away") from error
        return result

    def install_store(self) -> None:
        if self._sqlite_file is not None:
            for suffix in _SQLITE_SUFFIXES:
                Path(f"{self._sqlite_file}{suffix}").unlink(missing_ok=True)
            replace_file(self._new_path, self._sqlite_file)
            return
        member_path = self._etcd_directory / _ETCD_MEMBER_NAME
        create_directory(self._replaced_path)
        if member_path.exists():
            clear_directory(self._replaced_path)
            replace_file(member_path, self._replaced_path / _ETCD_MEMBER_NAME)
        trigger_failpoint("recovery-between-stores")
        for path in filter(Path.is_file, self._etcd_directory.iterdir()):
            path.unlink()  # They describe the old member, such as its version of etcd.
        for path in sorted(self._new_path.iterdir(), key=Path.is_dir):  # The member is the last.
            replace_file(path, self._etcd_directory / path.name)
        for path in (self._replaced_path, self._new_path):
            shutil.rmtree(path)

    async def build_store(self, epoch: int, values: Mapping[str, bytes]) -> TransactionResult:
        """Write a new store with one transaction for each value, and return its catalog."""
        if self._sqlite_file is not None:
            # Its revisions exceed those of every earlier file, so nodes refuse all of those.
            marked_revision = create_revision_marks(self._config).read_max_revision()
            create_database(self._new_path, max(epoch, marked_revision))
        else:
            clear_directory(self._new_path)  # of an interrupted recovery
        async with self._open_store(self._new_path, epoch) as store:
            for key, value in values.items():
                await store.transact(puts={key: value})
            return await store.transact(reads=[keys.CATALOG])


async def read_own_snapshot(
    config: NodeConfig,
    *,
    skips_corrupt: bool = False,
    start_timeout_seconds: float = ETCD_START_TIMEOUT_SECONDS,
) -> TransactionResult:
    """Read a copy of this node's etcd directory."""
    with tempfile.TemporaryDirectory(prefix="recovery-", dir=config.data_directory) as path:
        store = OfflineStore(
            config,
            Path(path),
            skips_corrupt=skips_corrupt,
            start_timeout_seconds=start_timeout_seconds,
        )
        return await store.read_old_store()
