"""Gathers every node's statistics: for the cluster status, and to size replica sets."""

from __future__ import annotations

import asyncio
import contextlib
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
from refbank.server.cluster.catalog import FEATURE_LEVEL_0_6
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.cluster.features import FeatureLevel
from refbank.server.cluster.peers import rank_members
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
from refbank.server.scoring.service import ScoringService
from refbank.server.scoring.statistics import ScoringLoad
from refbank.server.station_reports import StationReports
from refbank.storage.metadata import Record

_REPORT_TIMEOUT_SECONDS, _QUORUM_TIMEOUT_SECONDS = 2.0, 4.0
_UNPUBLISHED_TIMEOUT_SECONDS = 8.0  # Prometheus waits 10 s for a scrape.
_LOAD_REPORT_TIMEOUT_SECONDS = 10.0  # The node with the highest demand may have a saturated link.
_MIN_DEMAND_CHANGE_CORES = 0.2
_MIN_RATE_CHANGE = 5.0  # parts per second
_MAX_REPORTS_PER_SECOND = 50.0  # bounds the gathering node's traffic in a large cluster
_DEMAND_BATCH_SIZE = 100  # records in one transaction
_DEMAND_DECAY_SECONDS = 600.0  # replicas outlast a break between shifts
_EMPTY_TAIL = Tail()
_UNPUBLISHED_KEYS = keys.EPOCH, keys.TAILS, keys.HELD_UPLOADS, keys.ORPHAN_MARKERS, keys.BACKUP


class NodeReport(msgspec.Struct, frozen=True, kw_only=True):
    loads: dict[str, ScoringLoad] = {}
    cpu_seconds: float = 0.0
    resident_bytes: int = 0
    problems: tuple[Problem, ...] = ()
    stations: dict[str, list[OpenStation]] = {}  # by part type
    merges: dict[str, MergeProgress] = {}  # likewise
    release: str | None = "0.5.0"  # That one omits it, and earlier ones count as down.
    exposed_credentials: dict[str, str] = {}  # as in NodeStatus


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


class _DemandFilter:
    """Records a measure at once when it rises by `factor` and `margin`, and late when it falls."""

    def __init__(self, key_prefix: str, factor: float, margin: float) -> None:
        self._key_prefix, self._factor, self._margin = key_prefix, factor, margin
        self._confirmed_at: dict[tuple[str, str], float] = defaultdict(time.monotonic)

    def encode_changes(
        self,
        recorded: Mapping[str, Mapping[str, float]],
        measured: Mapping[tuple[str, str], float],
        now: float,
    ) -> dict[str, bytes]:
        """Return catalog records. Both mappings are by part type and pool."""
        changes: dict[str, dict[str, float]] = {}
        for name, pool in {(n, pool) for n in recorded for pool in recorded[n]} | measured.keys():
            by_pool, value = recorded.get(name, {}), measured.get((name, pool), 0.0)
            previous = by_pool.get(pool, 0.0)
            if value > previous / 2 - self._margin:
                self._confirmed_at[name, pool] = now
            has_decayed = now - self._confirmed_at[name, pool] > _DEMAND_DECAY_SECONDS
            if value > self._factor * previous + self._margin or has_decayed:
                changes.setdefault(name, dict(by_pool))[pool] = round(value, 2)
        return {self._key_prefix + name: msgspec.json.encode(v) for name, v in changes.items()}


class Reporter:
    def __init__(
        self, coordinator: Coordinator, scoring: ScoringService, station_reports: StationReports
    ) -> None:
        self._station_reports = station_reports
        self.exposed_credentials: dict[str, str] = {}  # of this node; as in NodeStatus
        self.list_merges: Callable[[], dict[str, MergeProgress]] = dict  # of this node
        self._coordinator, self._scoring = coordinator, scoring
        self._catalog, self._peers = coordinator.catalog, coordinator.peers
        self._core_filter = _DemandFilter(keys.DEMANDS, 1.3, _MIN_DEMAND_CHANGE_CORES)
        self._rate_filter = _DemandFilter(keys.RATES, 1.1, _MIN_RATE_CHANGE)
        self._problem_sources: list[Callable[[], Iterable[Problem]]] = [
            lambda: SCORE_REFUSALS.list_problems(self._peers.member.node_id, time.monotonic()),
            lambda: list_space_problems(self._peers.get_state(self._peers.member)),
            lambda: list_clock_problems(self._peers.member.node_id, CLUSTER_CLOCK.list_offsets()),
        ]

    def add_problem_source(self, list_own_problems: Callable[[], Iterable[Problem]]) -> None:
        """Add this node's findings to every status. `list_own_problems` must not block."""
        self._problem_sources.append(list_own_problems)

    async def create_report(
        self, *, with_processes: bool, with_stations: bool = False
    ) -> NodeReport:
        loads = self._scoring.statistics.summarize_loads()
        if not with_processes:
            return NodeReport(loads=loads)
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

    async def _gather_reports(
        self, *, with_processes: bool, with_stations: bool = False
    ) -> dict[Member, NodeReport]:
        seconds = _REPORT_TIMEOUT_SECONDS if with_processes else _LOAD_REPORT_TIMEOUT_SECONDS

        async def request_report(member: Member) -> NodeReport:
            state = self._peers.get_state(member)
            if state is not None and (with_processes or state.loaded):
                with contextlib.suppress(RefbankError):
                    body = await self._peers.call_peer(
                        member,
                        "GET",
                        "/internal/report",
                        query={"processes": int(with_processes), "stations": int(with_stations)},
                        timeout_seconds=seconds,
                    )
                    return msgspec.json.decode(body, type=NodeReport)
                problem = create_missing_report_problem(member.node_id)
                return NodeReport(problems=(problem,), release=None)
            return NodeReport(release=None)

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
            self._gather_reports(with_processes=True, with_stations=with_stations),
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

    async def publish_demands(self) -> None:
        """On one voting node: record each part type's cores and rate, if they have changed."""
        voters = rank_members(self._peers.list_admitted(self._catalog.list_voters()), "demands")
        if voters[:1] != [self._peers.member]:
            return
        pools, now = self._scoring.placement.get_pools(), time.monotonic()
        cores: defaultdict[tuple[str, str], float] = defaultdict(float)
        rates: defaultdict[tuple[str, str], float] = defaultdict(float)
        reports = await self._gather_reports(with_processes=False)
        for member, report in reports.items():
            for name, load in report.loads.items():
                cores[name, pools[member]] += load.core_count
                rates[name, pools[member]] += load.parts_per_second
        puts = self._core_filter.encode_changes(self._catalog.demands, cores, now)
        puts |= self._rate_filter.encode_changes(self._catalog.rates, rates, now)
        if puts:
            items = list(puts.items())
            for start in range(0, len(items), _DEMAND_BATCH_SIZE):
                await self._coordinator.write_catalog(
                    {}, dict(items[start : start + _DEMAND_BATCH_SIZE])
                )
        await asyncio.sleep(sum(member.scoring for member in reports) / _MAX_REPORTS_PER_SECOND)
