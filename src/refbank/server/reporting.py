"""Gathers every node's statistics: for the cluster status, and for demand_writer.py."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Mapping

import msgspec
import psutil

from refbank.cluster_clock import CLUSTER_CLOCK, get_cluster_time
from refbank.errors import RefbankError, UnavailableError
from refbank.protocol.channels import ChannelState
from refbank.protocol.ledger import MergeProgress
from refbank.protocol.messages import (
    ClusterStatus,
    Member,
    NodeStatus,
    OpenStation,
    PartTypeStatus,
    Problem,
)
from refbank.release import RELEASE
from refbank.server.cluster import keys
from refbank.server.cluster.backups import list_backup_problems
from refbank.server.cluster.catalog import FEATURE_LEVEL_0_6, FEATURE_LEVEL_0_7
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.cluster.features import FeatureLevel
from refbank.server.ledger.held_uploads import decode_held_entries
from refbank.server.ledger.tail import Tail
from refbank.server.metrics import SCORE_REFUSALS
from refbank.server.problems import (
    create_missing_report_problem,
    create_old_release_problem,
    list_clock_problems,
    list_late_publications,
    list_problems,
    list_space_problems,
    list_unreachable_orphans,
)
from refbank.server.scoring.demands import (
    ReplicaLoad,
    SurgeDetector,
    estimate_demand,
    update_link_limit,
)
from refbank.server.scoring.offered_load import MAX_WINDOW_SECONDS, OfferedLoad
from refbank.server.scoring.service import ScoringService
from refbank.server.scoring.statistics import ScoringLoad
from refbank.server.station_reports import StationReports
from refbank.storage.metadata import Record

_REPORT_TIMEOUT_SECONDS, _QUORUM_TIMEOUT_SECONDS = 2.0, 4.0
_UNPUBLISHED_TIMEOUT_SECONDS = 8.0  # Prometheus waits 10 s for a scrape.
_ONSET_WINDOW_SECONDS, _SURGE_WINDOW_SECONDS = 1.0, 0.5
_EMPTY_TAIL = Tail()
_UNPUBLISHED_KEYS = keys.EPOCH, keys.TAILS, keys.HELD_UPLOADS, keys.ORPHAN_MARKERS, keys.BACKUP

logger = logging.getLogger(__name__)


class NodeReport(msgspec.Struct, frozen=True, kw_only=True):
    loads: dict[str, ScoringLoad] = {}
    offered_loads: dict[str, OfferedLoad] = {}  # not in release 0.6.0
    link_bytes_per_second: float | None = None  # likewise
    cpu_seconds: float = 0.0
    resident_bytes: int = 0
    problems: tuple[Problem, ...] = ()
    stations: dict[str, list[OpenStation]] = {}  # by part type
    merges: dict[str, MergeProgress] = {}  # likewise
    release: str | None = "0.5.0"  # That one omits it, and earlier ones count as down.
    exposed_credentials: dict[str, str] = {}  # as in NodeStatus

    def list_replica_loads(self, core_count: int) -> dict[str, ReplicaLoad]:
        served, offered = self.loads, self.offered_loads
        return {
            n: ReplicaLoad(served.get(n), offered.get(n), self.link_bytes_per_second, core_count)
            for n in served.keys() | offered.keys()
        }


def measure_processes() -> tuple[float, int]:
    """Return the CPU seconds and resident bytes of this process and all of its children."""
    cpu_seconds, resident_bytes = 0.0, 0
    for process in (psutil.Process(), *psutil.Process().children(recursive=True)):
        with contextlib.suppress(psutil.Error):
            cpu_seconds += sum(process.cpu_times()[:4])  # with children that have exited
            resident_bytes += process.memory_info().rss
    return cpu_seconds, resident_bytes


def _group_by_part_type(records: Mapping[str, Record]) -> dict[str, dict[str, Record]]:
    """Return the records of tails and held uploads."""
    groups: defaultdict[str, dict[str, Record]] = defaultdict(dict)
    for prefix in (keys.TAILS, keys.HELD_UPLOADS):
        for key, record in records.items():
            if key.startswith(prefix):
                groups[key.removeprefix(prefix).partition("/")[0]][key] = record
    return groups


class Reporter:
    def __init__(
        self, coordinator: Coordinator, scoring: ScoringService, station_reports: StationReports
    ) -> None:
        self._station_reports = station_reports
        self.exposed_credentials: dict[str, str] = {}  # of this node; as in NodeStatus
        self.list_merges: Callable[[], dict[str, MergeProgress]] = dict  # of this node
        self._coordinator, self._scoring = coordinator, scoring
        self._catalog, self._peers = coordinator.catalog, coordinator.peers
        self.surging_names: tuple[str, ...] = ()  # for this node's heartbeats
        self._surges = SurgeDetector()
        self._problem_sources: list[Callable[[], Iterable[Problem]]] = [
            lambda: SCORE_REFUSALS.list_problems(self._peers.member.node_id, time.monotonic()),
            lambda: list_space_problems(self._peers.get_state(self._peers.member)),
            lambda: list_clock_problems(self._peers.member.node_id, CLUSTER_CLOCK.list_offsets()),
        ]

    def add_problem_source(self, list_own_problems: Callable[[], Iterable[Problem]]) -> None:
        """Add this node's findings to every status. `list_own_problems` must not block."""
        self._problem_sources.append(list_own_problems)

    async def detect_surges(self) -> None:
        now = time.monotonic()
        offered_loads = self._scoring.offered_loads.summarize_loads(now, _SURGE_WINDOW_SECONDS)
        names = self._surges.list_surging_names(offered_loads, self._catalog.rates, now)
        if is_added := not set(names) <= set(self.surging_names):
            logger.info("the part types %s may need more replicas", list(names))
        self.surging_names = names
        if is_added:
            self._peers.own_state_changed.notify()

    def _summarize_offered_loads(self) -> dict[str, OfferedLoad]:
        """A short window is noisy, but the longer one would dilute the start of a surge."""
        now, summarize_loads = time.monotonic(), self._scoring.offered_loads.summarize_loads
        loads = summarize_loads(now, MAX_WINDOW_SECONDS)
        if names := self._surges.list_recent_names(now, MAX_WINDOW_SECONDS):
            latest = summarize_loads(now, _ONSET_WINDOW_SECONDS)
            loads |= {name: latest[name] for name in names if name in latest}
        return loads

    def _create_load_report(self) -> NodeReport:
        scoring = self._scoring
        report = NodeReport(
            loads=scoring.statistics.summarize_loads(),
            offered_loads=self._summarize_offered_loads(),
            link_bytes_per_second=scoring.get_link_bytes_per_second(),
        )
        states = filter(None, map(self._peers.get_state, self._catalog.list_voters()))
        if any(state.feature_level >= FEATURE_LEVEL_0_7 for state in states):
            return report
        # A voter of release 0.6.0 only adds up `loads`.
        replica_loads, loads = report.list_replica_loads(scoring.workers.thread_count), {}
        for name, load in report.loads.items():
            if name in self.surging_names:
                limit = update_link_limit(None, [replica_loads[name]], 1)
                cores, rate = estimate_demand([replica_loads[name]], limit, is_surging=True)
                loads[name] = msgspec.structs.replace(load, core_count=cores, parts_per_second=rate)
        return NodeReport(loads=report.loads | loads)

    async def create_report(
        self, *, with_processes: bool, with_stations: bool = False
    ) -> NodeReport:
        if not with_processes:
            return self._create_load_report()
        loads = self._scoring.statistics.summarize_loads()
        cpu_seconds, resident_bytes = await asyncio.to_thread(measure_processes)
        return NodeReport(
            loads=loads,
            cpu_seconds=cpu_seconds,
            resident_bytes=resident_bytes,
            problems=tuple(problem for source in self._problem_sources for problem in source()),
            stations=self._station_reports.list_open_stations() if with_stations else {},
            merges=self.list_merges(),
            release=RELEASE,
            exposed_credentials=self.exposed_credentials,
        )

    async def request_report(
        self,
        member: Member,
        timeout_seconds: float,
        *,
        with_processes: bool = False,
        with_stations: bool = False,
    ) -> NodeReport | None:
        """Return None if `member` does not answer."""
        with contextlib.suppress(RefbankError):
            body = await self._peers.call_peer(
                member,
                "GET",
                "/internal/report",
                query={"processes": int(with_processes), "stations": int(with_stations)},
                timeout_seconds=timeout_seconds,
            )
            return msgspec.json.decode(body, type=NodeReport)
        return None

    async def _gather_reports(self, *, with_stations: bool) -> dict[Member, NodeReport]:
        async def request_report(member: Member) -> NodeReport:
            if self._peers.get_state(member) is None:
                return NodeReport(release=None)
            report = await self.request_report(
                member, _REPORT_TIMEOUT_SECONDS, with_processes=True, with_stations=with_stations
            )
            return report or NodeReport(
                problems=(create_missing_report_problem(member.node_id),), release=None
            )

        members = self._catalog.list_members()
        return dict(zip(members, await asyncio.gather(*map(request_report, members)), strict=True))

    async def _read_unpublished(self) -> tuple[bool, dict[str, Record] | None]:
        """Return whether a quorum answers, and its records of tails and held uploads if it sends
        them in time. Those of 10,000 pending uploads take seconds."""
        has_quorum = False
        with contextlib.suppress(UnavailableError, TimeoutError):
            async with asyncio.timeout(_QUORUM_TIMEOUT_SECONDS):
                await self._coordinator.read_with_catalog()
            has_quorum = True
            async with asyncio.timeout(_UNPUBLISHED_TIMEOUT_SECONDS):
                return True, (await self._coordinator.read_with_catalog(_UNPUBLISHED_KEYS)).records
        return has_quorum, None

    async def create_status(self, *, with_stations: bool = True) -> ClusterStatus:
        reports, (has_quorum, records) = await asyncio.gather(
            self._gather_reports(with_stations=with_stations),
            self._read_unpublished(),
        )
        nodes = []
        for member, report in reports.items():
            state = self._peers.get_state(member)
            nodes.append(
                NodeStatus(
                    member=member,
                    live=state is not None,
                    admitted=state is not None and state.admitted,
                    loaded_shards={k: v.shards for k, v in state.loaded.items()} if state else {},
                    cpu_seconds=report.cpu_seconds,
                    resident_bytes=report.resident_bytes,
                    can_write=state is None or state.can_write,
                    release=report.release,
                    exposed_credentials={
                        credential_id: subject
                        for credential_id, subject in report.exposed_credentials.items()
                        if credential_id not in self._catalog.revoked_ids
                    },
                )
            )
        loaded_shards: defaultdict[str, list[int]] = defaultdict(list)
        loads_by_name: defaultdict[str, list[ScoringLoad]] = defaultdict(list)
        stations: defaultdict[str, list[OpenStation]] = defaultdict(list)
        for node, report in zip(nodes, reports.values(), strict=True):
            for name, shards in node.loaded_shards.items():
                loaded_shards[name] += shards
            for name, load in report.loads.items():
                loads_by_name[name].append(load)
            for name in report.stations.keys() & self._catalog.part_types.keys():
                if self._catalog.part_types[name].group == node.member.group:
                    stations[name] += report.stations[name]
        # Of two nodes that merge one part type, the status shows the one that is ahead.
        running = (item for report in reports.values() for item in report.merges.items())
        merges = dict(sorted(running, key=lambda item: item[1].fraction))
        part_types, unpublished = [], _group_by_part_type(records or {})
        for name, part_type in sorted(self._catalog.part_types.items()):
            head = self._catalog.heads.get(name)
            tail = None if records is None else _EMPTY_TAIL
            held = []
            if own_records := unpublished.get(name):
                tail, held = Tail.decode(own_records, name), decode_held_entries(own_records, name)
            loads = loads_by_name.get(name, [])
            counts = Counter(loaded_shards.get(name, ()))
            part_types.append(
                PartTypeStatus(
                    part_type=part_type,
                    version=head.version if head else 0,
                    stable_version=self._catalog.get_channel_pointer(name, "stable").version,
                    promotion_policy=self._catalog.channels.get(name, ChannelState()).policy,
                    row_count=head.row_count if head else 0,
                    coverage_radius=head.coverage_radius if head else None,
                    published_at=head.published_at if head else None,
                    pending_count=None if tail is None else len(tail.contributions),
                    oldest_pending_at=None if tail is None else tail.oldest_entry_at,
                    live_replica_count=min(counts[s] for s in range(part_type.shard_count)),
                    parts_per_second=sum(load.parts_per_second for load in loads),
                    latency_p99_seconds=max((x.latency_p99_seconds for x in loads), default=None),
                    held_count=None if records is None else len(held),
                    deferred_retraction_count=head.deferred_retraction_count if head else 0,
                    oldest_held_at=held[0].review.held_at if held else None,
                    stations=tuple(stations.get(name, ())),
                    merge=merges.get(name),
                )
            )
        status = ClusterStatus(
            has_quorum=has_quorum,
            nodes=tuple(nodes),
            part_types=tuple(part_types),
            # The stored level lags after a new cluster's start, and after the last node's upgrade.
            is_upgraded=FeatureLevel(self._coordinator).compute_common_level() >= FEATURE_LEVEL_0_6,
        )
        reported = [problem for report in reports.values() for problem in report.problems]
        reported += list_late_publications(status, get_cluster_time())
        reported += map(create_old_release_problem, self._peers.list_unsupported_ids())
        reported += list_backup_problems(records or {}, time.time())
        for member in reports:
            state = self._peers.get_state(member)
            reported += list_unreachable_orphans(member, state, records or {})
        return msgspec.structs.replace(status, problems=list_problems(status, reported))
