"""Keeps the stations' tallies on every node of their part type's storage group.

The collector sends what it has received to the group, and confirms it to the stations once a
majority has stored it. Nodes compare checksums and fetch the hours that they have missed: all of
them periodically, and those of a query before its answer.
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
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Concatenate, ParamSpec, TypeVar

import msgspec

from refbank.errors import RefbankError, UnavailableError
from refbank.protocol.messages import Member, Problem
from refbank.protocol.verdicts import HOUR_SECONDS, CountQuery, TallyBatch, VerdictCounts
from refbank.quorum import is_majority
from refbank.server.cluster.broadcast import call_until_enough
from refbank.server.cluster.catalog import FEATURE_LEVEL_0_6
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.cluster.features import FeatureLevel
from refbank.server.concurrency import run_periodically
from refbank.server.verdicts.aggregation import aggregate_counts, select_hours
from refbank.server.verdicts.jumps import WINDOW_HOUR_COUNT, find_jump_problems
from refbank.server.verdicts.store import FILE_NAME, CountStore, StoredHour, get_retained_hours
from refbank.server.verdicts.table import CountTable, StationTallies
from refbank.timers import scale_timer

P = ParamSpec("P")
T = TypeVar("T")

TALLIES_PATH = "/internal/verdict-counts/tallies"
CHECKSUMS_PATH = "/internal/verdict-counts/checksums"
HOURS_PATH = "/internal/verdict-counts/hours"
MAX_TALLIES_BYTES = 2**26
FLUSH_INTERVAL_SECONDS = 20.0
_REPAIR_INTERVAL_SECONDS = 300.0
_MAX_PENDING_COUNT = 50_000  # of sessions and tallies; the stations repeat further ones
_PEER_TIMEOUT_SECONDS = 20.0
_QUERY_WAIT_SECONDS = 5.0  # for each request to a slow peer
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


@dataclass(frozen=True)
class _Pending:
    item: StationTallies
    last_sequence: int

    @property
    def size(self) -> int:
        return 1 + len(self.item.tallies)


def _get_current_hour() -> int:
    return int(time.time() // HOUR_SECONDS)


def _list_retained_hours() -> range:
    return get_retained_hours(_get_current_hour())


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

    def add_batch(self, session: _Session, site: str, batch: TallyBatch | None) -> int | None:
        """Return the session's confirmed sequence, or None while the cluster takes no counts.

        A later batch also has all unconfirmed tallies of the earlier ones. A session without any is
        stored too, so that a query names its station.
        """
        if not self.is_enabled:
            return None
        batch, previous = batch or TallyBatch(0, ()), self._pending.get(session)
        confirmed_sequence = self._confirmed.get(session, (-1, 0.0))[0]
        if batch.last_sequence > (previous.last_sequence if previous else confirmed_sequence):
            new = _Pending(StationTallies(*session[:2], site, batch.tallies), batch.last_sequence)
            size = self._pending_size + new.size - (previous.size if previous else 0)
            if size <= _MAX_PENDING_COUNT:
                self._pending[session], self._pending_size = new, size
        return max(confirmed_sequence, 0)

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
            if self._pending[session] is pending:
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

    async def copy_counts(self, part_type_id: str, group: str) -> None:
        """Fetch those of the live nodes of `group`, from which the part type moves here."""
        for member in self._list_live_peers(group):
            hours = _list_retained_hours()
            await self._fetch_hours(member, part_type_id, hours, _PEER_TIMEOUT_SECONDS)

    async def repair_counts(self) -> None:
        """Delete what has expired, then fetch what the live nodes of the group have in addition."""
        while not self._peers.list_admitted([self._peers.member]):
            await asyncio.sleep(1.0)
        if self._path.exists():
            deleted_ids = set(self._catalog.tombstones)
            await self.run_store_call(
                CountStore.delete_expired, _list_retained_hours(), deleted_ids
            )
        for member in self._list_live_peers():
            with contextlib.suppress(RefbankError):
                body = await self._peers.call_peer(
                    member, "GET", CHECKSUMS_PATH, timeout_seconds=_PEER_TIMEOUT_SECONDS
                )
                checksums = msgspec.json.decode(body, type=dict[str, int])
                own = await self.read_checksums()
                for part_type_id in checksums.keys() & self._catalog.names_by_id.keys():
                    if checksums[part_type_id] != own.get(part_type_id, 0):
                        hours = _list_retained_hours()
                        await self._fetch_hours(member, part_type_id, hours, _PEER_TIMEOUT_SECONDS)

    async def read_checksums(self) -> dict[str, int]:
        has_file = self._path.exists()
        return await self.run_store_call(CountStore.read_part_type_checksums) if has_file else {}

    # Queries

    async def update_hours(
        self, part_type_id: str, since: float | None, until: float | None
    ) -> range:
        """Store all counts of the range that a live node of the group has, and return its hours."""
        hours = select_hours(since, until, _list_retained_hours())
        with contextlib.suppress(UnavailableError, TimeoutError):
            async with asyncio.timeout(_QUERY_WAIT_SECONDS), self._flush_lock:
                await self._flush_sessions(key for key in self._pending if key[0] == part_type_id)
        members, name = self._list_live_peers(), self._catalog.names_by_id.get(part_type_id, "")
        if (move := self._catalog.moves.get(name)) and move.source != self._peers.member.group:
            members += self._list_live_peers(move.source)  # Its collector may learn of it late.
        for member in members:
            with contextlib.suppress(UnavailableError):
                await self._fetch_hours(member, part_type_id, hours, _QUERY_WAIT_SECONDS)
        return hours

    async def count_verdicts(self, part_type_id: str, query: CountQuery) -> VerdictCounts:
        hours = await self.update_hours(part_type_id, query.since, query.until)
        return await self.run_store_call(aggregate_counts, part_type_id, query, hours)
