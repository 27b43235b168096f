"""The stations' periodic reports. They are soft state, and resent every minute.

One node of each part type's storage group, the collector, keeps them in memory, so that it sees
every session of a station ID. A new collector has all reports after one interval, and those of
cut-off stations from `ReplicaReports`.
"""

from __future__ import annotations

import asyncio
import contextlib
import functools
import math
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from refbank.errors import OverloadedError, RefbankError
from refbank.protocol.messages import Member, OpenStation, PartType, Problem
from refbank.protocol.stations import (
    MAX_SESSION_COUNT,
    REPORT_INTERVAL_SECONDS,
    ReceivedReport,
    StationReport,
    get_site,
    remove_counts,
)
from refbank.server.archive.archives import Archives
from refbank.server.cluster.catalog import FEATURE_LEVEL_0_6
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.cluster.peers import rank_members
from refbank.server.replica_reports import (
    REPLICA_EXPIRY_SECONDS,
    ReplicaReports,
    may_inspect_offline,
)
from refbank.server.station_problems import (
    LastRemoval,
    find_station_problems,
    find_threshold_problems,
    lacks_removal,
    lags_retraction,
)
from refbank.server.verdicts.counts import VerdictCounter

EXPIRY_SECONDS = 10 * REPORT_INTERVAL_SECONDS
REPLICA_REPORTS_PATH = "/internal/replica-reports"
COPY_INTERVAL_SECONDS = 10.0  # of `ReplicaReports`: to the disk, and from the group's other nodes
REPLICA_REPORTS_PARAMETER = "replica_reports_of"  # a part type ID
PEER_TIME_PARAMETER = "peer_time"  # the clock of the node that asks for those reports
MAX_STATION_COUNT = 50_000  # of one part type
_MAX_REPLACED_COUNT = 64  # sessions of one station
# A late report of a closed session causes two returns to a known session: A, B, A, B.
_MIN_RETURN_COUNT = 3


def _get_expiry_seconds(report: StationReport) -> float:
    return REPLICA_EXPIRY_SECONDS if may_inspect_offline(report) else EXPIRY_SECONDS


@dataclass
class _Station:
    sessions: dict[str, tuple[float, StationReport]] = field(default_factory=dict)  # oldest first
    return_times: list[float] = field(default_factory=list)  # when an earlier session reported
    replaced_at: dict[str, float] = field(default_factory=dict)  # by the earlier session's ID

    def has_concurrent_sessions(self, now: float) -> bool:
        times = self.return_times
        return len(times) == _MIN_RETURN_COUNT and now - times[0] < EXPIRY_SECONDS

    def add_report(self, report: StationReport, now: float) -> bool:
        """Return False for a late report of a closed session, which shows no second PC."""
        # A session that keeps reporting was not closed: its state directory was copied.
        if 0 <= now - self.replaced_at.get(report.session_id, math.inf) < REPORT_INTERVAL_SECONDS:
            return False
        if report.session_id not in self.sessions:
            self.replaced_at |= dict.fromkeys(report.previous_session_ids, now)
            self.replaced_at = dict(list(self.replaced_at.items())[-_MAX_REPLACED_COUNT:])
        is_earlier = report.session_id in list(self.sessions)[:-1]
        if (previous := self.sessions.get(report.session_id)) and is_earlier:
            if previous[1].is_closed:
                return False
            if report.is_closed:
                self.sessions[report.session_id] = (previous[0], report)
                return False
            self.return_times = [*self.return_times, now][-_MIN_RETURN_COUNT:]
        self.sessions.pop(report.session_id, None)
        self.sessions[report.session_id] = (now, report)
        self.sessions = dict(list(self.sessions.items())[-MAX_SESSION_COUNT:])
        return True

    def list_current_reports(self, station_id: str, now: float) -> list[ReceivedReport]:
        """Return the newest report, and those of the other sessions if they are concurrent."""
        is_concurrent, reports = self.has_concurrent_sessions(now), list(self.sessions.values())
        return [
            ReceivedReport(
                station_id=station_id,
                report=report,
                received_at=received_at,
                has_concurrent_session=is_concurrent,
            )
            for received_at, report in (reports if is_concurrent else reports[-1:])
            if now - received_at
            < (EXPIRY_SECONDS if is_concurrent else _get_expiry_seconds(report))
        ]


class ReportTable:
    """The reports of one part type. It does no I/O."""

    def __init__(self, on_report: Callable[[ReceivedReport], None] = lambda _: None) -> None:
        self._on_report = on_report
        self._stations: dict[str, _Station] = {}  # by ascending time of the newest report

    def _delete_expired_stations(self, now: float) -> None:
        while self._stations:
            station_id, station = next(iter(self._stations.items()))
            if station.list_current_reports(station_id, now):
                return
            del self._stations[station_id]

    def add_report(self, station_id: str, report: StationReport, now: float) -> ReceivedReport:
        self._delete_expired_stations(now)
        if station_id not in self._stations and len(self._stations) >= MAX_STATION_COUNT:
            raise OverloadedError(f"{MAX_STATION_COUNT} stations already report; that is the limit")
        station = self._stations[station_id] = self._stations.pop(station_id, _Station())
        is_newest = station.add_report(report, now)
        received = ReceivedReport(
            station_id=station_id,
            report=report,
            received_at=now,
            has_concurrent_session=station.has_concurrent_sessions(now),
        )
        if is_newest:
            self._on_report(received)
        return received

    def restore_report(self, received: ReceivedReport, now: float) -> None:
        """Add a report that an earlier collector has received, unless this one has a newer one."""
        sessions = self._stations.setdefault(received.station_id, _Station()).sessions
        if not any(received.received_at <= other_at <= now for other_at, _ in sessions.values()):
            sessions.pop(received.report.session_id, None)
            sessions[received.report.session_id] = (received.received_at, received.report)

    def list_reports(self, now: float) -> list[ReceivedReport]:
        return [
            report
            for station_id, station in sorted(self._stations.items())
            for report in station.list_current_reports(station_id, now)
        ]


class StationReports:
    """Routes each report to its part type's collector."""

    def __init__(
        self,
        coordinator: Coordinator,
        archives: Archives,
        counter: VerdictCounter,
        data_directory: Path,
    ) -> None:
        self._counter = counter
        self.observe_report: Callable[[str, str, StationReport], None] = lambda *_: None
        self._archives, self.replica_reports = archives, ReplicaReports(data_directory)
        self._catalog, self._peers = coordinator.catalog, coordinator.peers
        self._tables: dict[str, ReportTable] = {}
        self._catalog.add_removal_listener(lambda name: self._tables.pop(name, None))

    def get_table(self, part_type: str) -> ReportTable:
        if part_type not in self._tables:
            part_type_id = self._catalog.part_types[part_type].part_type_id
            keep_report = functools.partial(self.replica_reports.add_report, part_type_id)
            table = self._tables[part_type] = ReportTable(keep_report)
            for received in self.replica_reports.list_reports(part_type_id):
                table.restore_report(received, time.time())
        return self._tables[part_type]

    def _list_stored_part_types(self) -> list[PartType]:
        return [p for p in self._catalog.part_types.values() if p.group == self._peers.member.group]

    def _add_copies(self, part_type_id: str, reports: Iterable[ReceivedReport]) -> None:
        name = self._catalog.names_by_id.get(part_type_id)
        for received in reports if name and self._archives.is_stored(name) else ():
            self.replica_reports.add_report(part_type_id, received, is_copy=True)
            self.get_table(self._catalog.names_by_id[part_type_id]).restore_report(
                received, time.time()
            )

    async def _copy_from_member(self, member: Member) -> None:
        async def request_copies(path: str, query: Mapping[str, str]) -> bytes:
            return await self._peers.call_peer(
                member,
                "GET",
                path,
                query={**query, PEER_TIME_PARAMETER: time.time()},
                timeout_seconds=COPY_INTERVAL_SECONDS,
            )

        if self._catalog.feature_level >= FEATURE_LEVEL_0_6:
            with contextlib.suppress(RefbankError):
                body = await request_copies(REPLICA_REPORTS_PATH, {})
                for item in msgspec.json.decode(body, type=dict[str, list[ReceivedReport]]).items():
                    self._add_copies(*item)
                    await asyncio.sleep(0)
            return
        for part_type in self._list_stored_part_types():
            path, key = (
                f"/internal/part-types/{part_type.name}/station-reports",
                part_type.part_type_id,
            )
            with contextlib.suppress(RefbankError):
                body = await request_copies(path, {REPLICA_REPORTS_PARAMETER: key})
                self._add_copies(key, msgspec.json.decode(body, type=list[ReceivedReport]))

    async def copy_replica_reports(self, former_group: str | None = None) -> None:
        """Merge those of the storage group's other nodes, since any may become the collector."""
        own = self._peers.member
        group = self._peers.list_admitted(self._catalog.list_group(former_group or own.group))
        await asyncio.gather(*(self._copy_from_member(m) for m in group if m != own))

    def get_collector(self, part_type: str) -> Member:
        """It stores counts and near copies, so a node that cannot write or is cut off is last."""
        group = self._catalog.list_group(self._catalog.part_types[part_type].group)
        states = {m: state for m in group if (state := self._peers.get_state(m))}
        ranked = rank_members(states, f"reports/{part_type}")
        return min(
            ranked,
            key=lambda m: (not states[m].can_write, states[m].is_cut_off),
            default=self._peers.member,
        )

    def is_collector(self, part_type: str) -> bool:
        return self.get_collector(part_type) == self._peers.member

    def collect_report(
        self, part_type: str, station_id: str, report: StationReport
    ) -> ReceivedReport:
        """Keep the report on this node, and pass its tallies to the counter."""
        sites = {m.site for m in self._catalog.list_members() if m.is_scoring_only}
        state = msgspec.structs.replace(remove_counts(report), has_site_node=report.site in sites)
        if report.removal_revision is None:  # Release 0.6.0 guards once it is connected.
            epoch, revision = self._get_last_removal(part_type)
            state = msgspec.structs.replace(state, epoch=epoch, removal_revision=revision)
        received = self.get_table(part_type).add_report(station_id, state, time.time())
        self.observe_report(part_type, station_id, state)
        sequence = self._counter.add_batch(
            self._get_session(part_type, station_id, report),
            get_site(station_id, report),
            report.tallies,
            report.verdict_sessions,
        )
        return msgspec.structs.replace(received, confirmed_sequence=sequence)

    def _get_session(
        self, part_type: str, station_id: str, report: StationReport
    ) -> tuple[str, str, str]:
        return self._catalog.part_types[part_type].part_type_id, station_id, report.session_id

    async def confirm_reports(self, items: Iterable[tuple[str, str, StationReport]]) -> None:
        """Store the sessions' first and last ones. Each item has `collect_report`'s arguments."""
        sessions: dict[tuple[str, str, str], bool] = {}
        for item in items:
            if item[0] in self._catalog.part_types:
                key = self._get_session(*item)
                sessions[key] = sessions.get(key, False) or item[2].is_closed
        await self._counter.confirm_sessions(sessions)

    async def store_report(
        self, part_type: str, station_id: str, report: StationReport
    ) -> ReceivedReport:
        """Collect and confirm the report."""
        received = self.collect_report(part_type, station_id, report)
        await self.confirm_reports([(part_type, station_id, report)])
        return received

    async def add_report(
        self, part_type: str, station_id: str, report: StationReport
    ) -> ReceivedReport:
        if (collector := self.get_collector(part_type)) == self._peers.member:
            return await self.store_report(part_type, station_id, report)
        path = f"/internal/part-types/{part_type}/station-reports/{station_id}"
        body = await self._peers.call_peer(collector, "PUT", path, message=report)
        return msgspec.json.decode(body, type=ReceivedReport)

    async def list_reports(self, part_type: str) -> list[ReceivedReport]:
        if (collector := self.get_collector(part_type)) == self._peers.member:
            return self.get_table(part_type).list_reports(time.time())
        path = f"/internal/part-types/{part_type}/station-reports"
        body = await self._peers.call_peer(collector, "GET", path)
        return msgspec.json.decode(body, type=list[ReceivedReport])

    def _list_collected_names(self) -> list[str]:
        """A former collector's reports are outdated, so only the current one lists them."""
        names = self._tables.keys() & self._catalog.part_types.keys()
        stored_ids = self._catalog.names_by_id.keys() & self.replica_reports.list_part_type_ids()
        names.update(
            filter(self._archives.is_stored, map(self._catalog.names_by_id.__getitem__, stored_ids))
        )
        return [name for name in names if self.is_collector(name)]

    def _list_collected(self, now: float) -> Iterator[tuple[str, ReceivedReport, int]]:
        """Yield each report with its part type and that one's newest retracting version."""
        archives = {archive.name: archive for archive in self._archives.list_opened()}
        for name in self._list_collected_names():
            head = self._catalog.heads.get(name)
            version = max(
                archives[name].store.history.retracted_version if name in archives else 0,
                (head and head.retracted_version) or 0,
            )
            for received in self.get_table(name).list_reports(now):
                yield name, received, version

    def _get_last_removal(self, name: str) -> LastRemoval:
        return self._catalog.epoch, self._catalog.get_removal_revision(name)

    def _get_stable_version(self, name: str) -> int | None:
        stable = self._catalog.get_separate_stable(name)
        return None if stable is None else stable.version

    def list_problems(self) -> Iterator[Problem]:
        now = time.time()
        for name, received, retracted_version in self._list_collected(now):
            stable_version = self._get_stable_version(name)
            yield from find_station_problems(
                name, received, retracted_version, now, stable_version, self._get_last_removal(name)
            )
        for name in self._list_collected_names():
            yield from find_threshold_problems(name, self.get_table(name).list_reports(now), now)
        yield from self._counter.list_problems(self.is_collector)

    def list_open_stations(self) -> dict[str, list[OpenStation]]:
        """Return the stations of the part types that this node collects."""
        stations: dict[str, list[OpenStation]] = {}
        for name, received, retracted_version in self._list_collected(time.time()):
            if not (report := received.report).is_closed:
                station = OpenStation(
                    station_id=received.station_id,
                    scoring=report.scoring,
                    scoring_reason=report.scoring_reason,
                    loaded_version=report.loaded_version,
                    reported_at=received.received_at,
                    lags_retraction=lacks_removal(report, self._get_last_removal(name))
                    or lags_retraction(report, retracted_version, self._get_stable_version(name)),
                    threshold=report.threshold,
                    recent_part_count=report.recent_part_count,
                    reject_rate=report.reject_rate,
                    uninspected_share=report.uninspected_share,
                    site=get_site(received.station_id, report),
                    release=report.release,
                )
                stations.setdefault(name, []).append(station)
        return stations
