"""The decisions that were taken at this station, until a sync has sent them to the audit log."""

from __future__ import annotations

import contextlib
import logging
import secrets
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec
from blake3 import blake3

from refbank.errors import InvalidInputError, NotFoundError
from refbank.protocol.audit import (
    MAX_STATION_ENTRY_COUNT,
    StationAction,
    StationAttribution,
    StationEntry,
)
from refbank.station.part_type_client import PartTypeClient
from refbank.station.state_files import read_state_file, write_state_file
from refbank.system.files import read_checked_file

logger = logging.getLogger(__name__)


class _PendingDecision(msgspec.Struct, frozen=True):
    """It has applied if its file no longer has `digest`."""

    entry: StationEntry
    relative_path: str
    digest: str | None  # None if the file was absent


def _compute_digest(path: Path) -> str | None:
    content = read_checked_file(path)
    return None if content is None else blake3(content).hexdigest()


class DecisionOutbox:
    """Thread-safe. A full disk refuses no decision, whose entry then waits in memory."""

    def __init__(self, directory: Path) -> None:
        self._directory, self._lock = directory, threading.RLock()
        self._path, self._pending_path = (
            directory / "unsent-decisions",
            directory / "pending-decision",
        )
        self._entries: list[StationEntry] = []
        with contextlib.suppress(OSError):
            self._entries = read_state_file(self._path, list[StationEntry]) or []
            if pending := read_state_file(self._pending_path, _PendingDecision):
                self._finish_decision(pending, is_applied=self._has_changed(pending))

    def _store_entries(self, entries: list[StationEntry]) -> None:
        self._entries = entries
        try:
            write_state_file(self._path, entries)
            self._pending_path.unlink(missing_ok=True)
        except OSError as error:
            logger.error("cannot store the unsent audit entries: %s", error)

    def _has_changed(self, pending: _PendingDecision) -> bool:
        with contextlib.suppress(OSError):  # An entry too many is better than none.
            return _compute_digest(self._directory / pending.relative_path) != pending.digest
        return True

    def _finish_decision(self, pending: _PendingDecision, *, is_applied: bool) -> None:
        if is_applied:
            self._store_entries(list(dict.fromkeys([*self._entries, pending.entry])))
            logger.info("recorded a decision: %s", pending.entry)
        else:
            with contextlib.suppress(OSError):
                self._pending_path.unlink(missing_ok=True)

    @contextlib.contextmanager
    def record_decision(
        self, action: StationAction, description: str, attribution: StationAttribution, path: Path
    ) -> Iterator[None]:
        """Add an entry if the block applies the decision, which changes the file at `path`.

        After an error or a crash within the block, that file shows whether it has applied.
        """
        entry = StationEntry(
            entry_id=secrets.token_hex(16),
            created_at=time.time(),
            action=action,
            description=description.encode(errors="replace").decode(),
            operator=attribution.operator,
            reason=attribution.reason,
        )
        with self._lock:
            pending = _PendingDecision(entry, str(path.relative_to(self._directory)), None)
            with contextlib.suppress(OSError):
                pending = msgspec.structs.replace(pending, digest=_compute_digest(path))
                write_state_file(self._pending_path, pending)
            try:
                yield
            except BaseException as error:
                is_refused = isinstance(error, InvalidInputError | NotFoundError)
                self._finish_decision(
                    pending, is_applied=not is_refused and self._has_changed(pending)
                )
                raise
            self._finish_decision(pending, is_applied=True)

    def _get_batch(self) -> list[StationEntry]:
        with self._lock:
            return self._entries[:MAX_STATION_ENTRY_COUNT]

    def send_entries(self, bank: PartTypeClient, station_id: str) -> None:
        while batch := self._get_batch():
            bank.client.add_station_entries(
                bank.part_type, station_id, batch, timeout_seconds=bank.timeout_seconds
            )
            with self._lock:
                self._store_entries([entry for entry in self._entries if entry not in batch])
