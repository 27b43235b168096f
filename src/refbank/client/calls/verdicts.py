"""The calls about the fleet's verdicts."""

from __future__ import annotations

import contextlib
import secrets
import time
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Iterable, Sequence
from typing import TypeVar

import msgspec

from refbank.client.calls.base import create_message
from refbank.client.calls.ledger import LedgerCalls
from refbank.errors import NotFoundError, RefbankError, UnavailableError
from refbank.protocol.connection import DEFAULT_TIMEOUT_SECONDS as TIMEOUT
from refbank.protocol.connection import format_path
from refbank.protocol.limits import validate_name
from refbank.protocol.verdicts import (
    DEFAULT_QUERY_SECONDS,
    AnswerPage,
    CountQuery,
    FleetVerdict,
    GroupKey,
    Outcome,
    QueryProgress,
    QueryRequest,
    StationAnswer,
    VerdictCounts,
    VerdictListing,
)

_MAX_ATTEMPT_COUNT = 3  # of a query whose node fails
_DELETION_TIMEOUT_SECONDS = 2.0
_MAX_FURTHER_NODE_COUNT = 7  # that are asked after a partial answer
_FURTHER_TIMEOUT_SECONDS = 10.0

T = TypeVar("T", VerdictCounts, QueryProgress)


def _unite_answers(
    pages: Iterable[AnswerPage], stations: Sequence[StationAnswer]
) -> VerdictListing:
    """A verdict counts once, although its station may have answered again after a restart."""
    answers = defaultdict[tuple[str, str], list[FleetVerdict]](list)
    for page in pages:
        if page.verdicts:
            answers[page.verdicts[0].station_id, page.answer_id] += page.verdicts
    by_station: dict[str, list[FleetVerdict]] = {}
    for (station_id, _), verdicts in answers.items():
        if station_id in by_station:
            verdicts = list((Counter(by_station[station_id]) | Counter(verdicts)).elements())
        by_station[station_id] = verdicts
    verdicts = [verdict for _, items in sorted(by_station.items()) for verdict in reversed(items)]
    verdicts.sort(key=lambda verdict: verdict.inspected_at)
    return VerdictListing(
        verdicts=verdicts,
        stations=[
            msgspec.structs.replace(item, verdict_count=len(by_station.get(item.station_id, ())))
            for item in stations
        ],
        missing_station_ids=[item.station_id for item in stations if item.error is not None],
    )


class VerdictCalls(LedgerCalls):
    async def _prefer_majority(
        self, request: Callable[[str | None, float], Awaitable[T]], timeout_seconds: float
    ) -> tuple[T, str | None]:
        """Call `request` with a first URL and a timeout, until a node covers its group's majority.

        Return its answer and that URL, or else the first answer.
        """
        deadline, first = time.monotonic() + timeout_seconds, await request(None, timeout_seconds)
        for url in self._connection.endpoints[:_MAX_FURTHER_NODE_COUNT] if first.is_partial else ():
            if (seconds := min(deadline - time.monotonic(), _FURTHER_TIMEOUT_SECONDS)) > 0:
                with contextlib.suppress(UnavailableError):
                    if not (answer := await request(url, seconds)).is_partial:
                        return answer, url
        return first, None

    async def count_verdicts(
        self,
        part_type: str,
        *,
        group_by: GroupKey | Sequence[GroupKey] = ("hour",),
        since: float | None = None,
        until: float | None = None,
        version: int | None = None,
        site: str | None = None,
        station_id: str | None = None,
        timeout_seconds: float = TIMEOUT,
    ) -> VerdictCounts:
        """Return what the stations have reported for the hours that overlap the time range.

        `group_by` has any of "hour", "version", "site" and "station_id". Needs no quorum, but
        the result may then be `is_partial`. Its `station_errors` names the silent stations.
        """
        query = create_message(
            CountQuery,
            group_by=group_by if isinstance(group_by, str) else ",".join(map(str, group_by)),
            since=since,
            until=until,
            version=version,
            site=site,
            station_id=station_id,
        )
        path, parameters = format_path(part_type, "verdict-counts"), msgspec.structs.asdict(query)

        async def request_counts(url: str | None, seconds: float) -> VerdictCounts:
            return await self._request(
                "GET", path, VerdictCounts, seconds, query=parameters, first_url=url
            )

        return (await self._prefer_majority(request_counts, timeout_seconds))[0]

    async def _delete_query(self, path: str, url: str | None) -> None:
        with contextlib.suppress(RefbankError):  # Otherwise it expires.
            await self._request("DELETE", path, str, _DELETION_TIMEOUT_SECONDS, first_url=url)

    async def _read_answers(self, path: str, url: str | None) -> VerdictListing:
        pages: list[AnswerPage] = []
        while True:
            progress = await self._request(
                "GET",
                path,
                QueryProgress,
                TIMEOUT,
                restart_timeout_on_progress=True,
                query={"offset": len(pages)},
                first_url=url,
            )
            pages += progress.pages
            if progress.stations is not None:
                await self._delete_query(path, url)
                return msgspec.structs.replace(
                    _unite_answers(pages, progress.stations),
                    restored_at=progress.restored_at,
                    is_partial=progress.is_partial,
                )

    async def list_verdicts(
        self,
        part_type: str,
        *,
        version: int | None = None,
        outcome: Outcome | None = None,
        since: float | None = None,
        until: float | None = None,
        part_id: str | None = None,
        station_pattern: str = "*",
        timeout_seconds: float = DEFAULT_QUERY_SECONDS,
    ) -> VerdictListing:
        """Ask the stations for their stored verdicts, and wait `timeout_seconds` at most for them.

        The list may lack verdicts of `missing_station_ids`, and `stations` says why. With
        `is_partial`, it may lack further stations. If the node that collects the answers fails, the
        query and its timeout start again on another.
        """
        request = create_message(
            QueryRequest,
            version=version,
            outcome=outcome,
            since=since,
            until=until,
            part_id=part_id,
            station_pattern=station_pattern,
            timeout_seconds=timeout_seconds,
        )
        path = format_path(part_type, "verdict-queries")
        urls: dict[str, str | None] = {}  # by query ID

        async def create_query(url: str | None, seconds: float) -> QueryProgress:
            created = await self._request(
                "POST", path, QueryProgress, seconds, message=request, query=query, first_url=url
            )
            urls[created.query_id] = url
            return created

        for _ in range(_MAX_ATTEMPT_COUNT):
            query = {"request_id": secrets.token_hex(8)}
            urls.clear()
            created, url = await self._prefer_majority(create_query, TIMEOUT)
            for query_id in urls.keys() - {created.query_id}:
                await self._delete_query(f"{path}/{query_id}", urls[query_id])
            with contextlib.suppress(NotFoundError):
                return await self._read_answers(f"{path}/{created.query_id}", url)
        raise UnavailableError(f"{_MAX_ATTEMPT_COUNT} nodes in turn have lost the verdict query")

    async def send_answer_page(
        self,
        part_type: str,
        station_id: str,
        query_id: str,
        page: AnswerPage,
        *,
        timeout_seconds: float = TIMEOUT,
    ) -> None:
        """Send a part of a station's answer to a query. `Station` makes this call."""
        station_id = validate_name(station_id, "station_id")
        path = format_path(part_type, "verdict-queries", query_id, "answers", station_id)
        await self._request("POST", path, int, timeout_seconds, message=page)
