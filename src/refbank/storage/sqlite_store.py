"""The metadata store of a single-host cluster: one SQLite file that all nodes open."""

from __future__ import annotations

import asyncio
import fcntl
import functools
import os
import sqlite3
import threading
import time
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, nullcontext, suppress
from pathlib import Path

from refbank.errors import UnavailableError
from refbank.formats import check_format_version
from refbank.storage.metadata import (
    Record,
    TransactionResult,
    check_transaction_size,
    get_key_range,
    get_min_revision,
)
from refbank.storage.sqlite_checksums import read_checked_range, write_checksums
from refbank.storage.sqlite_guard import (
    RevisionMarks,
    create_outdated_error,
    create_total,
    has_pages_of_one_revision,
)
from refbank.system.files import create_directory, sync_directory, sync_file

SQLITE_FORMAT_VERSION = 1
_TIMEOUT_SECONDS = 3.0
_LOCK_POLL_SECONDS = 0.002
# Closing any descriptor of the file would release the POSIX locks of this process's connections.
_CREATION_LOCK = threading.Lock()
_SCHEMA = f"""
BEGIN IMMEDIATE;
CREATE TABLE IF NOT EXISTS records (
    key BLOB PRIMARY KEY, value BLOB NOT NULL, revision INTEGER NOT NULL
) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS store (id INTEGER PRIMARY KEY, revision INTEGER NOT NULL);
INSERT OR IGNORE INTO store VALUES (0, 1);
PRAGMA user_version = {SQLITE_FORMAT_VERSION};
COMMIT;
"""


def _open_database(path: Path) -> sqlite3.Connection:
    create_directory(path.parent)
    with _CREATION_LOCK:
        if not path.exists():
            os.close(os.open(path, os.O_CREAT, 0o600))
    database = sqlite3.connect(path, timeout=_TIMEOUT_SECONDS, isolation_level=None)
    try:
        database.execute("PRAGMA journal_mode = WAL")
        database.execute("PRAGMA synchronous = NORMAL")
        if database.execute("PRAGMA user_version").fetchone()[0] == 0:
            database.executescript(_SCHEMA)
        (version,) = database.execute("PRAGMA user_version").fetchone()
        check_format_version(version, SQLITE_FORMAT_VERSION, str(path))
        sync_directory(path.parent)
    except BaseException:
        database.close()
        raise
    return database


@contextmanager
def _exclude_writers(wal_path: Path, deadline: float) -> Iterator[None]:
    """Hold a lock that also covers the checkpoint which SQLite may run after a commit.

    Before SQLite 3.51.3, a write during another connection's checkpoint can lose committed
    transactions (the "WAL-reset bug"). SQLite itself takes no lock on the WAL file.
    """
    with wal_path.open("rb") as file:
        while True:
            try:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            except BlockingIOError:
                if time.monotonic() > deadline:
                    raise UnavailableError(f"the metadata file {wal_path} is locked") from None
                time.sleep(_LOCK_POLL_SECONDS)
        yield


def _check_condition(record: Record | None, expected: int | bytes) -> bool:
    if isinstance(expected, bytes):
        return record is not None and record.value == expected
    return (record.revision if record else 0) == expected


def create_database(path: Path, revision: int) -> None:
    """Create an empty store whose revisions follow `revision`."""
    with closing(_open_database(path)) as database:
        database.execute("UPDATE store SET revision = ?", (revision,))


class _Connection:
    """A lazily opened connection with its own thread."""

    def __init__(self, path: Path, marks: RevisionMarks | None, name: str) -> None:
        self._path, self._wal_path = path, Path(f"{path.resolve()}-wal")
        self._marks, self._name = marks, name
        self._database: sqlite3.Connection | None = None
        self._inode = 0
        self._durable_revision = 0
        self._corrupt_keys: list[str] = []  # Every later transaction reads them first.
        self.executor = ThreadPoolExecutor(1, "sqlite")

    def _read_min_revision(self) -> int:
        marked_revision = self._marks.read_max_revision() if self._marks else 0
        return max(marked_revision, self._durable_revision)

    def connect(self) -> sqlite3.Connection:
        if self._database is None:
            # Opening a new file would delete the write-ahead log that running nodes still use.
            if self._read_min_revision() and not self._path.exists():
                raise create_outdated_error(self._path, "does not exist")
            self._database = _open_database(self._path)
            self._inode = self._path.stat().st_ino
        return self._database

    def _read_records(self, database: sqlite3.Connection, keys: Sequence[str]) -> dict[str, Record]:
        records: dict[str, Record] = {}
        for key in keys:
            if (found := read_checked_range(database, get_key_range(key))) is None:
                self._corrupt_keys = [key]
                raise create_outdated_error(self._path, f"has a corrupt record under key={key!r}")
            min_revision = get_min_revision(key)
            records |= {k: record for k, record in found.items() if record.revision >= min_revision}
        return records

    def _is_of_other_cluster(self, database: sqlite3.Connection) -> bool:
        if (marks := self._marks) is None:
            return False
        record = self._read_records(database, [marks.cluster_key]).get(marks.cluster_key)
        return record is not None and record.value != marks.cluster_id.encode()

    def _read_revision(self, database: sqlite3.Connection, min_revision: int) -> int:
        """Return the store's revision, unless the file is outdated."""
        # A deleted file stays current, because no other process can open it or a new one.
        with suppress(FileNotFoundError):
            if self._path.stat().st_ino != self._inode:
                raise create_outdated_error(self._path, "was replaced while this node ran")
        revision: int = database.execute("SELECT revision FROM store").fetchone()[0]
        if revision < min_revision:
            evidence = f"has revision={revision}, but a node has seen revision={min_revision}"
            raise create_outdated_error(self._path, evidence)
        return revision

    @contextmanager
    def _open_transaction(self, is_write: bool, deadline: float) -> Iterator[sqlite3.Connection]:
        try:
            database = self.connect()
            lock = _exclude_writers(self._wal_path, deadline) if is_write else nullcontext()
            with lock, database:
                database.execute("BEGIN IMMEDIATE" if is_write else "BEGIN")
                yield database
        except sqlite3.DatabaseError as error:
            raise UnavailableError(f"the metadata file {self._path} failed: {error}") from error

    def run_transaction(
        self,
        deadline: float,
        conditions: Mapping[str, int | bytes],
        puts: Mapping[str, bytes],
        deletes: Sequence[str],
        reads: Sequence[str],
    ) -> TransactionResult:
        if time.monotonic() > deadline:
            raise UnavailableError(f"the metadata file {self._path} is locked or slow")
        is_write = bool(puts or deletes)
        min_revision = self._read_min_revision()  # before the transaction's snapshot
        with self._open_transaction(is_write, deadline) as database:
            is_foreign = self._is_of_other_cluster(database)  # The caller refuses it by name.
            revision = self._read_revision(database, 0 if is_foreign else min_revision)
            may_have_changed = is_write or revision > self._durable_revision
            if may_have_changed and not has_pages_of_one_revision(database):
                raise create_outdated_error(self._path, "is older than its write-ahead log")
            self._read_records(database, self._corrupt_keys)
            succeeded = all(
                _check_condition(self._read_records(database, [key]).get(key), expected)
                for key, expected in conditions.items()
            )
            if succeeded and is_write:
                create_total(database)
                revision += 1
                database.execute("UPDATE store SET revision = ?", (revision,))
                database.executemany(
                    "DELETE FROM records WHERE key >= ? AND key < ?", map(get_key_range, deletes)
                )
                database.executemany(
                    "INSERT OR REPLACE INTO records VALUES (?, ?, ?)",
                    [(key.encode(), value, revision) for key, value in puts.items()],
                )
                write_checksums(database, puts, revision)
            records = self._read_records(database, reads)
        # The fsync follows the commit because a process that is paused while it holds the write
        # lock blocks all others. Readers therefore also sync before they return a new revision.
        if revision > self._durable_revision and not is_foreign:
            sync_file(self._wal_path)
            if self._marks is not None:
                self._marks.write_mark(self._name, revision)
            self._durable_revision = revision
        return TransactionResult(succeeded, revision, records)

    def close(self) -> None:
        if self._database is not None:
            self._database.close()


class SqliteStore:
    """Implements `MetadataStore`. Reads never wait for a writer."""

    def __init__(self, path: Path, marks: RevisionMarks | None = None) -> None:
        """With `marks`, refuse a file that is older than any node has seen."""
        self._reader = _Connection(path, marks, "reader")
        self._writer = _Connection(path, marks, "writer")
        self._has_connected = False

    async def transact(
        self,
        *,
        conditions: Mapping[str, int | bytes] | None = None,
        puts: Mapping[str, bytes] | None = None,
        deletes: Sequence[str] = (),
        reads: Sequence[str] = (),
    ) -> TransactionResult:
        check_transaction_size(conditions or {}, puts or {}, deletes, reads)
        connection = self._writer if puts or deletes else self._reader
        deadline = time.monotonic() + _TIMEOUT_SECONDS
        run = functools.partial(
            connection.run_transaction, deadline, conditions or {}, puts or {}, deletes, reads
        )
        try:
            result = await asyncio.get_running_loop().run_in_executor(connection.executor, run)
        except OSError as error:
            raise UnavailableError(f"the metadata file failed: {error}") from error
        if not self._has_connected:  # Both connections then have the same file open.
            self._has_connected = True
            for other in (self._reader, self._writer):
                other.executor.submit(other.connect)
        return result

    async def read_cached(self, keys: Sequence[str]) -> TransactionResult:
        return await self.transact(reads=keys)

    async def close(self) -> None:
        for connection in (self._reader, self._writer):
            await asyncio.wrap_future(connection.executor.submit(connection.close))
            connection.executor.shutdown()
