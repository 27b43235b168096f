"""The station's SQLite database. Each change of the reference set or outbox is one transaction."""

from __future__ import annotations

import logging
import sqlite3
import threading
from collections.abc import Callable, Generator, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path
from typing import Any, TypeVar
from weakref import WeakSet

import msgspec
import numpy as np
from blake3 import blake3

from refbank.errors import InvalidInputError, UnavailableError
from refbank.forks import run_sqlite_call
from refbank.formats import check_format_version
from refbank.protocol.identity import ClusterIdentity
from refbank.station.running_calls import check_not_reentrant
from refbank.station.sqlite_reads import confirm_corruption, read_database
from refbank.vectors import Vectors, compute_vectors_digest

STATION_FORMAT_VERSION = 7
DATABASE_FILE_NAME = "station.sqlite"
_BUSY_TIMEOUT_SECONDS = 60.0

# The vectors are in a table of their own, so that an update never rewrites them.
_FIRST_SCHEMA = """
BEGIN;
CREATE TABLE properties (encoded BLOB NOT NULL);
CREATE TABLE arrays (
    array_id INTEGER PRIMARY KEY AUTOINCREMENT, digest TEXT NOT NULL, data BLOB NOT NULL);
CREATE TABLE batches (
    batch_id INTEGER PRIMARY KEY AUTOINCREMENT, is_quarantined INTEGER NOT NULL DEFAULT 0);
CREATE TABLE segments (
    array_id INTEGER PRIMARY KEY, batch_id INTEGER NOT NULL, row_count INTEGER NOT NULL,
    waiting_count INTEGER NOT NULL, residual_radius REAL, scored_version INTEGER NOT NULL);
CREATE TABLE coverages (array_id INTEGER PRIMARY KEY, data BLOB NOT NULL);
CREATE TABLE outbox (entry_id INTEGER PRIMARY KEY, encoded BLOB NOT NULL);
CREATE TABLE origins (entry_id INTEGER PRIMARY KEY, data BLOB NOT NULL);
PRAGMA user_version = 1;
COMMIT;
"""
_SECOND_SCHEMA = """
BEGIN;
CREATE TABLE fingerprints (
    entry_id INTEGER PRIMARY KEY, last_batch_id INTEGER NOT NULL, data BLOB NOT NULL);
CREATE TABLE foreign_contributions (digest TEXT PRIMARY KEY, encoded BLOB NOT NULL);
PRAGMA user_version = 2;
COMMIT;
"""
_THIRD_SCHEMA = """
BEGIN;
CREATE TABLE confirmations (
    batch_id INTEGER PRIMARY KEY, reason TEXT NOT NULL, is_confirmed INTEGER NOT NULL);
CREATE INDEX segments_by_batch ON segments (batch_id);
CREATE VIEW unconfirmed_batches AS
    SELECT batch_id, reason FROM confirmations JOIN batches USING (batch_id)
    WHERE NOT is_confirmed AND NOT is_quarantined AND batch_id IN (SELECT batch_id FROM segments);
PRAGMA user_version = 3;
COMMIT;
"""
_FOURTH_SCHEMA = """
BEGIN;
CREATE TABLE approvals (
    batch_id INTEGER PRIMARY KEY, first_array_id INTEGER NOT NULL, approved_at REAL NOT NULL,
    part_id TEXT);
CREATE TABLE withdrawals (
    batch_id INTEGER PRIMARY KEY, reason TEXT NOT NULL, has_marked_copies INTEGER NOT NULL);
PRAGMA user_version = 4;
COMMIT;
"""
# A removal's `last_batch_id` is the newest batch when it was recorded. Later ones are no copies.
# The last statement repairs values that release 0.4.0 stored but could not decode.
_FIFTH_SCHEMA = """
BEGIN;
CREATE TABLE upload_rows (
    entry_id INTEGER PRIMARY KEY, last_batch_id INTEGER NOT NULL, data BLOB NOT NULL);
CREATE TABLE incomplete_batches (batch_id INTEGER PRIMARY KEY);
CREATE TABLE row_withdrawals (
    withdrawal_id TEXT PRIMARY KEY, digest TEXT NOT NULL, last_batch_id INTEGER NOT NULL,
    has_marked_copies INTEGER NOT NULL, encoded BLOB NOT NULL);
ALTER TABLE withdrawals ADD COLUMN last_batch_id INTEGER NOT NULL DEFAULT 0;
ALTER TABLE withdrawals ADD COLUMN needs_cancellation INTEGER NOT NULL DEFAULT 0;
UPDATE withdrawals SET last_batch_id = (SELECT ifnull(max(batch_id), 0) FROM batches);
CREATE TABLE batch_digests (batch_id INTEGER PRIMARY KEY, digest BLOB NOT NULL);
CREATE TABLE untimed_batches (batch_id INTEGER PRIMARY KEY, digest TEXT NOT NULL);
INSERT INTO untimed_batches SELECT batch_id, substr(digest, 1, 16) FROM arrays JOIN (
    SELECT batch_id, min(array_id) AS array_id FROM segments
    WHERE batch_id NOT IN (SELECT batch_id FROM approvals) GROUP BY batch_id) USING (array_id);
UPDATE properties SET encoded = (
    SELECT CAST(json_set(
        document,
        '$.extractor_id', CASE json_type(document, '$.extractor_id')
            WHEN 'text' THEN json_extract(document, '$.extractor_id') END,
        '$.last_consecutive_batch_id', (
            SELECT ifnull(max(seq), 0) FROM sqlite_sequence WHERE name = 'batches'),
        '$.spent_at', ifnull(json_extract(document, '$.spent_at'), 0),
        '$.spent_vector_count', ifnull(json_extract(document, '$.spent_vector_count'), 0)
    ) AS BLOB) FROM (SELECT CAST(encoded AS TEXT) AS document));
PRAGMA user_version = 5;
COMMIT;
"""
_SIXTH_SCHEMA = """
BEGIN;
ALTER TABLE approvals ADD COLUMN operator TEXT;
ALTER TABLE approvals ADD COLUMN image_url TEXT;
PRAGMA user_version = 6;
COMMIT;
"""
# `segment_digests` outlasts the eviction of a segment. `unchecked_batches` has the summaries of the
# batches that were approved without a calibration, and `listed_batches` those that it has listed,
# which stay unconfirmed after their eviction. For the others, see evicted_covers.py.
_SEVENTH_SCHEMA = """
BEGIN;
CREATE TABLE segment_digests (
    digest TEXT, batch_id INTEGER, PRIMARY KEY (digest, batch_id)) WITHOUT ROWID;
INSERT OR IGNORE INTO segment_digests
    SELECT substr(digest, 1, 32), batch_id FROM segments JOIN arrays USING (array_id);
CREATE TABLE unchecked_batches (batch_id INTEGER PRIMARY KEY, encoded BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS listed_batches (batch_id INTEGER PRIMARY KEY);
CREATE TABLE IF NOT EXISTS thinned_segments (
    array_id INTEGER PRIMARY KEY, byte_count INTEGER NOT NULL, data BLOB);
CREATE TABLE IF NOT EXISTS evicted_covers (
    vector_id INTEGER PRIMARY KEY, batch_id INTEGER NOT NULL, array_id INTEGER NOT NULL);
CREATE TABLE IF NOT EXISTS uncovered_batches (batch_id INTEGER PRIMARY KEY);
PRAGMA user_version = 7;
COMMIT;
"""
# By the format version that each starts from.
_MIGRATIONS = (
    _FIRST_SCHEMA,
    _SECOND_SCHEMA,
    _THIRD_SCHEMA,
    _FOURTH_SCHEMA,
    _FIFTH_SCHEMA,
    _SIXTH_SCHEMA,
    _SEVENTH_SCHEMA,
)

T = TypeVar("T")

logger = logging.getLogger(__name__)


class Properties(msgspec.Struct, kw_only=True):
    """The scalar state of a station."""

    part_type: str
    station_id: str
    dimension: int | None = None  # None until the cluster or the first batch tells it
    is_dimension_inferred: bool = False  # from approvals only; `dimension` is None if they differ
    next_sequence: int = 1
    # The upload budget is a token bucket: this many vectors were spent as of `spent_at`.
    spent_vector_count: float = 0.0
    spent_at: float = 0.0
    filter_threshold: float = 0.0
    checked_version: int = 0  # no covering row was removed by a version up to this one
    newest_version: tuple[int, str] | None = None  # that a covering row may come from
    discarded_patch_count: int = 0  # were still waiting when a release up to 0.4.0 evicted them
    discarded_radius: float = 0.0  # residual radius of all evicted segments
    # From format 1: foreign contributions up to each version come from batches up to its ID.
    last_batch_id_by_unknown_version: dict[int, int] = {}
    foreign_discoveries: list[bool] | None = None  # see `is_id_shared`; None before the first sync
    cluster: ClusterIdentity | None = None  # whose rows cover the withheld patches
    extractor_id: str | None = None  # of the stored patches and held-out parts
    part_type_id: str | None = None  # None: the name, as in state of release 0.3.0
    is_part_type_unbound: bool = False  # no cluster has named the ID yet
    has_listed_incomplete_batches: bool = False  # from the patch states of format 4 and earlier
    last_consecutive_batch_id: int = 0  # Formats up to 4 issued every ID from 1 to this one.
    recent_patch_counts: list[int] = []  # of the newest approved parts
    # The entries that covered patches in the last summary before their acknowledgement. None if
    # that is unknown, as in state of release 0.5.0.
    covering_entry_ids: list[int] | None = None


def _encode_properties(properties: Properties) -> bytes:
    """Refuse a value that could not be decoded, since the directory would not open again."""
    try:
        encoded = msgspec.json.encode(properties)
        msgspec.json.decode(encoded, type=Properties)
    except (TypeError, UnicodeError, msgspec.MsgspecError) as error:
        raise InvalidInputError(f"an argument of the Station is invalid: {error}") from error
    return encoded


def read_stored_properties(path: Path) -> Properties:
    """Read the properties of a database that a Station in another process may be using."""
    try:
        encoded = read_database(
            path,
            "rw",
            lambda connection: connection.execute("SELECT encoded FROM properties").fetchone()[0],
            _BUSY_TIMEOUT_SECONDS,
        )
    except sqlite3.Error as error:
        raise InvalidInputError(f"cannot read the station's database {path}: {error}") from error
    return msgspec.json.decode(encoded, type=Properties)


class _ThreadTransactions(threading.local):
    def __init__(self) -> None:
        self.generators: WeakSet[Generator[None]] = WeakSet()


class Database:
    """Thread-safe. Transactions nest, and only the outermost one commits."""

    def __init__(self, path: Path, part_type: str, station_id: str) -> None:
        self._path, self._lock = path, threading.RLock()
        self._transactions, self._is_corrupt = _ThreadTransactions(), False
        path.touch(mode=0o600)
        self._connection = run_sqlite_call(
            sqlite3.connect, path, isolation_level=None, check_same_thread=False
        )
        try:
            self._initialize_schema(part_type, station_id)
        except BaseException:
            self.close()
            raise

    def _initialize_schema(self, part_type: str, station_id: str) -> None:
        with self._translate_errors():
            # Unlike a write-ahead log, a rollback journal writes new pages only once.
            run_sqlite_call(
                self._connection.executescript,
                "PRAGMA journal_mode = TRUNCATE; PRAGMA synchronous = FULL; "
                "PRAGMA secure_delete = OFF",
            )
            for version, script in enumerate(_MIGRATIONS):
                if self.run_query("PRAGMA user_version") == [(version,)]:
                    run_sqlite_call(self._connection.executescript, script)
        found_version = self.run_query("PRAGMA user_version")[0][0]
        check_format_version(found_version, STATION_FORMAT_VERSION, str(self._path))
        if not self.run_query("SELECT 1 FROM properties"):
            properties = Properties(
                part_type=part_type, station_id=station_id, is_part_type_unbound=True
            )
            self.insert_row("properties", msgspec.json.encode(properties))

    def close(self) -> None:
        with self._lock:
            run_sqlite_call(self._connection.close)

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except sqlite3.ProgrammingError as error:
            raise InvalidInputError(f"the Station is closed: {error}") from error
        except sqlite3.OperationalError as error:  # a full disk or an I/O error
            raise UnavailableError(f"cannot access {self._path}: {error}") from error
        except sqlite3.DatabaseError as error:
            with suppress(sqlite3.Error):
                run_sqlite_call(self._connection.rollback)
            self._is_corrupt = self._is_corrupt or confirm_corruption(self._path)
            if not self._is_corrupt:
                raise UnavailableError(
                    f"a read of {self._path} has failed; check the disk, and keep the state "
                    f"directory (SQLite reported: {error})"
                ) from error
            raise InvalidInputError(
                f"{self._path} is corrupt ({error}); restore the state directory from a backup, or "
                "start with an empty one"
            ) from error

    def _execute_statement(self, statement: str, *parameters: object) -> list[Any]:
        return run_sqlite_call(lambda: self._connection.execute(statement, parameters).fetchall())

    def _run_transaction(self) -> Generator[None]:
        with self._lock, self._translate_errors():
            if self._connection.in_transaction:
                yield
            else:
                with self._connection:  # It rolls back if an interrupt skips the handler.
                    try:
                        self._execute_statement("BEGIN")
                        yield
                        run_sqlite_call(self._connection.commit)
                    except BaseException:
                        run_sqlite_call(self._connection.rollback)
                        raise

    def open_transaction(self) -> AbstractContextManager[None]:
        self._transactions.generators.add(generator := self._run_transaction())
        return contextmanager(lambda: generator)()

    def check_not_reentrant(self) -> None:
        """A write within an interrupted transaction would return, and could still roll back."""
        check_not_reentrant(self._lock)

    def run_interruptible(self, function: Callable[..., T], *arguments: object) -> T:
        """Call `function`, then roll back and unlock any transaction that it has left open.

        A KeyboardInterrupt within `__enter__` or `__exit__` skips the cleanup of a `with` block.
        """
        enclosing = set(self._transactions.generators)
        try:
            return function(*arguments)
        finally:
            for generator in set(self._transactions.generators) - enclosing:
                generator.close()

    def run_query(self, statement: str, *parameters: object) -> list[Any]:
        with self._lock, self._translate_errors():
            return self._execute_statement(statement, *parameters)

    def insert_row(self, table: str, *values: object) -> int:
        """Insert one value for each column of `table`, and return the row ID."""
        placeholders = ", ".join("?" * len(values))
        with self._lock:
            self.run_query(f"INSERT INTO {table} VALUES ({placeholders})", *values)
            return int(self.run_query("SELECT last_insert_rowid()")[0][0])

    def read_properties(self) -> Properties:
        encoded = self.run_query("SELECT encoded FROM properties")[0][0]
        return msgspec.json.decode(encoded, type=Properties)

    @contextmanager
    def update_properties(self) -> Iterator[Properties]:
        """Open a transaction that ends by storing the yielded properties. Do not nest two."""
        with self.open_transaction():
            properties = self.read_properties()
            yield properties
            self.run_query("UPDATE properties SET encoded = ?", _encode_properties(properties))

    def count_used_bytes(self) -> int:
        """Return the size of the file, less the free pages that later writes reuse."""
        statement = (
            "SELECT (page_count - freelist_count) * page_size "
            "FROM pragma_page_count, pragma_freelist_count, pragma_page_size"
        )
        return int(self.run_query(statement)[0][0])

    def count_file_bytes(self) -> int:
        statement = "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size"
        return int(self.run_query(statement)[0][0])

    # A statement copies a blob while it holds the GIL, which stalls verdicts. `blobopen` does not.

    def write_vectors(self, vectors: Vectors) -> int:
        def write_blob() -> None:
            with self._connection.blobopen("arrays", "data", array_id) as blob:
                blob.write(vectors.data.cast("B"))

        statement = "INSERT INTO arrays VALUES (NULL, ?, zeroblob(?))"
        digest = compute_vectors_digest(vectors)
        with self.open_transaction():
            self.run_query(statement, digest, vectors.nbytes)
            array_id = int(self.run_query("SELECT last_insert_rowid()")[0][0])
            run_sqlite_call(write_blob)
        return array_id

    def read_vectors(self, array_id: int | None) -> Vectors | None:
        """Return None if the array is deleted or corrupt: a flipped bit would be an outlier."""

        def read_blob(row_id: int) -> bytes:
            with self._connection.blobopen("arrays", "data", row_id, readonly=True) as blob:
                return blob.read()

        with self._lock, self._translate_errors():
            rows = self.run_query("SELECT digest FROM arrays WHERE array_id = ?", array_id)
            if array_id is None or not rows:
                return None
            data = run_sqlite_call(read_blob, array_id)
        if blake3(data).hexdigest() != rows[0][0]:
            logger.error("array_id=%d in %s is corrupt and is ignored", array_id, self._path)
            return None
        return np.frombuffer(data, np.float32).reshape(-1, self.read_properties().dimension or 1)

    def delete_vectors(self, array_id: int | None) -> None:
        self.run_query("DELETE FROM arrays WHERE array_id = ?", array_id)
