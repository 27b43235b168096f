"""Reports the station's state to the cluster, on a thread of its own."""

from __future__ import annotations

import logging
import random
import secrets
import threading
from collections.abc import Callable

from refbank.protocol.stations import REPORT_INTERVAL_SECONDS, ReceivedReport

logger = logging.getLogger(__name__)


class ReportSender:
    """Thread-safe. A lost report is not retried before the next one is due."""

    def __init__(self, send_report: Callable[[str], ReceivedReport]) -> None:
        """`send_report` takes the session ID."""
        self._send_report, self._session_id = send_report, secrets.token_hex(8)
        self._changed = threading.Condition()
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
                logger.info("the cluster has not received the station's report: %r", error)
                has_failed = True
                continue
            if received.has_concurrent_session and not self.has_concurrent_session:
                logger.error("another PC uses station_id=%r", received.station_id)
            self.has_concurrent_session = received.has_concurrent_session
