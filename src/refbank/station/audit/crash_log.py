"""Keeps the newest verdicts through a crash of the process, until the audit trail has synced them.

A record is one line in one of two alternating files. Nothing is synced, so an append ends in the
operating system's cache.
"""

from __future__ import annotations

import collections
import contextlib
from pathlib import Path
from typing import BinaryIO

import msgspec

from refbank.errors import RefbankError
from refbank.formats import DECODE_ERRORS
from refbank.station.audit.records import VerdictRecord
from refbank.station.audit.store import AUDIT_FILE_NAME, read_records

_FILE_NAMES = ("audit-recent-0", "audit-recent-1")
_MAX_FILE_BYTES = 2**14  # unless the other file still has unstored records
_UNLOGGED_RECORD_COUNT = 1000  # that the database may have stored while appends failed


def read_unstored_records(directory: Path) -> list[VerdictRecord]:
    """Return the logged records that the database lacks, oldest first."""
    files: list[list[VerdictRecord]] = []
    for name in _FILE_NAMES:
        files.append([])
        with contextlib.suppress(OSError):
            for line in (directory / name).read_bytes().splitlines():
                with contextlib.suppress(*DECODE_ERRORS):  # A power loss leaves partial lines.
                    files[-1].append(msgspec.json.decode(line, type=VerdictRecord))
    files = sorted(filter(None, files), key=lambda records: records[0].inspected_at)
    if logged := collections.Counter(record for records in files for record in records):
        limit = logged.total() + _UNLOGGED_RECORD_COUNT
        with contextlib.suppress(RefbankError, OSError):  # A duplicate is better than a loss.
            logged.subtract(read_records(directory / AUDIT_FILE_NAME, None, limit))
    return list(logged.elements())


class CrashLog:
    """Not thread-safe. Records are numbered from 1, in the order in which they are stored."""

    def __init__(self, directory: Path, unstored_count: int) -> None:
        """The files hold the first `unstored_count` records already."""
        self._paths, self._index = [directory / name for name in _FILE_NAMES], 0
        self._last_numbers, self._is_full = [unstored_count] * 2, False
        self._file: BinaryIO | None = None

    def append_record(self, record: VerdictRecord, number: int, stored_count: int) -> None:
        if self._is_full and self._last_numbers[1 - self._index] <= stored_count:
            self._paths[1 - self._index].unlink(missing_ok=True)
            self._index, self._is_full = 1 - self._index, False
            self.close()
        self._last_numbers[self._index] = max(self._last_numbers[self._index], number)
        if self._file is None:
            self._paths[self._index].touch(mode=0o600)
            self._file = self._paths[self._index].open("ab", buffering=0)
        self._file.write(b"\n" + msgspec.json.encode(record))
        self._is_full = self._file.tell() > _MAX_FILE_BYTES

    def close(self) -> None:
        file, self._file = self._file, None
        if file is not None:
            with contextlib.suppress(OSError):
                file.close()

    def delete_files(self) -> None:
        for path in self._paths:
            with contextlib.suppress(OSError):
                path.unlink()
