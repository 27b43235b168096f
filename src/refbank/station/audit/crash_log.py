"""Keeps the newest verdicts through a crash of the process, until the audit trail has synced them.

A record is one line in one of two alternating files. Nothing is synced, so an append ends in the
operating system's cache. Both files are preallocated and filled with zeros, and the larger one
takes the verdicts while the disk is full.
"""

from __future__ import annotations

import collections
import contextlib
import os
from pathlib import Path
from typing import BinaryIO

import msgspec

from refbank.errors import RefbankError
from refbank.formats import DECODE_ERRORS
from refbank.station.audit.records import VerdictRecord
from refbank.station.audit.sessions import NumberedVerdict
from refbank.station.audit.store import AUDIT_FILE_NAME, read_ranges, read_records
from refbank.station.audit.tallies import TallyCounter

_FILE_NAMES = ("audit-recent-0", "audit-recent-1")
_SMALL_INDEX = 0
_SWITCH_BYTES = 2**14  # unless the small file still has unstored records
_SMALL_FILE_BYTES = 2 * _SWITCH_BYTES
_MAX_LOG_BYTES = 2**22  # about 8,000 verdicts
_UNLOGGED_RECORD_COUNT = 1000  # that the database may have stored while appends failed


def compute_log_bytes(budget_bytes: int) -> int:
    """Return the size of both files."""
    return min(budget_bytes // 16, _MAX_LOG_BYTES)


def _select_unnumbered(path: Path, records: list[VerdictRecord]) -> list[NumberedVerdict]:
    """Return those `records` of release 0.6.0 that the database at `path` lacks."""
    logged, counter = collections.Counter(records), TallyCounter()
    with contextlib.suppress(RefbankError, OSError):  # A duplicate is better than a loss.
        logged.subtract(read_records(path, None, len(records) + _UNLOGGED_RECORD_COUNT))
    unstored = sorted(logged.elements(), key=lambda record: record.inspected_at)
    return [NumberedVerdict("", 0, counter.add_record(r, r.inspected_at), r) for r in unstored]


def read_unstored_verdicts(directory: Path) -> list[NumberedVerdict]:
    """Return the logged verdicts that the database lacks, oldest first."""
    sessions = collections.defaultdict[str, dict[int, NumberedVerdict]](dict)
    path, unnumbered = directory / AUDIT_FILE_NAME, list[VerdictRecord]()
    for name in _FILE_NAMES:
        with contextlib.suppress(OSError):
            content = (directory / name).read_bytes().rstrip(b"\0")
            for line in filter(None, content.replace(b"\0", b"\n").splitlines()):
                with contextlib.suppress(*DECODE_ERRORS):  # A power loss leaves partial lines.
                    if line.startswith(b"{"):
                        unnumbered.append(msgspec.json.decode(line, type=VerdictRecord))
                    else:
                        verdict = msgspec.json.decode(line, type=NumberedVerdict)
                        sessions[verdict.session_id][verdict.number] = verdict
    result, ranges = _select_unnumbered(path, unnumbered) if unnumbered else [], {}
    with contextlib.suppress(RefbankError, OSError):  # The writer skips the stored numbers too.
        ranges = read_ranges(path) if sessions else {}
    for key, items in sorted(sessions.items(), key=lambda s: s[1][min(s[1])].record.inspected_at):
        last_number = ranges[key].last_number if key in ranges else 0
        result += (items[number] for number in sorted(items) if number > last_number)
    return result


def read_unstored_records(directory: Path) -> list[VerdictRecord]:
    return [verdict.record for verdict in read_unstored_verdicts(directory)]


class _LogFile:
    def __init__(self, path: Path, byte_count: int, last_index: int) -> None:
        self._path, self._byte_count, self.last_index = path, byte_count, last_index
        self._file: BinaryIO | None = None

    def open_file(self) -> BinaryIO:
        """Its position is the end of the last line."""
        if self._file is None:
            self._path.touch(mode=0o600)
            length = len(self._path.read_bytes().rstrip(b"\0"))
            self._file = file = self._path.open("r+b", buffering=0)
            file.seek(length)
            with contextlib.suppress(OSError):  # The disk may be full already.
                file.truncate(max(length, self._byte_count))
                if hasattr(os, "posix_fallocate"):
                    os.posix_fallocate(file.fileno(), 0, self._byte_count)
        return self._file

    def clear_lines(self) -> None:
        file = self.open_file()
        if (length := file.tell()) > self._byte_count:
            length = file.truncate(self._byte_count)
        file.seek(0)
        file.write(bytes(length))
        file.seek(0)

    def close(self, *, keeps_lines: bool) -> None:
        with contextlib.suppress(OSError):
            if keeps_lines and self._file is not None:
                os.fsync(self._file.fileno())
            elif not keeps_lines and self._path.exists():
                self.clear_lines()
        file, self._file = self._file, None
        if file is not None:
            with contextlib.suppress(OSError):
                file.close()


class CrashLog:
    """Not thread-safe. Records have indices from 1, in the order in which they are stored."""

    def __init__(self, directory: Path, unstored_count: int, byte_count: int) -> None:
        """The files hold the first `unstored_count` records already."""
        sizes = (_SMALL_FILE_BYTES, byte_count - _SMALL_FILE_BYTES)
        self._files = [
            _LogFile(directory / name, size, unstored_count)
            for name, size in zip(_FILE_NAMES, sizes, strict=True)
        ]
        self._index = _SMALL_INDEX

    def append_record(self, verdict: NumberedVerdict, index: int, stored_count: int) -> None:
        current, other = self._files[self._index], self._files[1 - self._index]
        other.open_file()
        if current.open_file().tell() > _SWITCH_BYTES:
            if is_stored := other.last_index <= stored_count:
                other.clear_lines()
            if is_stored or self._index == _SMALL_INDEX:
                self._index, current = 1 - self._index, other
        current.last_index = max(current.last_index, index)
        current.open_file().write(b"\n" + msgspec.json.encode(verdict))

    def close(self, *, keeps_lines: bool) -> None:
        for file in self._files:
            file.close(keeps_lines=keeps_lines)
