"""Evidence that a SQLite metadata file is old, which would make it reissue version numbers.

No transaction runs on a file that this evidence refutes, so its revision cannot catch up with it.
"""

from __future__ import annotations

import contextlib
import os
import sqlite3
from pathlib import Path

from blake3 import blake3

from refbank.errors import UnavailableError
from refbank.system.files import create_directory, read_unless_damaged, sync_directory

_REVISION_BYTES = 8
_CHECKSUM_BYTES = 8

# Triggers also run in the processes of earlier releases. REPLACE does not fire a DELETE trigger.
_TOTAL_STATEMENTS = (
    "CREATE TABLE total (revision_sum INTEGER NOT NULL)",
    "INSERT INTO total SELECT coalesce(sum(revision), 0) FROM records",
    """CREATE TRIGGER add_to_total BEFORE INSERT ON records BEGIN
        UPDATE total SET revision_sum = revision_sum + NEW.revision
            - coalesce((SELECT revision FROM records WHERE key = NEW.key), 0);
    END""",
    """CREATE TRIGGER subtract_from_total AFTER DELETE ON records BEGIN
        UPDATE total SET revision_sum = revision_sum - OLD.revision;
    END""",
)


class OutdatedFileError(UnavailableError):
    """The SQLite file is lost, old, replaced or corrupt."""


def create_outdated_error(path: Path, evidence: str) -> OutdatedFileError:
    return OutdatedFileError(
        f"sqlite_file={path} {evidence}; stop all nodes and run `refbank cluster recover`"
    )


def has_table(database: sqlite3.Connection, name: str) -> bool:
    return bool(database.execute("SELECT 1 FROM sqlite_master WHERE name = ?", (name,)).fetchone())


def create_total(database: sqlite3.Connection) -> None:
    """In a write transaction, start to maintain the sum of the records' revisions."""
    if not has_table(database, "total"):
        for statement in _TOTAL_STATEMENTS:
            database.execute(statement)


def has_pages_of_one_revision(database: sqlite3.Connection) -> bool:
    """Return False for an old main file beside a newer write-ahead log.

    SQLite accepts that pair. Every commit logs the store's revision and the total, so both look
    current, while the records that were checkpointed after the old file was copied are old.
    """
    query = "SELECT revision_sum = (SELECT coalesce(sum(revision), 0) FROM records) FROM total"
    return not has_table(database, "total") or database.execute(query).fetchall() == [(1,)]


def _encode_mark(revision: int) -> bytes:
    content = revision.to_bytes(_REVISION_BYTES, "little")
    return content + blake3(content).digest(_CHECKSUM_BYTES)


class RevisionMarks:
    """A directory beside the SQLite file, with the last revision that each connection returned.

    Each file has one writer, so that a paused process blocks no other. A mark is written only
    after its revision is durable, and before the transaction returns.
    """

    def __init__(self, sqlite_file: Path, node_id: str, cluster_key: str, cluster_id: str) -> None:
        """The marks concern no file whose `cluster_key` has another value than `cluster_id`."""
        self.directory = sqlite_file.with_name(f"{sqlite_file.stem}-revisions") / cluster_id
        self._node_id, self.cluster_key, self.cluster_id = node_id, cluster_key, cluster_id

    def read_max_revision(self) -> int:
        revisions = [0]
        with contextlib.suppress(FileNotFoundError):
            for path in self.directory.iterdir():
                content = read_unless_damaged(path) or b""
                revision = int.from_bytes(content[:_REVISION_BYTES], "little")
                if content == _encode_mark(revision):
                    revisions.append(revision)
        return max(revisions)

    def write_mark(self, connection_name: str, revision: int) -> None:
        path = self.directory / f"{self._node_id}.{connection_name}"
        is_new = not path.exists()
        create_directory(self.directory)
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT, 0o600)
        try:
            os.pwrite(descriptor, _encode_mark(revision), 0)
            os.fsync(descriptor)
        finally:
            os.close(descriptor)
        if is_new:
            sync_directory(self.directory)
