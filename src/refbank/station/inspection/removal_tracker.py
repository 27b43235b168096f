"""Keeps a station's durable list of removed rows current, whichever path scores its parts.

No part passes while the list lacks a removal that a head or the part's scoring node has named.
"""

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
from refbank.errors import ConflictError, NotFoundError, RefbankError
from refbank.protocol.copy_waits import describe_copy_wait
from refbank.protocol.heads import HeadStatement
from refbank.protocol.id_ranges import IdRanges
from refbank.protocol.identity import ClusterIdentity, classify_cluster, get_cluster_id
from refbank.protocol.removed_rows import HeadRemovals, Lineage, RemovalPosition, SignedRemovedRows
from refbank.protocol.scores import ScoreResult
from refbank.protocol.signed_removals import SignedRemovals
from refbank.replication.removed_row_list import RemovedRowList, StoredRemovedRows
from refbank.replication.removed_row_poller import RemovedRowPoller, RemovedRowsAnswer
from refbank.scoring.guarded_views import GuardedViews
from refbank.station.cluster_binding import ClusterBinding
from refbank.station.epoch_checks import Epoch
from refbank.station.inspection.clean_versions import CleanVersionProofs
from refbank.station.inspection.position_marker import read_position_marker, write_position_marker
from refbank.station.part_type_client import PartTypeClient
from refbank.station.reserved_file import read_reserved_file, write_reserved_file
from refbank.station.state_files import read_state_file, write_state_file
from refbank.system.conditions import InterruptibleCondition
from refbank.thread_pool import ThreadPool
from refbank.timers import scale_timer

REMOVED_ROWS_FILE_NAME = "removed-rows-1"  # 1 is the format version
_RESERVED_SUFFIX = ".reserved"
# The guard must apply within 5 s, also if the polled node hangs, which only an unanswered poll
# shows. A change ends the wait at once.
_POLL_SECONDS = 2.0
_MIN_POLL_INTERVAL_SECONDS = 0.25  # Removals in quick succession share a response.
_RETRY_SECONDS = 1.0
_URGENT_POLL_INTERVAL_SECONDS = 0.02  # once a part may be waiting
_WAIT_SECONDS = 5.0  # Parts wait this long after the news of a removal for its rows.
_REPORT_DELAY_SECONDS = 1.0  # It spreads the stations' reports of a removal.
_REPORT_INTERVAL_SECONDS = 4.0  # Removals in quick succession share a report.
_MAX_PAGE_COUNT = 8  # of unpublished removals. Each repeats those that are still unpublished.

logger = logging.getLogger(__name__)


class _StoredState(msgspec.Struct, frozen=True, kw_only=True):
    cluster: ClusterIdentity | None
    part_type_id: str | None
    rows: StoredRemovedRows
    required: tuple[tuple[RemovalPosition, float], ...]  # Only release 0.6.0 reads the times.
    pages: tuple[tuple[SignedRemovals, Lineage], ...] = ()
    earlier_lineages: tuple[Lineage, ...] = ()
    sequence: int = 0  # It rises with each write.


def _read_state(path: Path) -> _StoredState | None:
    """Return the newer of the two copies. The reserved one has no pages, which are large."""
    state = read_state_file(path, _StoredState)
    if (content := read_reserved_file(path.with_suffix(_RESERVED_SUFFIX))) is not None:
        reserved = msgspec.json.decode(content, type=_StoredState)
        if state is None or reserved.sequence > state.sequence:
            return msgspec.structs.replace(reserved, pages=state.pages if state else ())
    return state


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
        self._pending_ids = IdRanges()  # of own withdrawals that the cluster has not confirmed
        self._guarded_ids = self._rows.guarded_ranges
        self._clean_versions = CleanVersionProofs(bank)
        # For each lineage, what its newest head has named, while the list lacks some of that.
        self._required: dict[Lineage, HeadRemovals] = {}
        # What a scoring node has named. It is not signed, so it lasts only until a later poll.
        self._reported: RemovalPosition | None = None
        self._last_reported: RemovalPosition | None = None
        self._required_at = time.monotonic()  # when either last rose
        self._waiting_position: RemovalPosition | None = None  # of a head with `awaits_copies`
        self._first_waited_at = 0.0  # A wait that only needs this station ends within a part's.
        # The last lists' unpublished removals, each with the last lineage that is known to have it.
        self._pages: dict[SignedRemovals, Lineage] = {}
        self._earlier_lineages: tuple[Lineage, ...] = ()  # from which recoveries have led on
        self._owner = binding.identity, bank.part_type_id
        self._sequence = 0
        self._reserved_state: _StoredState | None = None  # as last written
        if (stored := _read_state(self._path)) is not None:
            self._owner, self._pages = (stored.cluster, stored.part_type_id), dict(stored.pages)
            self._earlier_lineages, self._sequence = stored.earlier_lineages, stored.sequence
            self._set_rows(RemovedRowList.decode(stored.rows))
            for position, _ in stored.required:
                self._add_requirement(HeadRemovals(position, position, IdRanges()))
        self._marked = read_position_marker(directory, *self._get_owner_ids())
        if self._marked is not None:
            self._get_rows()  # It drops the requirements of another owner.
            self._add_requirement(HeadRemovals(self._marked, self._marked, IdRanges()))
        own = self._marked or self._rows.position
        self._epoch = own.epoch if own else None  # of the last head, unless that is an earlier one
        self._polled_owner: tuple[str | None, str] | None = None  # of the last completed poll
        self._poll_error = "no node has answered yet"
        self._is_dirty = bool(stored) and not self._path.with_suffix(_RESERVED_SUFFIX).exists()
        self._is_writing = self._is_closed = False
        self._polling: concurrent.futures.Future[None] | None = None
        self.request_report: Callable[[], None] = lambda: None  # The list has a new removal.

    def start(self, observe_node: Callable[[str, bool], None]) -> None:
        """`observe_node` gets each answering node's URL, and whether it has a quorum."""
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

    def get_guarded_ids(self) -> IdRanges:
        self._get_rows()
        return self._guarded_ids

    def get_copy_ids(self) -> IdRanges:
        """Return the guarded rows that are not removed, but listed as near copies."""
        return self._get_rows().copies

    def get_removed_ids(self, version: int) -> IdRanges | None:
        """Return None if the cluster's `version` is known to hold no removed row."""
        rows = self._get_rows()
        return rows.guarded_ranges if rows.may_be_in_version(self._get_lineage(), version) else None

    def may_hold_removed_rows(self, version: int, digest: str) -> bool:
        """Decide for a version that a node has scored on, which need not be the cluster's."""
        rows = self._get_rows()
        return (
            rows.statement is None
            or bool(self._pending_ids)
            or rows.may_be_in_version(self._get_lineage(), version)
            or not self._clean_versions.is_descendant(digest, rows.statement)
        )

    def get_position(self) -> tuple[str | None, int]:
        """Return the epoch, and the revision up to which the list has every removal."""
        lineage = self._get_lineage()
        return lineage[2], self._get_rows().get_revision(lineage) or 0

    def present_unpublished_removals(self, epoch: Epoch, timeout_seconds: float) -> None:
        """Present those that `epoch` may have lost. Raises UnavailableError."""
        bank, lineage = self._bank, (epoch[0], self._bank.part_type_id or "", epoch[1])
        for page in [page for page, known in self._pages.items() if known != lineage]:
            with contextlib.suppress(ConflictError, NotFoundError):  # It is retired or lost.
                bank.client.check_signed_removals(
                    bank.part_type, page, timeout_seconds=timeout_seconds
                )
                with self._changed:
                    self._pages, self._is_dirty = self._pages | {page: lineage}, True

    def trust_stored_list(self) -> None:
        """Let parts pass before the first poll, because no node answers."""
        self._record_poll(self._get_owner_ids())

    def observe_result(self, result: ScoreResult) -> RemovalPosition | None:
        """Return the last removal that the result's nodes know of, if the list lacks it."""
        routed_revision = self._bank.client.get_removal_revision(self._bank.part_type, result.epoch)
        if not (revision := max(result.removal_revision or 0, routed_revision)):
            return None
        position = self._create_position(result.epoch, revision)
        if self._get_rows().has_removals(position):
            return None
        if position != self._last_reported:
            self._last_reported, self._required_at = position, time.monotonic()
        self._reported = position
        return position

    def _awaits_copies(self) -> bool:
        waiting = self._waiting_position
        required = self._required.get(waiting.lineage) if waiting else None
        return bool(waiting and required and required.position.revision <= waiting.revision)

    def _find_missing_list(
        self, version: int, position: RemovalPosition | None
    ) -> tuple[str, float] | None:
        """Return why no part may pass on `version`, and until when a part waits for the list."""
        if self._polled_owner != self._get_owner_ids():
            reason = f"the station has not loaded the list of removed rows: {self._poll_error}"
            return reason, time.monotonic() + _WAIT_SECONDS
        self._get_rows()
        positions = [position, *self._list_required_positions()]
        if all(self._rows.has_removals(item, version) for item in positions if item):
            return None
        if self._awaits_copies():
            return describe_copy_wait(self._bank.part_type), self._first_waited_at + _WAIT_SECONDS
        cause = "no node has sent their list yet"
        reason = f"version={version} may hold retracted or withdrawn rows: {cause}"
        return reason, self._required_at + _WAIT_SECONDS

    def describe_missing_list(
        self, version: int, timeout_seconds: float, position: RemovalPosition | None = None
    ) -> str | None:
        """Return why no part may pass on `version`, after a wait for a list that is on its way.

        `position` is the result of `observe_result`.
        """
        find_missing_list = functools.partial(self._find_missing_list, version, position)
        if (missing := find_missing_list()) is not None:
            with self._changed:
                self._changed.wait_for(
                    lambda: self._is_closed or find_missing_list() is None,
                    min(timeout_seconds, missing[1] - time.monotonic()),
                )
            missing = find_missing_list()
        return missing and missing[0]

    # The list

    def _get_owner_ids(self) -> tuple[str | None, str]:
        """The part type's ID is empty until the state directory is bound to one."""
        return get_cluster_id(self._binding.identity), self._bank.part_type_id or ""

    def _get_lineage(self) -> Lineage:
        return *self._get_owner_ids(), self._epoch

    def _create_position(
        self, epoch: str | None, revision: int, retracted_version: int = 0
    ) -> RemovalPosition:
        cluster_id, part_type_id = self._get_owner_ids()
        return RemovalPosition(
            cluster_id=cluster_id,
            part_type_id=part_type_id,
            epoch=epoch,
            revision=revision,
            retracted_version=retracted_version,
        )

    def _list_required_positions(self) -> list[RemovalPosition]:
        positions = [item.position for item in self._required.values()]
        return positions if (reported := self._reported) is None else [*positions, reported]

    def _set_rows(self, rows: RemovedRowList) -> None:
        self._guarded_ids = rows.guarded_ranges | self._pending_ids
        self.views.set_removed_ids(self._guarded_ids)
        self._rows = rows

    def _get_rows(self) -> RemovedRowList:
        """A restore keeps the list. An adopted cluster or part type has other vector IDs."""
        if self._owner != (self._binding.identity, self._bank.part_type_id):
            with self._changed:
                cluster, part_type_id = self._binding.identity, self._bank.part_type_id
                old_cluster, old_id = self._owner
                is_foreign = cluster and classify_cluster(old_cluster, cluster) == "foreign"
                if is_foreign or (part_type_id and old_id and part_type_id != old_id):
                    self._pending_ids = IdRanges()
                    self._set_rows(RemovedRowList())
                    self._required, self._reported = {}, None
                self._owner = cluster or old_cluster, part_type_id or old_id
        return self._rows

    def _is_own_head(self, head: HeadStatement) -> bool:
        own_cluster = self._binding.identity
        is_foreign = head.cluster and classify_cluster(own_cluster, head.cluster) == "foreign"
        return not is_foreign and head.part_type.part_type_id == self._bank.part_type_id

    def _add_requirement(self, removals: HeadRemovals) -> None:
        """The caller holds the lock."""
        new = removals.position
        old = item.position if (item := self._required.get(new.lineage)) else None
        is_newer = old is None or (new.revision, new.retracted_version) > (
            old.revision,
            old.retracted_version,
        )
        if is_newer and not self._rows.has_removals(new):
            self._required = self._required | {new.lineage: removals}
            self._required_at, self._is_dirty = time.monotonic(), True

    def _update_rows(self, rows: RemovedRowList) -> None:
        """The caller holds the lock. A verdict sees the rows before it misses their requirement."""
        for removals in self._required.values():
            rows = rows.add_notices(removals)  # A list may have reached their start.
        required = {k: v for k, v in self._required.items() if not rows.has_removals(v.position)}
        old = self._rows
        self._is_dirty |= required.keys() != self._required.keys() or rows.ranges is not old.ranges
        self._is_dirty |= (rows.signed, rows.positions) != (old.signed, old.positions)
        if rows is not old:
            self._set_rows(rows)
        self._required = required
        self._changed.notify_all()
        self._start_write()

    def observe_head(self, head: HeadStatement) -> None:
        """Take a verified head. Never waits for the network or the disk."""
        removals = HeadRemovals.from_head(head)
        lineage = removals.position.lineage
        with self._changed:
            if not self._is_own_head(head):
                return
            rows = self._get_rows()
            # A node that has missed a recovery does not end the wait for a later epoch's list.
            if lineage not in self._earlier_lineages:
                self._is_dirty |= lineage[2] != self._epoch or bool(
                    self._required.keys() - {lineage}
                )
                self._epoch = lineage[2]
                self._earlier_lineages = tuple((*lineage[:2], key) for key in head.earlier_epochs)
                self._required = {k: v for k, v in self._required.items() if k == lineage}
            if head.awaits_copies:
                if not self._awaits_copies():
                    self._first_waited_at = time.monotonic()
                self._waiting_position = removals.position
            self._add_requirement(removals)
            self._update_rows(rows.add_notices(removals))

    def set_own_withdrawals(self, pending_ids: IdRanges, removed_ids: IdRanges) -> None:
        """Guard `pending_ids` until the next call, and `removed_ids` for good."""
        position = self._create_position(None, 0)
        with self._changed:
            rows = self._get_rows().add_notices(HeadRemovals(position, position, removed_ids))
            self._update_rows(rows)
            self._pending_ids = pending_ids
            self._set_rows(self._rows)

    def require_version(self, version: int) -> None:
        """Pass no part below `version`, a retracting one, until a head says otherwise."""
        position = self._create_position(None, 0, version)
        with self._changed:
            self._add_requirement(HeadRemovals(position, position, IdRanges()))
            self._start_write()

    def _add_list(self, signed: SignedRemovedRows, ranges: IdRanges) -> None:
        old, owner = self._get_rows(), self._owner
        rows = old.add_list(signed, ranges)  # Without the lock, since it takes time.
        with self._changed:
            if self._get_rows() is not old:
                if self._owner != owner:
                    raise ValueError("the station has adopted another cluster or part type")
                rows = self._rows.add_list(signed, ranges)  # A head has added rows meanwhile.
            if (statement := rows.statement) and statement.unpublished:
                pages = self._pages | {statement.unpublished: statement.position.lineage}
                self._pages = dict(list(pages.items())[-_MAX_PAGE_COUNT:])
            self._update_rows(rows)

    def _accept_answer(self, answer: RemovedRowsAnswer) -> bool:
        if answer.head is not None:
            if not self._is_own_head(answer.head):
                raise ValueError("the signed head is of another cluster or part type")
            if answer.rows is not None:
                self._add_list(*answer.rows)
            self.observe_head(answer.head)
            self._observe_polled_head(answer.head)
        return self._awaits_copies() or not self._lacks_list()

    def _lacks_list(self) -> bool:
        positions = self._list_required_positions()
        return any(item.epoch and not self._rows.has_removals(item) for item in positions)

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
        await asyncio.gather(self._poll_lists(poller), self._report_positions())

    async def _report_positions(self) -> None:
        """The status names the stations that have not confirmed a removal."""
        reported: tuple[str | None, int] = self.get_position()
        while True:
            await asyncio.sleep(scale_timer(_REPORT_DELAY_SECONDS) * random.uniform(0.5, 1.5))
            if reported != (position := self.get_position()) and position[1] > 0:
                reported = position
                self.request_report()
                await asyncio.sleep(scale_timer(_REPORT_INTERVAL_SECONDS))

    async def _poll_lists(self, poller: RemovedRowPoller) -> None:
        while True:
            started_at, owner_ids = time.monotonic(), self._get_owner_ids()
            reported = self._reported
            wait_seconds = _POLL_SECONDS * random.uniform(0.8, 1.0)
            if not owner_ids[1]:
                await asyncio.sleep(_MIN_POLL_INTERVAL_SECONDS)
                continue
            if owner_ids != self._polled_owner:
                poller.discard_cursor()
            try:
                base = self._get_rows().signed_ranges
                await poller.poll_nodes(owner_ids[1], base, wait_seconds, self._accept_answer)
                if self._reported == reported:
                    self._reported = None
                self._record_poll(owner_ids)
            except Exception as error:  # The task must outlive any failure.
                if str(error) != self._poll_error:
                    is_expected = isinstance(error, RefbankError)
                    logger.info("no list of removed rows: %s", error, exc_info=not is_expected)
                self._poll_error = str(error)
                await asyncio.sleep(_RETRY_SECONDS * random.uniform(0.5, 1.0))
            await asyncio.sleep(0)
            while time.monotonic() < started_at + _MIN_POLL_INTERVAL_SECONDS:
                await asyncio.sleep(_URGENT_POLL_INTERVAL_SECONDS)
                if self._required_at > started_at and self._lacks_list():
                    break

    # The file

    def _start_write(self) -> None:
        """The caller holds the lock."""
        if self._is_dirty and not self._is_writing and not self._is_closed:
            with contextlib.suppress(RuntimeError):  # The program is exiting.
                self._writer.submit(self._write_file)
                self._is_writing = True

    def _store_state(self, state: _StoredState, newest: RemovalPosition) -> None:
        """The marker is last: without a list that reaches it, a restart passes no part."""
        unpaged = msgspec.structs.replace(state, pages=())
        if unpaged != self._reserved_state:  # A full disk causes retries, and each could tear it.
            self._sequence += 1
            content = msgspec.json.encode(msgspec.structs.replace(unpaged, sequence=self._sequence))
            with contextlib.suppress(OSError):
                write_reserved_file(self._path.with_suffix(_RESERVED_SUFFIX), content)
                self._reserved_state = unpaged
        try:
            write_state_file(self._path, msgspec.structs.replace(state, sequence=self._sequence))
        finally:
            if newest.epoch is not None and newest != self._marked:
                write_position_marker(self._path.parent, newest)
                self._marked = newest

    def _write_file(self) -> None:
        has_failed = False
        while True:
            with self._changed:
                self._is_dirty |= has_failed
                self._is_writing = self._is_dirty and not has_failed
                if not self._is_writing:
                    return
                rows, (cluster, part_type_id) = self._get_rows(), self._owner
                required, self._is_dirty = (
                    [item.position for item in self._required.values()],
                    False,
                )
                newest = self._create_position(*self.get_position())
                newest = next((item for item in required if item.lineage == newest.lineage), newest)
            state = _StoredState(
                cluster=cluster,
                part_type_id=part_type_id,
                rows=rows.encode(),
                required=tuple((position, 0.0) for position in required),
                pages=tuple(self._pages.items()),
                earlier_lineages=self._earlier_lineages,
            )
            try:
                self._store_state(state, newest)
            except OSError as error:  # The list in memory applies, and the next poll retries.
                logger.info("the list of removed rows is not stored: %s", error)
                has_failed = True
