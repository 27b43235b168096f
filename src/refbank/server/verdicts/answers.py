"""The state of one verdict query: who should answer, and what has arrived. No I/O."""

from __future__ import annotations

import math
from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass

import msgspec

from refbank.errors import ConflictError, InvalidInputError
from refbank.protocol.stations import REPORT_INTERVAL_SECONDS, ReceivedReport
from refbank.protocol.verdict_gaps import describe_clock_error, describe_gap, unite_sessions
from refbank.protocol.verdicts import (
    HOUR_SECONDS,
    MAX_QUERY_VERDICT_COUNT,
    AnswerPage,
    CountQuery,
    CountRow,
    QueryRequest,
    StationAnswer,
    TrailExtent,
    VerdictFilter,
    VerdictSession,
)
from refbank.server.verdicts.store import HOUR_LIMIT, StationHistory

MAX_ANSWER_BYTES = 2**28  # of one query
_MAX_PAGE_COUNT = 200_000  # of one query
_SILENCE_SECONDS = 3 * REPORT_INTERVAL_SECONDS  # after which a query does not wait for a station
_MAX_COUNT_OFFSET_SECONDS = 60.0  # of a station's clock; the counts have whole hours
_LIMIT_ADVICE = "narrow the query by time, version, outcome or station"


def create_count_query(request: QueryRequest) -> CountQuery:
    """Return the query for the whole hours within the range of `request`."""
    since, until = request.since, request.until
    return CountQuery(
        group_by="station_id",
        version=request.version,
        since=since and math.ceil(since / HOUR_SECONDS) * HOUR_SECONDS,
        until=until and until // HOUR_SECONDS * HOUR_SECONDS,
    )


def count_reported_verdicts(request: QueryRequest, rows: Iterable[CountRow]) -> dict[str, int]:
    """Return the selected verdicts of each station, and refuse more than a query may list."""
    counts = {}
    for row in rows:
        if row.station_id is not None and request.selects_station(row.station_id):
            totals = (row.pass_count, row.fail_count, row.not_inspected_count)
            by_outcome = dict(zip(("pass", "fail", "not_inspected"), totals, strict=True))
            counts[row.station_id] = by_outcome[request.outcome] if request.outcome else sum(totals)
    if (count := sum(counts.values())) > MAX_QUERY_VERDICT_COUNT:
        raise InvalidInputError(
            f"the query selects {count} verdicts; the limit is {MAX_QUERY_VERDICT_COUNT}, so "
            f"{_LIMIT_ADVICE}"
        )
    return counts


def _describe_gap(
    request: QueryRequest, extents: list[TrailExtent], history: StationHistory
) -> str | None:
    """Say why the records of a station's PCs may not cover `request`."""
    sessions = unite_sessions([*history.sessions, *(s for e in extents for s in e.sessions)])
    times = [
        s.verdicts.first_at - max([0, *(s.clock_offsets or ())]) for s in sessions if s.verdicts
    ]
    # Verdicts from before release 0.7.0 have no numbers, so only their hour shows their loss.
    if history.first_hour < min([HOUR_LIMIT, *(at // HOUR_SECONDS for at in times)]):
        if not (oldest := [e.oldest_at for e in extents if e.oldest_at is not None]):
            return "it has lost its verdicts, or its PC was replaced"
        if history.first_hour < min(oldest) // HOUR_SECONDS:
            extents = [msgspec.structs.replace(e, has_evicted=True) for e in extents]
    return describe_gap(request, extents, sessions) or describe_clock_error(request, sessions)


def _describe_silence(query: CountQuery, sessions: list[VerdictSession], now: float) -> str | None:
    """Describe a session that has neither closed, nor left its tallies to a successor."""
    for session in sorted(sessions, key=lambda item: -item.reported_at):
        if session.is_closed or session.has_successor:
            continue
        if (reported_at := session.reported_at) >= (query.until or math.inf):
            continue
        description = f"has not reported for {(now - reported_at) / 60:.0f} minutes"
        # Its verdicts end when another PC opens under its ID.
        later_times = [
            opened_at
            for item in sessions
            if item.reported_at > reported_at
            and (opened_at := item.opened_at - min(item.clock_offsets or (0,))) > reported_at
        ]
        if not later_times:
            if now - reported_at > _SILENCE_SECONDS:
                return f"it {description}"
        elif (query.since or 0) // HOUR_SECONDS * HOUR_SECONDS <= min(later_times):
            return f"its earlier PC or state directory {description}, and has not closed"
    return None


def describe_short_counts(query: CountQuery, history: StationHistory, now: float) -> str | None:
    """Say why a station's counts may lack verdicts that `query` selects."""
    if silence := _describe_silence(query, history.sessions, now):
        return silence
    wrong = [
        session
        for session in history.sessions
        if max(map(abs, session.clock_offsets or (0,))) > _MAX_COUNT_OFFSET_SECONDS
    ]
    is_valid = (query.since or 0) < (query.until or math.inf)
    selection = (
        VerdictFilter(version=query.version, since=query.since, until=query.until)
        if is_valid
        else VerdictFilter()
    )
    return describe_clock_error(selection, wrong)


@dataclass(frozen=True)
class Restore:
    """A backup has no counts, so of the earlier stations it names only those in the ledger."""

    restored_at: float
    contributor_ids: Iterable[str]


@dataclass
class _Answer:
    page_count: int = 0
    verdict_count: int = 0
    is_complete: bool = False
    extent: TrailExtent = TrailExtent()  # noqa: RUF009


@dataclass
class _Station:
    awaited_count: int = 0  # of answers: one for each PC that is open under its ID
    cause: str = "it is closed or cut off"  # of a missing answer


def _may_be_open(history: StationHistory, now: float) -> bool:
    is_closed = bool(history.sessions) and all(session.is_closed for session in history.sessions)
    return not is_closed and history.last_hour + 1 >= now // HOUR_SECONDS


class QueryAnswers:
    def __init__(
        self,
        request: QueryRequest,
        reported_counts: Mapping[str, int],
        histories: Mapping[str, StationHistory],
        reports: Iterable[ReceivedReport],
        now: float,
        restore: Restore | None = None,
    ) -> None:
        """A recently active station without a report is awaited, since the collector may be new."""
        self.request, self._reported_counts = request, reported_counts
        self._histories = histories
        self.pages: list[msgspec.Raw] = []
        self.byte_count = self._verdict_count = 0
        self._answers = defaultdict[str, dict[str, _Answer]](dict)  # by station and answer ID
        self._refused_ids: set[str] = set()
        stations = defaultdict[str, _Station](_Station)
        for received in reports:
            station, report = stations[received.station_id], received.report
            if report.release is None and not report.is_closed:
                station.cause = "it runs release 0.5.0 or an earlier one"
            elif not report.is_closed and now - received.received_at < _SILENCE_SECONDS:
                station.awaited_count += 1
        for station_id, history in histories.items():
            stations.setdefault(station_id, _Station(int(_may_be_open(history, now))))
        self.restored_at = restore.restored_at if restore else None
        for station_id in restore.contributor_ids if restore else ():
            stations.setdefault(station_id, _Station(cause="it has not reported since the restore"))
        self._stations = {k: v for k, v in stations.items() if request.selects_station(k)}
        self._awaited_ids = {k for k, v in self._stations.items() if v.awaited_count}

    @property
    def is_complete(self) -> bool:
        """Whether no further answer is expected."""
        return not self._awaited_ids

    def _has_answered(self, station_id: str) -> bool:
        count = sum(answer.is_complete for answer in self._answers[station_id].values())
        return count >= max(self._stations[station_id].awaited_count, 1)

    def add_page(self, station_id: str, page: AnswerPage, free_bytes: int) -> None:
        if not self.request.selects_station(station_id):
            raise InvalidInputError(f"the query does not select station_id={station_id!r}")
        if any(verdict.station_id != station_id for verdict in page.verdicts):
            raise InvalidInputError(f"each verdict must have station_id={station_id!r}")
        answer = self._answers[station_id].get(page.answer_id, _Answer())
        if page.index < answer.page_count:
            return
        if page.index > answer.page_count or answer.is_complete:
            raise ConflictError(f"index={page.index} does not continue answer_id={page.answer_id}")
        self._stations.setdefault(station_id, _Station())
        encoded = msgspec.json.encode(page)
        if (
            len(encoded) > min(MAX_ANSWER_BYTES - self.byte_count, free_bytes)
            or self._verdict_count + len(page.verdicts) > MAX_QUERY_VERDICT_COUNT
            or len(self.pages) >= _MAX_PAGE_COUNT
        ):
            self._refused_ids.add(station_id)
            self._awaited_ids.discard(station_id)
            raise InvalidInputError("the query has reached the limit of its size")
        listed = msgspec.structs.replace(page, extent=TrailExtent())  # No caller needs it.
        self.pages.append(msgspec.Raw(msgspec.json.encode(listed) if page.is_last else encoded))
        self.byte_count += len(encoded)
        self._verdict_count += len(page.verdicts)
        self._answers[station_id][page.answer_id] = _Answer(
            page.index + 1,
            answer.verdict_count + len(page.verdicts),
            page.is_last,
            page.extent,
        )
        if self._has_answered(station_id):
            self._awaited_ids.discard(station_id)
        else:
            self._awaited_ids.add(station_id)

    def _find_error(self, station_id: str) -> str | None:
        answers = self._answers[station_id].values()
        if self._has_answered(station_id):
            complete = [answer for answer in answers if answer.is_complete]
            history = self._histories.get(station_id, StationHistory(HOUR_LIMIT, 0))
            gap = _describe_gap(self.request, [answer.extent for answer in complete], history)
            if sum(a.verdict_count for a in complete) < self._reported_counts.get(station_id, 0):
                return (
                    gap or "it has evicted or lost some of these verdicts, or its PC was replaced"
                )
            return gap
        if station_id in self._refused_ids:
            return f"its answer exceeds the limit of the list's size; {_LIMIT_ADVICE}"
        if answers or self._stations[station_id].awaited_count:
            return f"it did not answer in full within {self.request.timeout_seconds:g} s"
        return f"it did not answer: {self._stations[station_id].cause}"

    def list_stations(self) -> list[StationAnswer]:
        return [
            StationAnswer(
                station_id=station_id,
                verdict_count=max(
                    (answer.verdict_count for answer in self._answers[station_id].values()),
                    default=0,
                ),
                reported_count=self._reported_counts.get(station_id, 0),
                error=self._find_error(station_id),
            )
            for station_id in sorted(self._stations)
        ]
