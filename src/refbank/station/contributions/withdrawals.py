"""Withdraws approval batches: at once from later uploads, and then from the cluster's ledger.

The database lists the withdrawn batches, and each sync makes the ledger agree with that list. A
crash, an outage or a restore therefore only delays a withdrawal.
"""

from __future__ import annotations

import logging
from collections.abc import Iterable, Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from refbank.errors import (
    ContributionRejectedError,
    HeldForReviewError,
    NotFoundError,
    RefbankError,
)
from refbank.failpoints import trigger_failpoint
from refbank.protocol.ledger import ContributionRecord, Withdrawal, compute_contribution_id
from refbank.protocol.withdrawals import RowSelection
from refbank.station.contributions.near_copies import NearCopies
from refbank.station.contributions.outbox import Outbox, OutboxEntry
from refbank.station.contributions.reference_set import ReferenceSet
from refbank.station.contributions.row_origins import find_row_batch_ids
from refbank.station.database import Database
from refbank.station.part_type_client import PartTypeClient
from refbank.station.retraction_log import RetractionLog, repeat_withdrawals

logger = logging.getLogger(__name__)


def list_withdrawn_batches(database: Database) -> dict[int, str]:
    """Return the reason by batch ID."""
    return dict(database.run_query("SELECT batch_id, reason FROM withdrawals ORDER BY batch_id"))


class BatchWithdrawals:
    """The withdrawals of one sync, or of one call to `withdraw_batch`."""

    def __init__(
        self, database: Database, reference_set: ReferenceSet, bank: PartTypeClient
    ) -> None:
        self._database, self._reference_set, self._bank = database, reference_set, bank
        self._outbox, self._station_id = Outbox(database), database.read_properties().station_id
        self.error: RefbankError | None = None  # It delays withdrawals, but not uploads.

    def record_batch(self, batch_id: int, reason: str) -> None:
        """Durably keep the batch out of all uploads."""
        with self._database.open_transaction():
            statement = "INSERT OR IGNORE INTO withdrawals VALUES (?, ?, FALSE, 0, FALSE)"
            self._database.run_query(statement, batch_id, reason)
            self._reference_set.quarantine_batches([batch_id])
        trigger_failpoint("station-after-withdrawal-write")

    def list_entries(self, batch_id: int) -> list[OutboxEntry]:
        return [entry for entry in self._outbox.list_entries() if batch_id in entry.batch_ids]

    def _compute_id(self, entry: OutboxEntry) -> str:
        return compute_contribution_id(self._bank.part_type, self._station_id, entry.digest)

    def _find_row_batch_ids(self, entry: OutboxEntry) -> NDArray[np.int64]:
        dimension = self._database.read_properties().dimension or 1
        return find_row_batch_ids(self._reference_set, self._outbox, entry, dimension)

    def _send_withdrawal(self, batch_id: int, entries: Sequence[OutboxEntry]) -> list[str]:
        """The cluster adds the rows that it knows to be the batch's. Return the affected IDs."""
        selections = [
            RowSelection(
                contribution_id=self._compute_id(entry),
                row_indices=tuple(
                    np.flatnonzero(self._find_row_batch_ids(entry) == batch_id).tolist()
                ),
            )
            for entry in entries
        ]
        result = self._bank.client.withdraw_rows(
            self._bank.part_type,
            selections,
            reason=list_withdrawn_batches(self._database)[batch_id],
            approval=self._reference_set.read_approval(batch_id),
            timeout_seconds=self._bank.timeout_seconds,
        )
        for entry in entries:
            if self._compute_id(entry) in (*result.contribution_ids, *result.held_ids):
                self._store_withdrawn_ids(entry, {batch_id, *entry.withdrawn_batch_ids})
        return result.contribution_ids

    def _store_withdrawn_ids(self, entry: OutboxEntry, batch_ids: Iterable[int]) -> None:
        if (ordered_ids := sorted(batch_ids)) != entry.withdrawn_batch_ids:
            entry.withdrawn_batch_ids = ordered_ids
            self._outbox.write_entry(entry)

    def _is_stored(self, entry: OutboxEntry) -> bool:
        """Ask the cluster, since an acknowledgement may have been lost, or a restore the entry."""
        bank = self._bank
        try:
            bank.client.get_contribution(
                bank.part_type, self._compute_id(entry), timeout_seconds=bank.timeout_seconds
            )
        except HeldForReviewError:
            pass
        except (NotFoundError, ContributionRejectedError):
            return False
        return True

    def withdraw_batch(self, batch_id: int) -> list[str]:
        """Withdraw a recorded batch from the cluster. Return the affected contributions."""
        entries = list(filter(self._is_stored, self.list_entries(batch_id)))
        return self._send_withdrawal(batch_id, entries)

    def _find_batch_ids(self, withdrawal: Withdrawal, entry: OutboxEntry | None) -> set[int]:
        """Return this disk's batches behind a withdrawal, which may be an administrator's."""
        if (approval := withdrawal.approval) is not None:
            own = self._reference_set.read_approval(approval.batch_id)
            is_in_entry = entry is not None and approval.batch_id in entry.batch_ids
            has_times = None not in (own.approved_at, approval.approved_at)
            if own.matches(approval) and (is_in_entry or has_times):
                return {approval.batch_id}
        if entry is None:
            return set()
        batch_ids = self._find_row_batch_ids(entry)[list(withdrawal.row_indices)]
        return set(batch_ids[batch_ids > 0].tolist())

    def adopt_withdrawals(
        self, records: Mapping[str, ContributionRecord], log: RetractionLog
    ) -> None:
        """Record the batches whose rows the ledger withdraws, or did before a restore."""
        entries = {entry.digest: entry for entry in self._outbox.list_entries()}
        withdrawn_ids = set(list_withdrawn_batches(self._database))
        for digest in {*log.withdrawals, *(key for key, r in records.items() if r.withdrawals)}:
            record, entry = records.get(digest), entries.get(digest)
            current = record.withdrawals if record else ()
            for withdrawal in {*log.withdrawals.get(digest, ()), *current}:
                for batch_id in self._find_batch_ids(withdrawal, entry) - withdrawn_ids:
                    logger.warning("batch_id=%d is withdrawn: %s", batch_id, withdrawal.reason)
                    self.record_batch(batch_id, withdrawal.reason)

    def complete_withdrawals(
        self, records: Mapping[str, ContributionRecord], log: RetractionLog
    ) -> None:
        """Send what `records`, which are by digest, and the held uploads still lack."""
        withdrawn_ids = set(list_withdrawn_batches(self._database))
        due_entries: dict[int, list[OutboxEntry]] = {}  # by batch ID
        for entry in self._outbox.list_entries() if withdrawn_ids else ():
            if (record := records.get(entry.digest)) is not None and record.retraction is None:
                approvals = (item.approval for item in record.withdrawals)
                self._store_withdrawn_ids(entry, {item.batch_id for item in approvals if item})
            elif entry.review_state != "held":
                continue
            for batch_id in withdrawn_ids.intersection(entry.batch_ids) - {
                *entry.withdrawn_batch_ids
            }:
                due_entries.setdefault(batch_id, []).append(entry)
        if self.error is not None:
            return
        try:
            for batch_id, entries in due_entries.items():
                self._send_withdrawal(batch_id, entries)
            for digest in log.withdrawals.keys() & records.keys():
                repeat_withdrawals(
                    self._bank.client,
                    records[digest],
                    log.withdrawals[digest],
                    self._bank.timeout_seconds,
                )
        except RefbankError as error:
            logger.error("a withdrawal is not recorded, and the next sync repeats it: %s", error)
            self.error = error

    def mark_near_copies(self) -> None:
        """No upload may start before this has returned."""
        statement = "SELECT batch_id FROM withdrawals WHERE NOT has_marked_copies"
        for (batch_id,) in self._database.run_query(statement):
            NearCopies(self._reference_set, self._outbox, self._bank).mark_copies(batch_id)
            statement = "UPDATE withdrawals SET has_marked_copies = TRUE WHERE batch_id = ?"
            self._database.run_query(statement, batch_id)
