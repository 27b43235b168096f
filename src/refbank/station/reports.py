"""Reports the station's state to the cluster, on a thread of its own."""

from __future__ import annotations

import contextlib
import logging
import random
import secrets
import threading
from collections.abc import Callable
from pathlib import Path

import msgspec

from refbank.errors import AuthenticationError
from refbank.protocol.stations import (
    MAX_REPORT_BYTES,
    MAX_SESSION_COUNT,
    REPORT_INTERVAL_SECONDS,
    ReceivedReport,
    StationReport,
)
from refbank.station.state_files import read_state_file, write_state_file
from refbank.system.conditions import InterruptibleCondition

logger = logging.getLogger(__name__)


def truncate_report(report: StationReport) -> StationReport:
    """Shorten `passing_defects` from its end until the nodes accept the report's size.

    Repeated contribution IDs go first, then the other ones, and then whole defects.
    """
    defects = list(report.passing_defects)
    while len(msgspec.json.encode(report)) > MAX_REPORT_BYTES and len(defects) > 1:
        mentions = [(i, key) for i, item in enumerate(defects) for key in item.contribution_ids]
        first_indices = {key: index for index, key in reversed(mentions)}
        if removable := [(i != first_indices[key], i, key) for i, key in mentions if i > 0]:
            _, index, removed_id = max(removable)
            kept_ids = tuple(key for key in defects[index].contribution_ids if key != removed_id)
            defects[index] = msgspec.structs.replace(defects[index], contribution_ids=kept_ids)
        else:
            defects.pop()
        report = msgspec.structs.replace(report, passing_defects=tuple(defects))
    return report


class ReportSender:
    """Thread-safe. A lost report is not retried before the next one is due."""

    def __init__(self, directory: Path, send_report: Callable[[str], ReceivedReport]) -> None:
        """`send_report` takes the session ID."""
        self._send_report, self._session_id = send_report, secrets.token_hex(8)
        self.previous_session_ids: tuple[str, ...] = ()
        with contextlib.suppress(OSError):  # A station opens on a full disk too.
            path = directory / "sessions"
            self.previous_session_ids = read_state_file(path, tuple[str, ...]) or ()
            session_ids = (*self.previous_session_ids, self._session_id)
            write_state_file(path, session_ids[-MAX_SESSION_COUNT:])
        self._changed = InterruptibleCondition()
        self._is_requested, self._is_stopping = True, False
        self.has_concurrent_session = False
        self._thread = threading.Thread(target=self._run_loop, name="refbank-reports", daemon=True)

    def start(self) -> None:
        self._thread.start()

    def close(self) -> None:
        """Wait for a requested report, unless the previous one failed."""
        with self._changed:
            self._is_stopping = True
            self._changed.notify()
        self._thread.join()

    def request_report(self) -> None:
        """Never waits for the network."""
        with self._changed:
            self._is_requested = True
            self._changed.notify()

    def _run_loop(self) -> None:
        has_failed = False
        while True:
            with self._changed:
                # The jitter spreads the stations that a shift starts together.
                interval_seconds = REPORT_INTERVAL_SECONDS * random.uniform(0.9, 1.1)
                self._changed.wait_for(
                    lambda: self._is_requested or self._is_stopping, interval_seconds
                )
                if self._is_stopping and (has_failed or not self._is_requested):
                    return
                self._is_requested = False
            try:
                received, has_failed = self._send_report(self._session_id), False
            except Exception as error:  # The thread must outlive any failure of one report.
                level = logging.WARNING if isinstance(error, AuthenticationError) else logging.INFO
                logger.log(level, "the cluster has not received the station's report: %r", error)
                has_failed = True
                continue
            if received.has_concurrent_session and not self.has_concurrent_session:
                logger.error("another PC uses station_id=%r", received.station_id)
            self.has_concurrent_session = received.has_concurrent_session
