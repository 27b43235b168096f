"""Stores verdicts on a thread of its own, so that a slow or full disk never delays a part."""

from __future__ import annotations

import collections
import contextlib
import itertools
import logging
import os
import sqlite3
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec

from refbank.errors import InvalidInputError, RefbankError
from refbank.forks import run_sqlite_call
from refbank.protocol.verdicts import (
    MAX_REPORTED_SESSION_COUNT,
    MAX_TALLY_COUNT,
    TallyBatch,
    TrailExtent,
    VerdictFilter,
    VerdictSession,
    unite_tallies,
)
from refbank.station.audit.crash_log import CrashLog, compute_log_bytes, read_unstored_verdicts
from refbank.station.audit.listing import (
    VerdictPage,
    create_extent,
    describe_page_gap,
    read_page,
    scan_records,
)
from refbank.station.audit.records import VerdictRecord
from refbank.station.audit.sessions import (
    SESSIONS_FILE_BYTES,
    NumberedVerdict,
    VerdictNumberer,
    read_sessions,
    write_sessions,
)
from refbank.station.audit.store import (
    AUDIT_FILE_NAME,
    MIN_BUDGET_BYTES,
    AuditWriter,
    NumberedRecord,
    read_tallies,
)
from refbank.station.disk_worker import DiskWorker, StalledDiskError
from refbank.station.sqlite_reads import confirm_corruption
from refbank.system.conditions import InterruptibleCondition

DEFAULT_AUDIT_BUDGET_BYTES = 2 * 2**30
_MAX_QUEUED_COUNT = 100_000  # 14 hours at 2 parts a second
_TRANSACTION_RECORD_COUNT = 32  # bounds the pages that one transaction adds to the log
_RETRY_DELAY_SECONDS = 1.0
_FLUSH_TIMEOUT_SECONDS = 10.0
_REPORT_FLUSH_TIMEOUT_SECONDS = 1.0
_APPEND_TIMEOUT_SECONDS = 0.05  # An append takes microseconds, unless the file system is blocked.
_CORRUPTION_CODES = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB)

logger = logging.getLogger(__name__)


class AuditTrail:
    """Thread-safe. While the disk fails, records wait in a bounded queue."""

    def __init__(self, directory: Path, part_type: str, budget_bytes: int) -> None:
        if not MIN_BUDGET_BYTES <= budget_bytes < 2**62:
            raise InvalidInputError(
                f"audit_budget_bytes={budget_bytes}; expected at least {MIN_BUDGET_BYTES}"
            )
        self._path, self._part_type = directory / AUDIT_FILE_NAME, part_type
        log_bytes = compute_log_bytes(int(budget_bytes))
        self._budget_bytes = int(budget_bytes) - log_bytes - SESSIONS_FILE_BYTES
        self._writer: AuditWriter | None = None
        self._queue = collections.deque(read_unstored_verdicts(directory))
        self._crash_log = CrashLog(directory, len(self._queue), log_bytes)
        sessions = []
        with contextlib.suppress(OSError):
            sessions = read_sessions(directory, has_ended=True)
        self._numberer, self._written_sessions = VerdictNumberer(sessions), sessions
        self._log_writer = DiskWorker("log a verdict")
        self._changed, self._is_stopping = InterruptibleCondition(), False
        self._stored_count, self._process_id = 0, os.getpid()
        self._last_sequence = self._confirmed_sequence = 0  # of the tallies
        self._added_count = 0
        self._reported_count = -len(self._queue)  # `_added_count` at the last `read_tallies`
        self.dropped_count = 0  # records that found the queue full
        self.error: str | None = None  # why the last write failed
        self._write_sessions(is_closed=False)
        self._thread = threading.Thread(target=self._run_loop, name="refbank-audit", daemon=True)
        self._thread.start()

    def close(self) -> None:
        """Store the queued records, unless the disk fails."""
        with self._changed:
            self._is_stopping = True
            self._changed.notify_all()
        self._thread.join()
        self._log_writer.shutdown()
        self._crash_log.close(keeps_lines=bool(self._queue))
        self._write_sessions(is_closed=True)

    def _write_sessions(self, *, is_closed: bool) -> None:
        with self._changed:
            sessions = self._numberer.list_sessions(is_closed=is_closed)
        if sessions != self._written_sessions:
            write_sessions(self._path.parent, sessions)
            self._written_sessions = sessions

    def add_record(self, record: VerdictRecord) -> None:
        """Return once the operating system has the record. Never waits for a sync."""
        # In Python 3.11, a KeyboardInterrupt within `Thread.is_alive` marks the thread as ended.
        if self._is_stopping or os.getpid() != self._process_id:
            return
        with self._changed:
            verdict = self._numberer.number_verdict(record)
            self._added_count += 1
            if len(self._queue) >= _MAX_QUEUED_COUNT:
                self.dropped_count += 1
                return
            self._queue.append(verdict)
            index = self._stored_count + len(self._queue)
        try:
            # RuntimeError: another thread has closed the trail.
            with contextlib.suppress(OSError, StalledDiskError, RuntimeError):
                self._log_writer.run_operation(
                    lambda: self._crash_log.append_record(verdict, index, self._stored_count),
                    _APPEND_TIMEOUT_SECONDS,
                )
        finally:
            with self._changed:  # Only now, so that the append does not compete with the sync.
                self._changed.notify_all()

    def _flush_queue(self, timeout_seconds: float) -> list[NumberedVerdict]:
        """Wait until the queued records are stored, and return those that are queued then."""
        with self._changed:
            expected_count = self._stored_count + len(self._queue)
            self._changed.wait_for(
                lambda: self._stored_count >= expected_count or self.error, timeout_seconds
            )
            return list(self._queue)

    def list_records(
        self, selection: VerdictFilter, limit: int, cursor: int | None = None
    ) -> VerdictPage:
        queued = [verdict.record for verdict in self._flush_queue(_FLUSH_TIMEOUT_SECONDS)]
        page = read_page(self._path.parent, selection, limit, cursor, queued)
        page.gap = describe_page_gap(page, selection, self.read_extent())
        return page

    def scan_records(
        self, selection: VerdictFilter, batch_size: int
    ) -> Iterator[list[NumberedRecord]]:
        queued = [verdict.record for verdict in self._flush_queue(_FLUSH_TIMEOUT_SECONDS)]
        return scan_records(self._path.parent, selection, batch_size, None, queued)

    def read_extent(self) -> TrailExtent:
        with self._changed:
            sessions, queued = self._numberer.list_sessions(is_closed=False), list(self._queue)
        extent = create_extent(self._path.parent, sessions, queued)
        return msgspec.structs.replace(extent, dropped_count=self.dropped_count)

    def has_unreported_records(self) -> bool:
        return self._added_count > self._reported_count

    def read_tallies(self) -> TallyBatch | None:
        """Return the oldest unconfirmed tallies and the newest unstored ones, or None."""
        self._reported_count, batch = self._added_count, None
        queued = self._flush_queue(_REPORT_FLUSH_TIMEOUT_SECONDS)
        with contextlib.suppress(RefbankError, OSError, msgspec.DecodeError):
            batch = read_tallies(self._path, self._confirmed_sequence)
        if unstored := unite_tallies(verdict.tally for verdict in queued if verdict.tally):
            newest = tuple(unstored[-MAX_TALLY_COUNT:])
            return msgspec.structs.replace(batch or TallyBatch(0, ()), unstored_tallies=newest)
        return batch

    def list_reported_sessions(self, *, is_closed: bool) -> tuple[VerdictSession, ...]:
        with self._changed:
            sessions = self._numberer.list_sessions(is_closed=is_closed)
        return tuple(sessions[-MAX_REPORTED_SESSION_COUNT:])

    def record_cluster_time(self, cluster_time: float) -> None:
        with self._changed:
            self._numberer.record_cluster_time(cluster_time)

    def confirm_tallies(self, sequence: int) -> None:
        self._confirmed_sequence = max(self._confirmed_sequence, sequence)

    def _close_writer(self) -> None:
        if self._writer is not None:
            self._last_sequence = self._writer.last_sequence
            run_sqlite_call(self._writer.close)
            self._writer = None

    def _rename_corrupt_files(self) -> None:
        """Keep them for a repair by hand. The next write starts a new file."""
        target = self._path.with_name(f"audit-corrupt-{time.time_ns()}.sqlite")
        for suffix in ("-wal", "-shm", ""):
            if (path := Path(f"{self._path}{suffix}")).exists():
                path.replace(f"{target}{suffix}")
        logger.error("%s was corrupt, and is now %s", self._path, target.name)

    def _write_records(self, records: list[NumberedVerdict]) -> None:
        try:
            if self._writer is None:
                self._writer = run_sqlite_call(
                    AuditWriter,
                    self._path,
                    self._part_type,
                    self._budget_bytes,
                    max(self._last_sequence, self._confirmed_sequence),
                )
            run_sqlite_call(self._writer.append_records, records, self._confirmed_sequence)
        except Exception as error:
            self._close_writer()
            self._write_sessions(is_closed=False)  # The verdicts may never be stored.
            code = getattr(error, "sqlite_errorcode", 0) & 0xFF
            if code in _CORRUPTION_CODES and confirm_corruption(self._path):
                self._rename_corrupt_files()
            raise

    def _run_loop(self) -> None:
        while True:
            with self._changed:
                self._changed.wait_for(lambda: self._queue or self._is_stopping)
                records = list(itertools.islice(self._queue, _TRANSACTION_RECORD_COUNT))
                is_stopping = self._is_stopping
            if not records:
                break
            try:
                self._write_records(records)
            except Exception as error:  # The thread must outlive any failure of one write.
                if self.error is None or is_stopping:
                    logger.error("cannot store %d verdicts: %s", len(self._queue), error)
                with self._changed:
                    self.error = f"cannot write {self._path}: {error}"
                    self._changed.notify_all()
                    if is_stopping:
                        break
                    self._changed.wait_for(lambda: self._is_stopping, _RETRY_DELAY_SECONDS)
                continue
            with self._changed:
                for _ in records:
                    self._queue.popleft()
                self._stored_count, self.error = self._stored_count + len(records), None
                self._changed.notify_all()
        self._close_writer()
