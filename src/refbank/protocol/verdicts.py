"""The messages of the fleet's verdicts: their counts, and queries that the stations answer."""

from __future__ import annotations

import fnmatch
from collections.abc import Iterable
from typing import Annotated, Literal, cast, get_args

import msgspec
from msgspec import Meta

from refbank.protocol.limits import MAX_SEQUENCE
from refbank.protocol.origins import MAX_PART_ID_LENGTH

HOUR_SECONDS = 3600
RETENTION_HOURS = 90 * 24
# The inclusive upper edges of the histogram's bins, of score / threshold. The last bin has none.
SCORE_RATIO_EDGES = (0.5, 0.6, 0.7, 0.8, 0.9, 1.0, 1.1, 1.25, 1.5, 2.0)
MAX_TALLY_COUNT = 200  # in one report
MAX_REPORTED_SESSION_COUNT = 4
MAX_COUNT_ROW_COUNT = 100_000  # in one answer
MAX_QUERY_VERDICT_COUNT = 1_000_000
MAX_QUERY_SECONDS = 600.0
# A station learns of a query from the reply to its next report, within 66 s.
DEFAULT_QUERY_SECONDS = 110.0
MAX_PAGE_VERDICT_COUNT = 2000
MAX_PAGE_BYTES = 2**24  # JSON may need 6 bytes for each character of a reason.
MAX_VERDICT_REASON_LENGTH = 1000

Outcome = Literal["pass", "fail", "not_inspected"]
OUTCOMES: tuple[Outcome, ...] = get_args(Outcome)
COUNTER_COUNT = len(OUTCOMES) + len(SCORE_RATIO_EDGES) + 1
GroupKey = Literal["hour", "version", "site", "station_id"]
GROUP_KEYS: tuple[GroupKey, ...] = get_args(GroupKey)

Version = Annotated[int, Meta(ge=1, le=MAX_SEQUENCE)]
Time = Annotated[float, Meta(ge=0, le=2**36)]  # Unix seconds
_Index = Annotated[int, Meta(ge=0, le=MAX_SEQUENCE)]
_Counter = Annotated[int, Meta(ge=0, lt=2**32)]
_Token = Annotated[str, Meta(pattern="^[0-9a-f]{1,32}$")]


class Tally(msgspec.Struct, frozen=True, array_like=True):
    """A station's running totals for one hour and version. Of two copies, the maxima count."""

    hour: _Index  # since the epoch, by the cluster's clock if the station knows that
    series_id: _Counter  # random, and new whenever the station starts to count from 0
    version: _Index  # 0 for the verdicts without one
    # For each of OUTCOMES, and then for each bin of the histogram.
    counters: Annotated[
        tuple[_Counter, ...], Meta(min_length=COUNTER_COUNT, max_length=COUNTER_COUNT)
    ]


def unite_tallies(tallies: Iterable[Tally]) -> list[Tally]:
    """Return the newest of each series and version."""
    united: dict[tuple[int, int, int], Tally] = {}
    for tally in tallies:
        key = (tally.hour, tally.series_id, tally.version)
        if key not in united or tally.counters > united[key].counters:
            united[key] = tally
    return list(united.values())


class TallyBatch(msgspec.Struct, frozen=True):
    """The oldest tallies that the cluster has not confirmed."""

    last_sequence: _Index
    tallies: Annotated[tuple[Tally, ...], Meta(max_length=MAX_TALLY_COUNT)]
    # Of the verdicts that its disk refuses. They have no sequence, so each report repeats them.
    unstored_tallies: Annotated[tuple[Tally, ...], Meta(max_length=MAX_TALLY_COUNT)] = ()


class VerdictRange(msgspec.Struct, frozen=True, array_like=True):
    """Describes some of one session's verdicts. Times are by the station's clock."""

    first_number: _Index
    last_number: _Index
    count: _Index
    first_at: float
    last_at: float
    min_version: _Index  # Both are 0 if no verdict has a version.
    max_version: _Index
    is_ordered: bool  # Their times and versions rise with their numbers.


class VerdictSession(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """One opening of a station, which numbers its verdicts from 1."""

    session_id: _Token
    opened_at: float  # by the station's clock
    verdicts: VerdictRange | None = None  # all that it has issued so far
    is_closed: bool = False
    had_power_loss: bool = False  # Its PC may have restarted while it was open.
    has_successor: bool = False  # A later session has opened its state directory.
    # The least and the most by which its verdicts' times are ahead of the cluster's, if known.
    clock_offsets: tuple[float, float] | None = None
    reported_at: float = 0.0  # set by the collector, in the cluster's time


class CountQuery(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """It selects the hours that overlap the range from `since` to `until`."""

    group_by: str = "hour"  # of GROUP_KEYS, separated by commas
    since: Time | None = None
    until: Time | None = None  # exclusive
    version: Version | None = None
    site: str | None = None
    station_id: str | None = None

    def __post_init__(self) -> None:
        if not self.get_group_keys() <= set(GROUP_KEYS):
            raise ValueError(f"group_by={self.group_by!r:.80}; expected any of {GROUP_KEYS}")

    def get_group_keys(self) -> set[GroupKey]:
        return cast(set[GroupKey], set(filter(None, self.group_by.split(","))))


class CountRow(msgspec.Struct, frozen=True, kw_only=True):
    """A key by which the query does not group is None."""

    hour: int | None  # its start, in Unix seconds
    version: int | None  # also None for the verdicts without one
    site: str | None
    station_id: str | None
    pass_count: int
    fail_count: int
    not_inspected_count: int
    score_counts: tuple[int, ...]  # a histogram of score / threshold; see SCORE_RATIO_EDGES

    @property
    def reject_rate(self) -> float | None:
        judged_count = self.pass_count + self.fail_count
        return self.fail_count / judged_count if judged_count else None


class VerdictCounts(msgspec.Struct, frozen=True, kw_only=True):
    rows: list[CountRow]
    score_ratio_edges: tuple[float, ...] = SCORE_RATIO_EDGES
    # Set if the query needs details of earlier hours, which the disk budget has removed.
    details_since: int | None = None
    # Why a station's counts may be short or in other hours, by station ID.
    station_errors: dict[str, str] = {}
    is_partial: bool = False  # No majority of the storage group has answered.
    # Set if the query reaches before the cluster's restore, since a backup has no counts.
    restored_at: float | None = None


class VerdictFilter(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    part_id: Annotated[str, Meta(min_length=1, max_length=MAX_PART_ID_LENGTH)] | None = None
    version: Version | None = None
    outcome: Outcome | None = None
    since: Time | None = None  # by the station's clock
    until: Time | None = None  # exclusive

    def __post_init__(self) -> None:
        if self.part_id is not None and not self.part_id.isprintable():
            raise ValueError(f"part_id={self.part_id!r} has a line break or a control character")
        if self.since is not None and self.until is not None and self.since >= self.until:
            raise ValueError(f"since={self.since} is not before until={self.until}")


class QueryRequest(VerdictFilter, frozen=True, kw_only=True):
    station_pattern: Annotated[str, Meta(min_length=1, max_length=200)] = "*"  # * and ? match any
    timeout_seconds: Annotated[float, Meta(gt=0, le=MAX_QUERY_SECONDS)] = DEFAULT_QUERY_SECONDS

    def selects_station(self, station_id: str) -> bool:
        return fnmatch.fnmatchcase(station_id, self.station_pattern)


class StationQuery(msgspec.Struct, frozen=True):
    """A running query, which a station finds in the reply to its report."""

    query_id: str
    filter: VerdictFilter


class FleetVerdict(msgspec.Struct, frozen=True, kw_only=True):
    station_id: str
    part_id: Annotated[str, Meta(max_length=MAX_PART_ID_LENGTH)] | None
    inspected_at: float  # Unix seconds, by the station's clock
    outcome: Outcome
    version: int | None
    score: float | None
    threshold: float | None
    reason: Annotated[str, Meta(max_length=MAX_VERDICT_REASON_LENGTH)] | None


class TrailExtent(msgspec.Struct, frozen=True, kw_only=True):
    """How far back a station's stored verdicts reach."""

    oldest_at: float | None = None  # None if it has none
    oldest_version: int | None = None  # Earlier verdicts had no higher one.
    has_evicted: bool = False
    dropped_count: _Index = 0  # of the verdicts that its failing disk has lost since it was opened
    # From release 0.7.0: its newest sessions, and by session ID the verdicts that it has stored.
    sessions: Annotated[tuple[VerdictSession, ...], Meta(max_length=1000)] = ()
    stored_ranges: dict[str, VerdictRange] = {}


class AnswerPage(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """A part of one station's answer. Only the next `index` of an answer has an effect."""

    answer_id: _Token  # random for each attempt
    index: _Index
    is_last: bool
    verdicts: Annotated[tuple[FleetVerdict, ...], Meta(max_length=MAX_PAGE_VERDICT_COUNT)]
    extent: TrailExtent = TrailExtent()  # of the last page


class StationAnswer(msgspec.Struct, frozen=True, kw_only=True):
    station_id: str
    verdict_count: int  # that it has listed
    # Of the selected verdicts, it has reported at least this many in its counts.
    reported_count: int
    error: str | None  # why its verdicts may be missing from the list


class QueryProgress(msgspec.Struct, frozen=True, kw_only=True):
    query_id: str
    pages: list[AnswerPage] = []
    stations: list[StationAnswer] | None = None  # with the last pages, once the query has ended
    restored_at: float | None = None  # as in VerdictListing
    is_partial: bool = False  # as in VerdictListing


class CreationQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    request_id: _Token  # random; a repeated one starts no second query


class ProgressQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    offset: _Index = 0  # the number of pages that the caller has


class VerdictListing(msgspec.Struct, frozen=True, kw_only=True):
    verdicts: list[FleetVerdict]  # oldest first
    stations: list[StationAnswer]
    missing_station_ids: list[str]  # of those that have an error
    # The time of a restore that the query reaches beyond. Of the stations that have not reported
    # since, `stations` has only those that had contributed, or that the backup lists.
    restored_at: float | None = None
    # No majority of the storage group has answered, so `stations` may lack some.
    is_partial: bool = False
