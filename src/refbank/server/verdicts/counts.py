"""Keeps the stations' tallies on every node of their part type's storage group.

The collector sends what it has received to the group, and confirms it to the stations once a
majority has stored it. Nodes compare checksums and fetch the hours that they have missed: all of
them periodically, and those of a query before its answer. A session's first and last
reports are stored before their replies, since no later one may repeat them.
"""

from __future__ import annotations

import asyncio
import contextlib
import itertools
import logging
import sqlite3
import time
import zlib
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Concatenate, ParamSpec, TypeVar

import msgspec

from refbank.cluster_clock import get_cluster_time
from refbank.errors import RefbankError, UnavailableError
from refbank.protocol.messages import Member, Problem
from refbank.protocol.verdict_gaps import unite_sessions
from refbank.protocol.verdicts import (
    HOUR_SECONDS,
    CountQuery,
    TallyBatch,
    VerdictCounts,
    VerdictSession,
    unite_tallies,
)
from refbank.quorum import is_majority
from refbank.server.cluster.broadcast import call_until_enough
from refbank.server.cluster.catalog import FEATURE_LEVEL_0_6, FEATURE_LEVEL_0_7
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.cluster.features import FeatureLevel
from refbank.server.concurrency import run_periodically, start_background_task
from refbank.server.verdicts.aggregation import aggregate_counts, select_hours
from refbank.server.verdicts.answers import describe_short_counts
from refbank.server.verdicts.jumps import WINDOW_HOUR_COUNT, find_jump_problems
from refbank.server.verdicts.store import FILE_NAME, CountStore, StationHistory, StoredHour
from refbank.server.verdicts.table import CountTable, StationTallies
from refbank.timers import scale_timer

P = ParamSpec("P")
T = TypeVar("T")

TALLIES_PATH = "/internal/verdict-counts/tallies"
CHECKSUMS_PATH = "/internal/verdict-counts/checksums"
HOURS_PATH = "/internal/verdict-counts/hours"
STATION_CHECKSUMS_PATH = "/internal/verdict-counts/station-checksums"
STATIONS_PATH = "/internal/verdict-counts/stations"
MAX_TALLIES_BYTES = 2**26
FLUSH_INTERVAL_SECONDS = 20.0
_REPAIR_INTERVAL_SECONDS = 300.0
_MAX_PENDING_COUNT = 50_000  # of sessions and tallies; the stations repeat further ones
_PEER_TIMEOUT_SECONDS = 20.0
_QUERY_WAIT_SECONDS = 5.0  # for each request to a slow peer
_CONFIRMATION_TIMEOUT_SECONDS = 0.8  # A station waits 1 s for a plant's node.
_SESSION_EXPIRY_SECONDS = 600.0
_JUMP_EXPIRY_SECONDS = 2.0 * HOUR_SECONDS  # without further verdicts
_CORRUPTION_CODES = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB)

logger = logging.getLogger(__name__)

_Session = tuple[str, str, str]  # the part type ID, the station ID and the session ID


class HourRequest(msgspec.Struct, frozen=True):
    part_type_id: str
    start_hour: int
    stop_hour: int
    known_checksums: dict[int, int]


class StationRequest(msgspec.Struct, frozen=True):
    part_type_id: str
    known_checksums: dict[str, int]


@dataclass(frozen=True)
class _Pending:
    item: StationTallies
    last_sequence: int

    @property
    def size(self) -> int:
        return 1 + len(self.item.tallies) + len(self.item.sessions)


def _get_current_hour() -> int:
    return int(get_cluster_time() // HOUR_SECONDS)


def find_jumps(store: CountStore, part_type_id: str, name: str) -> list[Problem]:
    current_hour = _get_current_hour()
    hours = range(current_hour + 2)
    blobs = store.read_blobs(part_type_id, hours, "details")
    window = itertools.islice(blobs, WINDOW_HOUR_COUNT)
    tables = {hour: CountTable.decode(blob) for hour, blob in window if blob is not None}
    is_recent = max(tables, default=0) >= current_hour - 2
    return find_jump_problems(name, tables) if is_recent else []


class VerdictCounter:
    def __init__(
        self, coordinator: Coordinator, feature_level: FeatureLevel, data_directory: Path
    ) -> None:
        self._catalog, self._peers = coordinator.catalog, coordinator.peers
        self._feature_level, self._path = feature_level, data_directory / FILE_NAME
        self._executor = ThreadPoolExecutor(1, "refbank-verdict-counts")
        self._store: CountStore | None = None  # used only on that thread
        self._pending: dict[_Session, _Pending] = {}
        self._pending_size = 0
        self._confirmed: dict[_Session, tuple[int, float]] = {}  # the sequence, and when
        self._flush_lock = asyncio.Lock()
        self._urgent_sessions: set[_Session] = set()
        self._urgent_lock = asyncio.Lock()
        self._unchecked_ids: set[str] = set()  # of the part types that may have a new jump
        self._jumps: dict[str, tuple[list[Problem], float]] = {}  # by part type ID, with the time

    @property
    def is_enabled(self) -> bool:
        """A node of release 0.5.0 refuses a large report, and stores no counts."""
        level = self._catalog.feature_level
        return level >= FEATURE_LEVEL_0_6 or (
            self._feature_level.compute_common_level() >= FEATURE_LEVEL_0_6
        )

    def _call_store(self, function: Callable[[CountStore], T]) -> T:
        try:
            self._store = self._store or CountStore(self._path)
            return function(self._store)
        except (sqlite3.Error, zlib.error) as error:
            if self._store is not None:
                self._store.close()
                self._store = None
            code = getattr(error, "sqlite_errorcode", 0) & 0xFF
            if isinstance(error, zlib.error) or code in _CORRUPTION_CODES:
                logger.error("%s is corrupt, and is copied again from the other nodes", self._path)
                self._path.replace(self._path.with_suffix(".corrupt"))
                for suffix in ("-wal", "-shm"):
                    Path(f"{self._path}{suffix}").unlink(missing_ok=True)
            raise UnavailableError(f"cannot use {FILE_NAME}: {error}") from error

    async def run_store_call(
        self,
        function: Callable[Concatenate[CountStore, P], T],
        *arguments: P.args,
        **options: P.kwargs,
    ) -> T:
        return await asyncio.get_running_loop().run_in_executor(
            self._executor, self._call_store, lambda store: function(store, *arguments, **options)
        )

    async def run_loops(self) -> None:
        await asyncio.gather(
            run_periodically(self.flush_tallies, scale_timer(FLUSH_INTERVAL_SECONDS)),
            run_periodically(self.repair_counts, scale_timer(_REPAIR_INTERVAL_SECONDS)),
        )

    # Ingestion

    def add_batch(
        self,
        session: _Session,
        site: str,
        batch: TallyBatch | None,
        verdict_sessions: Sequence[VerdictSession] = (),
    ) -> int | None:
        """Return the session's confirmed sequence, or None while the cluster takes no counts.

        A session without tallies is stored too, so that a query names its station.
        """
        if not self.is_enabled:
            return None
        batch, previous = batch or TallyBatch(0, ()), self._pending.get(session)
        confirmed_sequence = self._confirmed.get(session, (-1, 0.0))[0]
        is_new = batch.last_sequence > confirmed_sequence
        if is_new or verdict_sessions:
            old = previous.item if previous else StationTallies(*session[:2], site, ())
            tallies = [*old.tallies, *(batch.tallies if is_new else ()), *batch.unstored_tallies]
            now = get_cluster_time()
            sessions = [msgspec.structs.replace(s, reported_at=now) for s in verdict_sessions]
            new = _Pending(
                StationTallies(
                    *session[:2],
                    site,
                    tuple(unite_tallies(tallies)),
                    unite_sessions([*old.sessions, *sessions]),
                ),
                max(
                    batch.last_sequence, previous.last_sequence if previous else confirmed_sequence
                ),
            )
            size = self._pending_size + new.size - (previous.size if previous else 0)
            if size <= _MAX_PENDING_COUNT:
                self._pending[session], self._pending_size = new, size
        return max(confirmed_sequence, 0)

    async def confirm_sessions(self, sessions: Mapping[_Session, bool]) -> None:
        """Wait briefly until a majority has those that are new, or closed according to the value.

        Concurrent calls share one write. After a failure, the periodic flush repeats it.
        """

        async def flush_urgent_sessions() -> None:
            async with self._urgent_lock:
                urgent, self._urgent_sessions = self._urgent_sessions, set()
                with contextlib.suppress(UnavailableError):
                    await self._flush_sessions(urgent & self._pending.keys())

        if urgent := {
            k for k, is_closed in sessions.items() if is_closed or k not in self._confirmed
        }:
            self._urgent_sessions |= urgent
            task = start_background_task(flush_urgent_sessions(), "storing verdict counts")
            await asyncio.wait([task], timeout=_CONFIRMATION_TIMEOUT_SECONDS)

    async def store_tallies(self, items: Sequence[StationTallies]) -> None:
        await self.run_store_call(CountStore.add_tallies, items, _get_current_hour())

    def _get_group(self, part_type_id: str) -> str | None:
        """After a move it is not this node's, whose nodes may then be removed at once."""
        name = self._catalog.names_by_id.get(part_type_id)
        return self._catalog.part_types[name].group if name else self._peers.member.group

    async def _flush_sessions(self, sessions: Iterable[_Session]) -> None:
        """After a failure the tallies stay pending, since their station may have closed."""
        batches = defaultdict[str | None, dict[_Session, _Pending]](dict)
        for session in sessions:
            batches[self._get_group(session[0])][session] = self._pending[session]
        flushes = itertools.starmap(self._flush_batch, batches.items())
        for result in await asyncio.gather(*flushes, return_exceptions=True):
            if isinstance(result, BaseException):
                raise result

    async def _flush_batch(self, group_name: str | None, batch: dict[_Session, _Pending]) -> None:
        group = self._catalog.list_group(group_name)
        items = [pending.item for pending in batch.values()]

        async def store_on_member(member: Member) -> None:
            if member == self._peers.member:
                await self.store_tallies(items)
                self._unchecked_ids.update(
                    item.part_type_id
                    for item in items
                    if item.part_type_id in self._jumps or any(t.counters[1] for t in item.tallies)
                )
            else:
                await self._peers.call_peer(
                    member,
                    "POST",
                    TALLIES_PATH,
                    message=items,
                    timeout_seconds=_PEER_TIMEOUT_SECONDS,
                )

        await call_until_enough(
            self._peers,
            "storing verdict counts",
            group,
            store_on_member,
            lambda succeeded: is_majority(len(succeeded), len(group)),
            {self._peers.member}.intersection(group),
        )
        for session, pending in batch.items():
            if self._get_group(session[0]) != group_name:  # Its move has switched meanwhile.
                continue
            self._confirmed[session] = (pending.last_sequence, time.monotonic())
            if self._pending.get(session) is pending:
                self._pending_size -= self._pending.pop(session).size

    async def flush_tallies(self) -> None:
        min_time = time.monotonic() - _SESSION_EXPIRY_SECONDS
        self._confirmed = {k: v for k, v in self._confirmed.items() if v[1] > min_time}
        try:
            async with self._flush_lock:
                await self._flush_sessions(self._pending)
        finally:
            while self._unchecked_ids:
                if name := self._catalog.names_by_id.get(part_type_id := self._unchecked_ids.pop()):
                    if problems := await self.run_store_call(find_jumps, part_type_id, name):
                        self._jumps[part_type_id] = (problems, time.monotonic())
                    else:
                        self._jumps.pop(part_type_id, None)

    def list_problems(self, is_collector: Callable[[str], bool]) -> Iterator[Problem]:
        for part_type_id, (problems, found_at) in self._jumps.items():
            name = self._catalog.names_by_id.get(part_type_id)
            if name and time.monotonic() - found_at < _JUMP_EXPIRY_SECONDS and is_collector(name):
                yield from problems

    # Repair

    def _list_live_peers(self, group_name: str | None = None) -> list[Member]:
        group_name = group_name or self._peers.member.group
        group = self._catalog.list_group(group_name) if self.is_enabled else []
        return [m for m in group if m != self._peers.member and self._peers.get_state(m)]

    def _has_station_endpoints(self, member: Member) -> bool:
        state = self._peers.get_state(member)
        return state is None or state.feature_level >= FEATURE_LEVEL_0_7

    async def _fetch_stations(
        self, member: Member, part_type_id: str, timeout_seconds: float
    ) -> None:
        if self._has_station_endpoints(member):
            known = await self.run_store_call(CountStore.read_station_checksums, part_type_id)
            request = StationRequest(part_type_id, known)
            body = await self._peers.call_peer(
                member, "POST", STATIONS_PATH, message=request, timeout_seconds=timeout_seconds
            )
            if copies := msgspec.json.decode(body, type=dict[str, StationHistory]):
                await self.run_store_call(CountStore.add_stations, part_type_id, copies)

    async def _select_hours(self, since: float | None = None, until: float | None = None) -> range:
        first_hour = await self.run_store_call(CountStore.find_first_hour, _get_current_hour())
        return select_hours(since, until, first_hour)

    async def _fetch_hours(
        self, member: Member, part_type_id: str, hours: range, timeout_seconds: float
    ) -> None:
        while hours:
            known = await self.run_store_call(CountStore.read_checksums, part_type_id, hours)
            request = HourRequest(part_type_id, hours.start, hours.stop, known)
            body = await self._peers.call_peer(
                member, "POST", HOURS_PATH, message=request, timeout_seconds=timeout_seconds
            )
            if not (copies := msgspec.msgpack.decode(body, type=list[StoredHour])):
                return
            await self.run_store_call(CountStore.add_hours, part_type_id, copies)
            hours = range(copies[-1].hour + 1, hours.stop)

    async def _fetch_counts(
        self, members: Sequence[Member], part_type_id: str, hours: range, timeout_seconds: float
    ) -> list[Member]:
        """Return the `members` whose hours and stations this node has stored."""
        succeeded = []
        for member in members:
            with contextlib.suppress(UnavailableError):
                await self._fetch_hours(member, part_type_id, hours, timeout_seconds)
                await self._fetch_stations(member, part_type_id, timeout_seconds)
                succeeded.append(member)
        return succeeded

    def _has_majority(self, members: Iterable[Member], group_name: str | None) -> bool:
        count = sum(member.group == group_name for member in members)
        return is_majority(count, len(self._catalog.list_group(group_name)))

    async def copy_counts(self, part_type_id: str, group: str) -> None:
        """Fetch those of a majority of `group`, from which the part type moves here."""
        members, hours = self._list_live_peers(group), await self._select_hours()
        members = await self._fetch_counts(members, part_type_id, hours, _PEER_TIMEOUT_SECONDS)
        if not self._has_majority(members, group):
            raise UnavailableError(f"no majority of group={group!r} has sent its verdict counts")

    async def _list_differing_ids(
        self, member: Member, path: str, read_own: Callable[[CountStore], dict[str, int]]
    ) -> list[str]:
        body = await self._peers.call_peer(
            member, "GET", path, timeout_seconds=_PEER_TIMEOUT_SECONDS
        )
        checksums = msgspec.json.decode(body, type=dict[str, int])
        own, keys = await self.read_checksums(read_own), self._catalog.names_by_id.keys()
        return [key for key in checksums.keys() & keys if checksums[key] != own.get(key, 0)]

    async def repair_counts(self) -> None:
        """Delete what has expired, then fetch what the live nodes of the group have in addition."""
        while not self._peers.list_admitted([self._peers.member]):
            await asyncio.sleep(1.0)
        if self._path.exists():
            deleted_ids = set(self._catalog.tombstones)
            await self.run_store_call(CountStore.delete_expired, _get_current_hour(), deleted_ids)
        for member in self._list_live_peers():
            with contextlib.suppress(RefbankError):
                read_own = CountStore.read_part_type_checksums
                for key in await self._list_differing_ids(member, CHECKSUMS_PATH, read_own):
                    hours = await self._select_hours()
                    await self._fetch_hours(member, key, hours, _PEER_TIMEOUT_SECONDS)
                if self._has_station_endpoints(member):
                    path, read_own = STATION_CHECKSUMS_PATH, CountStore.summarize_station_checksums
                    for key in await self._list_differing_ids(member, path, read_own):
                        await self._fetch_stations(member, key, _PEER_TIMEOUT_SECONDS)

    async def read_checksums(self, read: Callable[[CountStore], dict[str, int]]) -> dict[str, int]:
        return await self.run_store_call(read) if self._path.exists() else {}

    # Queries

    async def find_first_time(self) -> float:
        """Return the time from which the counts are retained."""
        return (await self._select_hours()).start * HOUR_SECONDS

    async def update_counts(self, part_type_id: str, query: CountQuery) -> tuple[range, bool]:
        """Store the stations and the selected hours that the live nodes of the group have.

        Return those hours, and whether the nodes were no majority.
        """
        hours, own = await self._select_hours(query.since, query.until), self._peers.member
        with contextlib.suppress(UnavailableError, TimeoutError):
            async with asyncio.timeout(_QUERY_WAIT_SECONDS), self._flush_lock:
                await self._flush_sessions(key for key in self._pending if key[0] == part_type_id)
        members, name = self._list_live_peers(), self._catalog.names_by_id.get(part_type_id, "")
        if (move := self._catalog.moves.get(name)) and move.source != own.group:
            members += self._list_live_peers(move.source)  # Its collector may learn of it late.
        members = await self._fetch_counts(members, part_type_id, hours, _QUERY_WAIT_SECONDS)
        return hours, not self._has_majority([own, *members], own.group)

    async def count_verdicts(self, part_type_id: str, query: CountQuery) -> VerdictCounts:
        def read_counts(store: CountStore) -> VerdictCounts:
            errors = {
                station_id: error
                for station_id, history in sorted(store.read_stations(part_type_id).items())
                if query.station_id in (None, station_id)
                and (error := describe_short_counts(query, history, get_cluster_time()))
            }
            counts = aggregate_counts(store, part_type_id, query, hours)
            return msgspec.structs.replace(counts, station_errors=errors, is_partial=is_partial)

        hours, is_partial = await self.update_counts(part_type_id, query)
        return await self.run_store_call(read_counts)
