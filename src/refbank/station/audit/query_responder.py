"""Answers the fleet's verdict queries from the audit trail, on a thread of its own."""

from __future__ import annotations

import logging
import secrets
import threading
from collections.abc import Callable, Iterator, Sequence

from refbank.protocol.verdicts import (
    MAX_PAGE_VERDICT_COUNT,
    AnswerPage,
    FleetVerdict,
    StationQuery,
)
from refbank.station.audit.trail import AuditTrail

logger = logging.getLogger(__name__)


class QueryResponder:
    """One thread at a time calls its methods. A failed answer starts again at the next report."""

    def __init__(
        self, trail: AuditTrail, station_id: str, send_page: Callable[[str, AnswerPage], None]
    ) -> None:
        """`send_page` takes the query's ID."""
        self._trail, self._station_id, self._send_page = trail, station_id, send_page
        self._threads: dict[str, threading.Thread] = {}  # by query ID
        self._answered_ids: set[str] = set()
        self._scan_lock, self._is_stopping = threading.Lock(), False

    def close(self) -> None:
        self._is_stopping = True
        for thread in self._threads.values():
            thread.join()

    def start_answers(self, queries: Sequence[StationQuery]) -> None:
        self._threads = {key: thread for key, thread in self._threads.items() if thread.is_alive()}
        for query in queries:
            if query.query_id not in self._threads and query.query_id not in self._answered_ids:
                thread = self._threads[query.query_id] = threading.Thread(
                    target=self._answer_query, args=(query,), name="refbank-query", daemon=True
                )
                thread.start()

    def _create_pages(self, query: StationQuery) -> Iterator[AnswerPage]:
        answer_id, index = secrets.token_hex(8), 0
        for batch in self._trail.scan_records(query.filter, MAX_PAGE_VERDICT_COUNT):
            if self._is_stopping:
                return
            if verdicts := tuple(
                FleetVerdict(
                    station_id=self._station_id,
                    part_id=record.part_id,
                    inspected_at=record.inspected_at,
                    outcome=record.outcome,
                    version=record.version,
                    score=record.score,
                    threshold=record.threshold,
                    reason=record.reason,
                )
                for _, record in batch
            ):
                yield AnswerPage(answer_id=answer_id, index=index, is_last=False, verdicts=verdicts)
                index += 1
        extent = self._trail.read_extent()  # after the scan, during which eviction goes on
        yield AnswerPage(answer_id=answer_id, index=index, is_last=True, verdicts=(), extent=extent)

    def _answer_query(self, query: StationQuery) -> None:
        try:
            with self._scan_lock:  # The line keeps all cores but one.
                for page in self._create_pages(query):
                    self._send_page(query.query_id, page)
            self._answered_ids.add(query.query_id)
        except Exception as error:
            logger.warning("cannot answer query_id=%r: %r", query.query_id, error)
