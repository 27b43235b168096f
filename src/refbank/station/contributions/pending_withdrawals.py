"""A station's withdrawals, from their request until its removal guard has their rows.

The database and the next sync would complete each of them, but that sync may be an hour away.
"""

from __future__ import annotations

import contextlib
import dataclasses
import logging
import math
import threading
import time
from collections.abc import Callable, Collection, Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from refbank.errors import NotFoundError, OverloadedError, UnavailableError
from refbank.protocol.call_options import CallOptions
from refbank.protocol.id_ranges import IdRanges
from refbank.protocol.identity import get_cluster_id
from refbank.protocol.origins import Approval
from refbank.protocol.withdrawals import RowSelection
from refbank.station.calibration.held_out_parts import HeldOutParts
from refbank.station.cluster_binding import ClusterBinding
from refbank.station.contributions.ledger_reader import StationLedger
from refbank.station.contributions.outbox import Outbox, OutboxEntry
from refbank.station.contributions.reference_set import ReferenceSet
from refbank.station.contributions.row_origins import read_row_origins
from refbank.station.part_type_client import PartTypeClient
from refbank.station.state_files import read_state_file, write_state_file
from refbank.system.conditions import InterruptibleCondition
from refbank.vectors import Vectors

_RETRY_SECONDS = 2.0  # in an outage
_REFUSED_RETRY_SECONDS = 30.0
_TIMEOUT_SECONDS, _CLOSING_SECONDS = 10.0, 2.0

logger = logging.getLogger(__name__)


class PendingWithdrawal(msgspec.Struct, frozen=True, kw_only=True):
    approval: Approval
    reason: str
    selections: tuple[RowSelection, ...]  # in the uploads that the cluster is known to have
    may_be_uploaded: bool
    after_version: int  # A later one applies it.


class _BatchRows(NamedTuple):
    """What the disk knows of a batch's rows in the bank."""

    vector_ids: IdRanges  # in uploads whose vectors have expired
    queued: list[Vectors]  # in the other uploads
    patches: list[Vectors]  # all of the batch's, if any of them may be in an unknown upload

    def select_vectors(self, parts: HeldOutParts | None) -> list[Vectors]:
        """A patch that the calibration `parts` share is no defect, and its row is any batch's."""
        patches = [
            rows[~parts.find_common_patches(rows)] if parts else rows for rows in self.patches
        ]
        return [rows for rows in (*self.queued, *patches) if len(rows)]


class PendingWithdrawals:
    """Thread-safe. It retries on a thread of its own, which needs no lock of a sync."""

    def __init__(
        self,
        directory: Path,
        bank: PartTypeClient,
        station_id: str,
        binding: ClusterBinding,
        reference_set: ReferenceSet,
        outbox: Outbox,
        set_guarded_ids: Callable[[IdRanges, IdRanges], None],
    ) -> None:
        """`set_guarded_ids` gets the pending rows' IDs, and some that the cluster has removed."""
        self._path, self._binding = directory / "pending-withdrawals", binding
        self._bank = dataclasses.replace(bank, timeout_seconds=_TIMEOUT_SECONDS)
        self._station_id, self._reference_set, self._outbox = station_id, reference_set, outbox
        self._set_guarded_ids, self._changed = set_guarded_ids, InterruptibleCondition()
        self._file_lock, self._is_closed = threading.Lock(), False  # No verdict waits for it.
        self._items = read_state_file(self._path, dict[int, PendingWithdrawal]) or {}
        self._rows = {batch_id: self._read_rows(item) for batch_id, item in self._items.items()}
        # Each batch's vector IDs, and the digests of the versions that were searched for them.
        self._found: dict[int, tuple[IdRanges, frozenset[str]]] = {}
        self._sent_ids: frozenset[int] = frozenset()
        self._due_times: dict[int, float] = {}  # of each next attempt; infinite during a call's own
        self._thread: threading.Thread | None = None  # It runs only while some are pending.
        self._is_stopping = False
        self.error: str | None = None  # why the cluster lacks a withdrawal of uploaded rows
        self.request_report: Callable[[], None] = lambda: None

    def start(self) -> None:
        with self._changed:
            if self._items and self._thread is None and not self._is_stopping:
                thread = threading.Thread(
                    target=self._run_loop, name="refbank-withdrawals", daemon=True
                )
                thread.start()
                self._thread = thread
            self._changed.notify_all()

    def close(self) -> None:
        """An attempt in an outage is abandoned. It then writes nothing."""
        with self._changed:
            self._is_stopping, thread = True, self._thread
            self._changed.notify_all()
        if thread is not None:
            thread.join(_CLOSING_SECONDS)
        with self._file_lock:
            self._is_closed = True

    def _read_vector_ids(self, entry: OutboxEntry, first_id: int, batch_id: int) -> IdRanges:
        """Return those of the whole upload if only the cluster still knows the batch's rows."""
        batch_ids = read_row_origins(self._reference_set, self._outbox, entry)[1]["batch_id"]
        row_count = self._outbox.count_rows(entry)
        if len(batch_ids) < row_count:
            return IdRanges.from_ranges([first_id], [first_id + row_count])
        return IdRanges.from_ids(first_id + np.flatnonzero(np.isin(batch_ids, [0, batch_id])))

    def _read_rows(self, item: PendingWithdrawal) -> _BatchRows | None:
        """Return at least the batch's uploaded rows, as far as the disk still knows them."""
        if not item.may_be_uploaded:
            return None
        outbox, batch_id, vector_ids, queued = self._outbox, item.approval.batch_id, IdRanges(), []
        entries = [entry for entry in outbox.list_entries() if batch_id in entry.batch_ids]
        is_complete = bool(entries)
        for entry in entries:
            if (vectors := outbox.read_all_vectors(entry)) is not None:
                queued.append(vectors[outbox.read_batch_ids(entry) == batch_id])
            elif entry.first_vector_id is not None:
                vector_ids |= self._read_vector_ids(entry, entry.first_vector_id, batch_id)
            else:
                is_complete = False
        segments = () if is_complete else self._reference_set.read_all_patches([batch_id])
        return _BatchRows(vector_ids, queued, [patches for _, patches in segments])

    def _write_file(self) -> None:
        with self._file_lock, contextlib.suppress(OSError):  # The database has them too.
            if not self._is_closed:
                write_state_file(self._path, self._items)

    def list_reasons(self) -> dict[int, str]:
        return {batch_id: item.reason for batch_id, item in self._items.items()}

    @contextlib.contextmanager
    def track_call(self, item: PendingWithdrawal) -> Iterator[None]:
        """The block sends `item` itself, and retries start only if it fails."""
        batch_id, failure = item.approval.batch_id, None
        with self._changed:
            self._due_times[batch_id] = math.inf
        try:
            self.add_withdrawal(item)
            yield
        except BaseException as error:
            failure = error
            raise
        finally:
            self.record_attempt([batch_id], failure)

    def add_withdrawal(self, item: PendingWithdrawal) -> None:
        batch_id = item.approval.batch_id
        rows = self._read_rows(item)
        with self._changed:
            self._rows = self._rows | {batch_id: rows}
            self._items = self._items | {batch_id: item}
        self._write_file()
        self.start()

    def record_attempt(self, batch_ids: Collection[int], error: BaseException | None) -> None:
        """A call or a sync has sent them, or has failed with `error`."""
        with self._changed:
            is_outage = isinstance(error, UnavailableError) and not isinstance(
                error, OverloadedError
            )
            seconds = _RETRY_SECONDS if is_outage else _REFUSED_RETRY_SECONDS
            due_at = 0.0 if error is None else time.monotonic() + seconds
            self._due_times |= dict.fromkeys(batch_ids, due_at)
            self._changed.notify_all()
            if error is None:
                self._sent_ids |= self._items.keys() & batch_ids
            uploaded_ids = {key for key, item in self._items.items() if item.may_be_uploaded}
            previous = self.error
            if not (unsent_ids := sorted(uploaded_ids - self._sent_ids)):
                self.error = None
            elif error is not None:
                self.error = f"the cluster lacks the withdrawal of batch_ids={unsent_ids}: {error}"
        if (previous is None) != (self.error is None):
            self.request_report()

    def _update_guard(self, removed_ids: IdRanges) -> None:
        """The caller holds the lock."""
        pending_ids = IdRanges()
        for ranges, _ in self._found.values():
            pending_ids |= ranges
        self._set_guarded_ids(pending_ids, removed_ids)

    def guard_version(
        self,
        bank: PartTypeClient,
        version: int,
        digest: str,
        parts: HeldOutParts | None,
        options: CallOptions,
    ) -> None:
        """Give the guard the pending rows of a version. Raises UnavailableError.

        The station may not have seen their IDs, so in an outage it finds them by their values.
        """
        for batch_id, rows in self._rows.items():
            if rows is None or digest in self._found.get(batch_id, (None, ()))[1]:
                continue
            found_ids = rows.vector_ids
            if arrays := rows.select_vectors(parts):
                vectors = np.concatenate(arrays)
                result = bank.limit_timeout(options).score_patches(vectors, version=version)
                found_ids |= IdRanges.from_ids(result.vector_ids[result.distances == 0])
            with self._changed:
                if batch_id in self._items:
                    ranges, digests = self._found.get(batch_id, (IdRanges(), frozenset()))
                    ranges |= found_ids
                    self._found[batch_id] = ranges, digests
                    self._update_guard(IdRanges())  # before another verdict can skip the search
                    self._found[batch_id] = ranges, digests | {digest}

    def _send_withdrawal(self, item: PendingWithdrawal) -> None:
        client, name, approval = self._bank.client, self._bank.part_type, item.approval
        if item.selections:
            with contextlib.suppress(NotFoundError):  # After a restore, a sync resends the uploads.
                client.withdraw_rows(
                    name,
                    item.selections,
                    reason=item.reason,
                    approval=approval,
                    timeout_seconds=_TIMEOUT_SECONDS,
                )
        if approval.identity is not None:
            client.record_withdrawn_approval(
                name, self._station_id, approval, timeout_seconds=_TIMEOUT_SECONDS
            )

    def _read_removed_ids(self, item: PendingWithdrawal) -> IdRanges:
        ledger = StationLedger(self._bank.part_type, self._station_id)
        if item.may_be_uploaded:
            records = self._bank.list_changes(self._station_id, item.after_version)
            ledger.records = {record.receipt.digest: record for record in records}
        return IdRanges.from_ids(ledger.list_pending_removals(0))

    def _try_withdrawal(self, batch_id: int, item: PendingWithdrawal) -> IdRanges:
        """Return the station's recently removed rows, once those include the batch's."""
        bank = self._bank
        observed = bank.client.fetch_cluster_identity(timeout_seconds=_TIMEOUT_SECONDS)
        if observed.cluster_id != get_cluster_id(self._binding.identity):
            raise UnavailableError(f"the station has not adopted cluster_id={observed.cluster_id}")
        try:
            bank.client.get_part_type(
                bank.part_type, part_type_id=bank.part_type_id, timeout_seconds=_TIMEOUT_SECONDS
            )
        except NotFoundError:  # The part type is deleted, or a sync resends what it has lost.
            self.record_attempt([batch_id], None)
            return IdRanges()
        if batch_id not in self._sent_ids:
            self._send_withdrawal(item)
            self.record_attempt([batch_id], None)
        return self._read_removed_ids(item)

    def _complete_withdrawal(self, batch_id: int, item: PendingWithdrawal) -> None:
        try:
            removed_ids = self._try_withdrawal(batch_id, item)
        except Exception as error:  # The thread must outlive any failure.
            logger.info("the withdrawal of batch_id=%d is pending: %r", batch_id, error)
            self.record_attempt([batch_id], error)
            return
        with self._changed:
            self._found.pop(batch_id, None)
            self._update_guard(removed_ids)
            self._items = {key: item for key, item in self._items.items() if key != batch_id}
            self._rows = {key: rows for key, rows in self._rows.items() if key != batch_id}
            self._sent_ids -= {batch_id}
            self._due_times.pop(batch_id, None)
        self._write_file()

    def _wait_for_due_item(self) -> tuple[int, PendingWithdrawal] | None:
        """Return None if the thread should end."""
        with self._changed:
            while self._items:
                due_at, batch_id = min((self._due_times.get(key, 0.0), key) for key in self._items)
                if due_at <= time.monotonic() and not self._is_closed:
                    self._due_times[batch_id] = time.monotonic() + _RETRY_SECONDS
                    return batch_id, self._items[batch_id]
                if self._is_stopping:
                    break
                self._changed.wait(min(due_at - time.monotonic(), _REFUSED_RETRY_SECONDS))
            self._thread = None
        return None

    def _run_loop(self) -> None:
        while due := self._wait_for_due_item():
            self._complete_withdrawal(*due)
