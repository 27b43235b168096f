"""Runs verdict queries. Their state is in memory, and the client starts a lost one again.

The part type's collector announces a query to all nodes, since a plant's node answers its stations'
reports by itself. The stations send their answers to the collector, whom the query's ID names.
"""

from __future__ import annotations

import contextlib
import time
from collections.abc import Sequence
from dataclasses import dataclass, field

import msgspec

from refbank.errors import NotFoundError, OverloadedError, RefbankError
from refbank.protocol.limits import MAX_WAIT_SECONDS
from refbank.protocol.messages import Member
from refbank.protocol.stations import ReceivedReport
from refbank.protocol.verdicts import (
    AnswerPage,
    QueryProgress,
    QueryRequest,
    StationQuery,
    VerdictFilter,
)
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.concurrency import Signal, start_background_task
from refbank.server.verdicts.aggregation import aggregate_counts
from refbank.server.verdicts.answers import (
    MAX_ANSWER_BYTES,
    QueryAnswers,
    Restore,
    count_reported_verdicts,
    create_count_query,
)
from refbank.server.verdicts.counts import VerdictCounter
from refbank.server.verdicts.store import CountStore

ANNOUNCEMENTS_PATH = "/internal/verdict-queries"
QUERY_REPEAT_SECONDS = 5.0  # A node that was down or cut off gets the next announcement.
_MAX_QUERY_COUNT = 16  # of one collector
_IDLE_SECONDS = 3 * MAX_WAIT_SECONDS  # without a read, after which a query is deleted
_MAX_RESPONSE_BYTES = 2**23


class Announcement(msgspec.Struct, frozen=True):
    """All running queries of one collector, each with its part type ID."""

    node_id: str
    queries: dict[str, tuple[str, QueryRequest]]  # by query ID


@dataclass
class _Query:
    part_type_id: str
    answers: QueryAnswers
    deadline: float
    is_partial: bool
    read_at: float = field(default_factory=time.monotonic)
    changed: Signal = field(default_factory=Signal)

    def has_ended(self) -> bool:
        return self.answers.is_complete or time.monotonic() >= self.deadline


def get_node_id(query_id: str) -> str:
    return query_id.partition("-")[2]


class VerdictQueries:
    def __init__(self, coordinator: Coordinator, counter: VerdictCounter) -> None:
        self._catalog, self._peers, self._counter = coordinator.catalog, coordinator.peers, counter
        self._queries: dict[str, _Query] = {}
        self._announcements: dict[str, tuple[Announcement, float]] = {}  # by node ID
        self._has_announced = False
        self.changed = Signal()

    def add_announcement(self, announcement: Announcement) -> None:
        self._announcements[announcement.node_id] = (announcement, time.monotonic())

    def list_station_queries(self, part_type_id: str, station_id: str) -> tuple[StationQuery, ...]:
        names = VerdictFilter.__struct_fields__
        return tuple(
            StationQuery(query_id, VerdictFilter(**{n: getattr(request, n) for n in names}))
            for announcement, received_at in self._announcements.values()
            if time.monotonic() - received_at < _IDLE_SECONDS
            for query_id, (query_part_type_id, request) in announcement.queries.items()
            if query_part_type_id == part_type_id and request.selects_station(station_id)
        )

    async def announce_queries(self) -> None:
        async def send_announcement(member: Member) -> None:
            with contextlib.suppress(RefbankError):
                await self._peers.call_peer(
                    member,
                    "POST",
                    ANNOUNCEMENTS_PATH,
                    message=announcement,
                    timeout_seconds=QUERY_REPEAT_SECONDS,
                )

        min_time = time.monotonic() - _IDLE_SECONDS
        self._queries = {k: query for k, query in self._queries.items() if query.read_at > min_time}
        running = {
            query_id: (query.part_type_id, query.answers.request)
            for query_id, query in self._queries.items()
            if not query.has_ended()
        }
        if running or self._has_announced:
            self._has_announced, own_id = bool(running), self._peers.member.node_id
            self.add_announcement(announcement := Announcement(own_id, running))
            for member in self._catalog.list_members():
                if member.node_id != own_id and self._peers.get_state(member):
                    start_background_task(send_announcement(member), "announcing verdict queries")

    async def create_query(
        self,
        part_type_id: str,
        token: str,
        request: QueryRequest,
        reports: Sequence[ReceivedReport],
        restore: Restore | None,
    ) -> QueryProgress:
        """A repeated `token` has no effect."""
        deadline = time.monotonic() + request.timeout_seconds
        count_query, counts = create_count_query(request), {}
        counter = self._counter
        hours, is_partial = await counter.update_counts(part_type_id, count_query)
        if request.part_id is None:  # The counts have no part IDs.
            result = await counter.run_store_call(
                aggregate_counts, part_type_id, count_query, hours
            )
            counts = count_reported_verdicts(request, result.rows)
        histories = await counter.run_store_call(CountStore.read_stations, part_type_id)
        if (query_id := f"{token}-{self._peers.member.node_id}") not in self._queries:
            if len(self._queries) >= _MAX_QUERY_COUNT:
                raise OverloadedError(
                    f"{_MAX_QUERY_COUNT} verdict queries already run on this node"
                )
            answers = QueryAnswers(request, counts, histories, reports, time.time(), restore)
            self._queries[query_id] = _Query(part_type_id, answers, deadline, is_partial)
            self.changed.notify()
        return QueryProgress(query_id=query_id, is_partial=self._queries[query_id].is_partial)

    def _get_query(self, part_type_id: str, query_id: str) -> _Query:
        if (query := self._queries.get(query_id)) is None or query.part_type_id != part_type_id:
            raise NotFoundError(f"query_id={query_id!r:.120} has ended, or its node has restarted")
        return query

    def add_page(self, part_type_id: str, query_id: str, station_id: str, page: AnswerPage) -> None:
        if (query := self._get_query(part_type_id, query_id)).has_ended():
            raise NotFoundError(f"query_id={query_id!r} has ended")
        used_bytes = sum(item.answers.byte_count for item in self._queries.values())
        try:
            query.answers.add_page(station_id, page, 2 * MAX_ANSWER_BYTES - used_bytes)
        finally:
            query.changed.notify()

    async def read_progress(self, part_type_id: str, query_id: str, offset: int) -> object:
        """Wait for pages from `offset` on, or the query's end, and return a QueryProgress."""
        query = self._get_query(part_type_id, query_id)
        query.read_at, answers = time.monotonic(), query.answers
        await query.changed.wait_until(
            lambda: len(answers.pages) > offset or answers.is_complete,
            min(query.deadline - query.read_at, MAX_WAIT_SECONDS),
        )
        pages, byte_count = [], 0
        for page in answers.pages[offset:]:
            pages.append(page)
            if (byte_count := byte_count + len(page)) > _MAX_RESPONSE_BYTES:
                break
        is_last = query.has_ended() and offset + len(pages) >= len(answers.pages)
        stations = answers.list_stations() if is_last else None
        return {
            "query_id": query_id,
            "pages": pages,
            "stations": stations,
            "restored_at": answers.restored_at,
            "is_partial": query.is_partial,
        }

    def delete_query(self, part_type_id: str, query_id: str) -> None:
        with contextlib.suppress(NotFoundError):
            self._get_query(part_type_id, query_id)
            del self._queries[query_id]
            self.changed.notify()
