"""Keeps a station's durable list of removed rows current, whichever path scores its parts."""

from __future__ import annotations

import asyncio
import concurrent.futures
import contextlib
import functools
import logging
import random
import time
from collections.abc import Callable
from pathlib import Path

import msgspec

from refbank.client.async_client import AsyncClient
from refbank.errors import OverloadedError, RefbankError, UnavailableError
from refbank.protocol.heads import HeadStatement
from refbank.protocol.id_ranges import IdRanges
from refbank.protocol.identity import ClusterIdentity, classify_cluster, get_cluster_id
from refbank.protocol.removed_rows import Lineage, RemovalPosition, SignedRemovedRows
from refbank.protocol.signed_removals import SignedRemovals
from refbank.replication.removed_row_list import RemovedRowList, StoredRemovedRows
from refbank.replication.removed_row_poller import RemovedRowPoller, RemovedRowsAnswer
from refbank.scoring.guarded_views import GuardedViews
from refbank.station.cluster_binding import ClusterBinding
from refbank.station.part_type_client import PartTypeClient
from refbank.station.state_files import read_state_file, write_state_file
from refbank.system.conditions import InterruptibleCondition
from refbank.thread_pool import ThreadPool

REMOVED_ROWS_FILE_NAME = "removed-rows-1"  # 1 is the format version
# The guard must apply within 5 s, also if the polled node hangs, which only an unanswered poll
# shows. A change ends the wait at once.
_POLL_SECONDS = 2.0
_MIN_POLL_INTERVAL_SECONDS = 0.25  # Removals in quick succession share a response.
_RETRY_SECONDS = 1.0
# A head may arrive a moment before its list. Parts pass meanwhile, and then wait for the list.
_GRACE_SECONDS, _WAIT_SECONDS = 1.0, 5.0
# No list arrives in an outage, or while the cluster has a node of release 0.5.0; for the latter,
# see unlisted_retractions.py. Parts then pass for this long after a head has named a removal.
_UNLISTED_GRACE_SECONDS = 900.0
# Their sum is below the two above, so that a waiting part outlasts the detection of an outage.
_OUTAGE_PROBE_INTERVAL_SECONDS, _OUTAGE_PROBE_TIMEOUT_SECONDS = 0.5, 2.0
_MAX_REQUIREMENT_COUNT = 16
_MAX_PAGE_COUNT = 8  # of unpublished removals. Each repeats those that are still unpublished.

logger = logging.getLogger(__name__)


class _StoredState(msgspec.Struct, frozen=True, kw_only=True):
    cluster: ClusterIdentity | None
    part_type_id: str | None
    rows: StoredRemovedRows
    required: tuple[tuple[RemovalPosition, float], ...]  # as `_required`, in Unix seconds
    pages: tuple[tuple[SignedRemovals, Lineage], ...] = ()


class RemovalTracker:
    """Thread-safe. It polls on the client's event loop, and writes on a thread of its own."""

    def __init__(
        self,
        directory: Path,
        bank: PartTypeClient,
        binding: ClusterBinding,
        observe_polled_head: Callable[[HeadStatement], None],
    ) -> None:
        """`observe_polled_head` must not block. These polls are the first to see a recovery."""
        self._observe_polled_head = observe_polled_head
        self._path, self._bank, self._binding = directory / REMOVED_ROWS_FILE_NAME, bank, binding
        self._changed, self._writer = InterruptibleCondition(), ThreadPool(1, "refbank-disk")
        self.views, self._rows = GuardedViews(), RemovedRowList()
        # The positions that heads have named and the list lacks, each with the end of its grace.
        self._required: dict[RemovalPosition, float] = {}
        # The last lists' unpublished removals, each with the last lineage that is known to have it.
        self._pages: dict[SignedRemovals, Lineage] = {}
        self._owner = binding.identity, bank.part_type_id
        if (stored := read_state_file(self._path, _StoredState)) is not None:
            self._owner, self._pages = (stored.cluster, stored.part_type_id), dict(stored.pages)
            self._set_rows(RemovedRowList.decode(stored.rows))
            for position, grace_end in stored.required:
                max_seconds = _UNLISTED_GRACE_SECONDS if position.epoch is None else 0.0
                seconds = min(grace_end - time.time(), max_seconds)  # The clock may have gone back.
                self._required[position] = time.monotonic() + seconds
        # Since when a quorum is assumed to be reachable. None if a probe has found an outage.
        self._connected_at: float | None = time.monotonic()
        own = self._rows.position
        self._epoch = own.epoch if own else None  # of the last head
        self._polled_owner: tuple[str | None, str] | None = None  # of the last completed poll
        self._judged_version = 0  # of a recent part
        self._poll_error = "no node has answered yet"
        self._is_dirty = self._is_writing = self._is_closed = False
        self._polling: concurrent.futures.Future[None] | None = None

    def start(self, observe_node: Callable[[str, bool], None]) -> None:
        """`observe_node` gets each answering node's URL, and whether it has a quorum."""
        self._connected_at = time.monotonic()  # In an outage, opening takes most of a part's wait.
        poll_forever = functools.partial(self._poll_forever, observe_node)
        self._polling = self._bank.client.submit_call(poll_forever)

    def close(self) -> None:
        if self._polling is not None:
            self._polling.cancel()
        with self._changed:
            self._start_write()
            self._is_closed = True
            self._changed.notify_all()
        self._writer.shutdown()

    # Verdicts

    def get_removed_ids(self, version: int) -> IdRanges | None:
        """Return None if `version` is known to hold no removed row."""
        rows, (cluster_id, part_type_id) = self._get_rows(), self._get_owner_ids()
        may_hold = rows.may_be_in_version((cluster_id, part_type_id, self._epoch), version)
        return rows.ranges if may_hold else None

    def trust_stored_list(self) -> None:
        """Let parts pass before the first poll, because no node answers."""
        self._record_poll(self._get_owner_ids())

    def _find_missing_list(self, version: int) -> tuple[str, float] | None:
        """Return why no part may pass on `version`, and until when a part waits for the list."""
        now, own = time.monotonic(), self._get_rows().position
        if self._polled_owner != self._get_owner_ids():
            reason = f"the station has not loaded the list of removed rows: {self._poll_error}"
            return reason, now + _WAIT_SECONDS
        for position, grace_end in self._required.items():
            wait_start = grace_end
            if position.epoch is not None and (connected_at := self._connected_at) is not None:
                wait_start = max(grace_end, connected_at)
            elif position.epoch is not None:
                grace_end += _UNLISTED_GRACE_SECONDS
            if grace_end <= now and not position.is_reached_by(own, version):
                cause = (
                    f"the replica lacks version={position.retracted_version}, and a cluster with a "
                    "node of release 0.5.0 does not list them; see get_state().replica_error"
                    if position.epoch is None
                    else "no node has sent their list yet"
                )
                reason = f"version={version} may hold retracted or withdrawn rows: {cause}"
                return reason, wait_start + _WAIT_SECONDS
        return None

    def describe_missing_list(self, version: int, timeout_seconds: float) -> str | None:
        """Return why no part may pass on `version`, after a wait for a list that is on its way."""
        self._judged_version = version
        if (missing := self._find_missing_list(version)) is not None:
            with self._changed:
                self._changed.wait_for(
                    lambda: self._is_closed or self._find_missing_list(version) is None,
                    min(timeout_seconds, missing[1] - time.monotonic()),
                )
            missing = self._find_missing_list(version)
        return missing and missing[0]

    # The list

    def _get_owner_ids(self) -> tuple[str | None, str]:
        """The part type's ID is empty until the state directory is bound to one."""
        return get_cluster_id(self._binding.identity), self._bank.part_type_id or ""

    def _set_rows(self, rows: RemovedRowList) -> None:
        self.views.set_removed_ids(rows.ranges)
        self._rows = rows

    def _get_rows(self) -> RemovedRowList:
        """A restore keeps the list. An adopted cluster or part type has other vector IDs."""
        if self._owner != (self._binding.identity, self._bank.part_type_id):
            with self._changed:
                cluster, part_type_id = self._binding.identity, self._bank.part_type_id
                old_cluster, old_id = self._owner
                is_foreign = cluster and classify_cluster(old_cluster, cluster) == "foreign"
                if is_foreign or (part_type_id and old_id and part_type_id != old_id):
                    self._set_rows(RemovedRowList())
                    self._required = {}
                self._owner = cluster or old_cluster, part_type_id or old_id
        return self._rows

    def _is_own_head(self, head: HeadStatement) -> bool:
        own_cluster = self._binding.identity
        is_foreign = head.cluster and classify_cluster(own_cluster, head.cluster) == "foreign"
        return not is_foreign and head.part_type.part_type_id == self._bank.part_type_id

    def observe_head(self, head: HeadStatement) -> None:
        """Take a verified head. Never waits for the network or the disk."""
        position = RemovalPosition.from_head(head)
        grace_seconds = _GRACE_SECONDS if self._polled_owner == self._get_owner_ids() else 0.0
        if position.epoch is None:
            grace_seconds = _UNLISTED_GRACE_SECONDS
        with self._changed:
            if not self._is_own_head(head):
                return
            own, self._epoch = self._get_rows().position, position.epoch
            required = {
                p: at
                for p, at in self._required.items()
                if p.lineage == position.lineage
                and (p.epoch is not None or p.retracted_version > self._judged_version)
            }
            is_applied = position.epoch is None and position.is_reached_by(
                own, self._judged_version
            )
            if not (is_applied or position.is_reached_by(own) or position in required):
                if len(required) >= _MAX_REQUIREMENT_COUNT:
                    required.popitem()
                required[position] = time.monotonic() + grace_seconds
            self._set_required(required)

    def require_version(self, version: int) -> None:
        """Pass no part below `version`, a retracting one, until a head says otherwise."""
        cluster_id, part_type_id = self._get_owner_ids()
        position = RemovalPosition(
            cluster_id=cluster_id,
            part_type_id=part_type_id,
            epoch=None,
            revision=0,
            retracted_version=version,
        )
        with self._changed:
            self._set_required(self._required | {position: -_WAIT_SECONDS})

    def _set_required(self, required: dict[RemovalPosition, float]) -> None:
        self._is_dirty |= required != self._required
        self._required = required
        if not self._lacks_list():
            self._connected_at = self._connected_at or time.monotonic()
        self._changed.notify_all()
        self._start_write()

    def _add_list(self, signed: SignedRemovedRows, ranges: IdRanges) -> None:
        old = self._get_rows()
        rows = old.add_list(signed, ranges)  # Without the lock, since it takes time.
        with self._changed:
            if self._get_rows() is not old:
                raise ValueError("the station has adopted another cluster or part type")
            self._set_rows(rows)
            if (statement := rows.statement) and statement.unpublished:
                pages = self._pages | {statement.unpublished: statement.position.lineage}
                self._pages = dict(list(pages.items())[-_MAX_PAGE_COUNT:])
            self._is_dirty |= rows.signed != old.signed or rows.ranges is not old.ranges
            self._set_required(
                {p: at for p, at in self._required.items() if not p.is_reached_by(rows.position)}
            )

    def _accept_answer(self, answer: RemovedRowsAnswer) -> bool:
        if answer.head is not None:
            if not self._is_own_head(answer.head):
                raise ValueError("the signed head is of another cluster or part type")
            if answer.rows is not None:
                self._add_list(*answer.rows)
            self.observe_head(answer.head)
            self._observe_polled_head(answer.head)
        return not self._lacks_list()

    def _lacks_list(self) -> bool:
        return any(position.epoch is not None for position in self._required)

    def _record_poll(self, owner_ids: tuple[str | None, str]) -> None:
        with self._changed:
            self._polled_owner = owner_ids
            self._changed.notify_all()
            self._start_write()  # An earlier one may have failed.

    async def _poll_forever(
        self, observe_node: Callable[[str, bool], None], client: AsyncClient
    ) -> None:
        poller = client.create_removed_row_poller(self._bank.part_type)
        poller.observe_node = observe_node
        await asyncio.gather(
            self._poll_lists(poller),
            self._detect_outages(client, poller),
            self._repeat_unpublished_removals(client),
        )

    async def _repeat_unpublished_removals(self, client: AsyncClient) -> None:
        """Present them after a restore or a recovery, which may have lost them."""
        while True:
            await asyncio.sleep(_RETRY_SECONDS)
            lineage = *self._get_owner_ids(), self._epoch
            for page in [page for page, known in self._pages.items() if known != lineage]:
                try:
                    await client.check_signed_removals(self._bank.part_type, page)
                except RefbankError as error:
                    logger.info("unpublished removals are not presented: %s", error)
                    break
                with self._changed:
                    self._pages, self._is_dirty = self._pages | {page: lineage}, True

    async def _detect_outages(self, client: AsyncClient, poller: RemovedRowPoller) -> None:
        """While a list is missing, ask a quorum: a node's own report of one lags by seconds."""
        while True:
            await asyncio.sleep(_OUTAGE_PROBE_INTERVAL_SECONDS)
            if not self._lacks_list():
                continue
            is_connected = True
            try:
                await client.get_part_type(
                    self._bank.part_type,
                    from_quorum=True,
                    timeout_seconds=_OUTAGE_PROBE_TIMEOUT_SECONDS,
                )
            except RefbankError as error:
                is_connected = (
                    not isinstance(error, UnavailableError)
                    or isinstance(error, OverloadedError)
                    or poller.is_receiving
                )
            with self._changed:
                if is_connected or not self._lacks_list():
                    self._connected_at = self._connected_at or time.monotonic()
                else:
                    self._connected_at = None
                self._changed.notify_all()

    async def _poll_lists(self, poller: RemovedRowPoller) -> None:
        while True:
            started_at, owner_ids = time.monotonic(), self._get_owner_ids()
            wait_seconds = _POLL_SECONDS * random.uniform(0.8, 1.0)
            if not owner_ids[1]:
                await asyncio.sleep(_MIN_POLL_INTERVAL_SECONDS)
                continue
            if owner_ids != self._polled_owner:
                poller.discard_cursor()
            try:
                base = self._get_rows().signed_ranges
                await poller.poll_nodes(owner_ids[1], base, wait_seconds, self._accept_answer)
                self._record_poll(owner_ids)
            except Exception as error:  # The task must outlive any failure.
                if str(error) != self._poll_error:
                    is_expected = isinstance(error, RefbankError)
                    logger.info("no list of removed rows: %s", error, exc_info=not is_expected)
                self._poll_error = str(error)
                await asyncio.sleep(_RETRY_SECONDS * random.uniform(0.5, 1.0))
            await asyncio.sleep(started_at + _MIN_POLL_INTERVAL_SECONDS - time.monotonic())

    # The file

    def _start_write(self) -> None:
        """The caller holds the lock."""
        if self._is_dirty and not self._is_writing and not self._is_closed:
            with contextlib.suppress(RuntimeError):  # The program is exiting.
                self._writer.submit(self._write_file)
                self._is_writing = True

    def _write_file(self) -> None:
        has_failed = False
        while True:
            with self._changed:
                self._is_dirty |= has_failed
                self._is_writing = self._is_dirty and not has_failed
                if not self._is_writing:
                    return
                rows, (cluster, part_type_id) = self._get_rows(), self._owner
                offset, self._is_dirty = time.time() - time.monotonic(), False
                required = tuple((key, at + offset) for key, at in self._required.items())
            state = _StoredState(
                cluster=cluster,
                part_type_id=part_type_id,
                rows=rows.encode(),
                required=required,
                pages=tuple(self._pages.items()),
            )
            try:
                write_state_file(self._path, state)
            except OSError as error:  # The list in memory applies, and the next poll retries.
                logger.info("the list of removed rows is not stored: %s", error)
                has_failed = True
