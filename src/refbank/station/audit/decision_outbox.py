"""The decisions that were taken at this station, until a sync has sent them to the audit log."""

from __future__ import annotations

import contextlib
import logging
import secrets
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from refbank.errors import RefbankError
from refbank.protocol.audit import (
    MAX_STATION_ENTRY_COUNT,
    StationAction,
    StationAttribution,
    StationEntry,
)
from refbank.station.part_type_client import PartTypeClient
from refbank.station.state_files import read_state_file, write_state_file

_MAX_ENTRY_COUNT = 10_000  # Beyond it, the oldest are only in the station's log.

logger = logging.getLogger(__name__)


class DecisionOutbox:
    """Thread-safe. A full disk refuses no decision, whose entry then waits in memory."""

    def __init__(self, directory: Path) -> None:
        self._path, self._lock = directory / "unsent-decisions", threading.RLock()
        self._entries: list[StationEntry] = []
        with contextlib.suppress(OSError):
            self._entries = read_state_file(self._path, list[StationEntry]) or []

    def _store_entries(self, entries: list[StationEntry]) -> None:
        self._entries = entries[-_MAX_ENTRY_COUNT:]
        try:
            write_state_file(self._path, self._entries)
        except OSError as error:
            logger.error("cannot store the unsent audit entries: %s", error)

    @contextlib.contextmanager
    def record_decision(
        self, action: StationAction, description: str, attribution: StationAttribution
    ) -> Iterator[None]:
        """Store the entry before the block applies the decision, so that no crash omits it.

        No sync sends it during the block, and a RefbankError, which changes nothing, deletes it.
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
            self._store_entries([*self._entries, entry])
            try:
                yield
            except RefbankError:
                self._store_entries([item for item in self._entries if item != entry])
                raise
        logger.info("recorded a decision: %s", entry)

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
