"""Withdraws approval batches: at once from later uploads, and then from the cluster's ledger.

The database lists the withdrawn batches and rows, and each sync makes the ledger agree with those
lists. A crash, an outage or a restore therefore only delays a withdrawal.
"""

from __future__ import annotations

import contextlib
import logging
from collections.abc import Collection, Hashable, Iterable, Iterator, Mapping

import msgspec
import numpy as np

from refbank.errors import (
    InvalidInputError,
    NotFoundError,
    OverloadedError,
    RefbankError,
    UnavailableError,
)
from refbank.failpoints import trigger_failpoint
from refbank.protocol.ledger import Withdrawal
from refbank.protocol.removals import resolve_removals, select_withdrawals, unite_removals
from refbank.protocol.withdrawals import MAX_WITHDRAWN_ROW_COUNT, RowSelection, WithdrawalResult
from refbank.station.contributions.ledger_reader import StationLedger
from refbank.station.contributions.outbox import Fingerprints, Outbox, OutboxEntry
from refbank.station.contributions.quarantine import Quarantine
from refbank.station.contributions.reference_set import PatchOrigins, ReferenceSet
from refbank.station.contributions.row_origins import create_origins, read_row_origins
from refbank.station.contributions.untracked_contributions import ForeignContributions
from refbank.station.database import Database
from refbank.station.part_type_client import PartTypeClient
from refbank.station.retraction_log import RetractionLog, repeat_withdrawal

_ANNOUNCED_BATCH_COUNT = 256  # The cluster lists four times as many for each station ID.

_Uploads = dict[str, OutboxEntry | None]  # by digest; None for a foreign one

logger = logging.getLogger(__name__)


def list_withdrawn_batches(database: Database) -> dict[int, str]:
    """Return the reason by batch ID."""
    return dict(database.run_query("SELECT batch_id, reason FROM withdrawals ORDER BY batch_id"))


def list_row_withdrawals(database: Database) -> dict[str, set[Withdrawal]]:
    """Return the withdrawals that name no batch of this disk, by their upload's digest."""
    withdrawals: dict[str, set[Withdrawal]] = {}
    for digest, encoded in database.run_query("SELECT digest, encoded FROM row_withdrawals"):
        withdrawals.setdefault(digest, set()).add(msgspec.json.decode(encoded, type=Withdrawal))
    return withdrawals


class BatchWithdrawals:
    """The withdrawals of one sync, or of one call to `withdraw_batch`."""

    def __init__(
        self,
        database: Database,
        reference_set: ReferenceSet,
        bank: PartTypeClient,
        ledger: StationLedger,
        log: RetractionLog,
    ) -> None:
        self._database, self._reference_set, self._bank = database, reference_set, bank
        self._ledger, self._log, self._outbox = ledger, log, Outbox(database)
        self._foreign = ForeignContributions(database, reference_set)
        self.error: RefbankError | None = None  # It does not end the sync.
        self._is_cluster_unavailable = False
        self._overloaded_keys: set[Hashable] = set()  # of requests that wait for the next sync

    def has_delayed_requests(self) -> bool:
        """Return whether a request has failed that a later sync can complete."""
        return self._is_cluster_unavailable or bool(self._overloaded_keys)

    def list_entries(self, batch_id: int) -> list[OutboxEntry]:
        return [entry for entry in self._outbox.list_entries() if batch_id in entry.batch_ids]

    def _read_uploaded_rows(self, entry: OutboxEntry) -> tuple[Fingerprints, PatchOrigins]:
        """Return one item for each uploaded row, or none if the row indices are unknown."""
        fingerprints, origins = read_row_origins(self._reference_set, self._outbox, entry)
        dimension = self._database.read_properties().dimension or 1
        count = len(origins) if 4 * dimension * len(origins) == entry.byte_count else 0
        return fingerprints[:count], origins[:count]

    def _list_row_indices(self, entry: OutboxEntry, batch_id: int) -> tuple[int, ...]:
        batch_ids = self._read_uploaded_rows(entry)[1]["batch_id"]
        return tuple(np.flatnonzero(batch_ids == batch_id).tolist())

    def check_row_count(self, batch_id: int) -> None:
        """Refuse a batch that one version cannot remove, before anything is recorded."""
        entries = [e for e in self.list_entries(batch_id) if e.is_stored()]
        row_count = sum(len(self._list_row_indices(entry, batch_id)) for entry in entries)
        if row_count > MAX_WITHDRAWN_ROW_COUNT:
            contribution_ids = [self._ledger.compute_id(entry.digest) for entry in entries]
            raise InvalidInputError(
                f"batch_id={batch_id} has {row_count} uploaded rows, and a withdrawal's limit is "
                f"{MAX_WITHDRAWN_ROW_COUNT}; retract or reject {contribution_ids} instead"
            )

    def record_batch(self, batch_id: int, reason: str) -> None:
        """Durably keep the batch out of all uploads."""
        with self._database.open_transaction():
            self._database.run_query(
                "INSERT OR IGNORE INTO withdrawals VALUES (?, ?, FALSE, ?, FALSE)",
                batch_id,
                reason,
                self._reference_set.read_last_batch_id(),
            )
            self._reference_set.quarantine_batches([batch_id])
        trigger_failpoint("station-after-withdrawal-write")

    def _find_uploads(self, batch_ids: Collection[int]) -> dict[int, _Uploads]:
        """Return the acknowledged or held uploads with rows of each batch."""
        uploads: dict[int, _Uploads] = {batch_id: {} for batch_id in batch_ids}
        if not uploads:
            return uploads
        ledger, first_batch_id = self._ledger, min(batch_ids)
        candidates = [
            foreign
            for digest, foreign in self._foreign.list_contributions().items()
            if first_batch_id <= foreign.last_batch_id and ledger.is_stored(digest)
        ]
        for foreign in candidates:
            if record := ledger.records.get(foreign.digest):
                self._foreign.identify_batches(foreign, self._bank, record)
        try:
            for batch_id in batch_ids:
                self._foreign.identify_equal_rows(batch_id, self._bank, ledger, candidates)
        except UnavailableError as error:  # The known rows are withdrawn meanwhile.
            self.error = error
        for foreign in candidates:
            for batch_id in uploads.keys() & foreign.batch_ids:
                uploads[batch_id][foreign.digest] = None
        for entry in self._outbox.list_entries():
            is_held = entry.review_state == "held" and entry.digest not in ledger
            if is_held or ledger.is_stored(entry.digest):
                for batch_id in uploads.keys() & entry.batch_ids:
                    uploads[batch_id][entry.digest] = entry
        return uploads

    def _send_withdrawal(self, batch_id: int, uploads: _Uploads) -> WithdrawalResult:
        """The cluster adds the rows that it knows to be the batch's."""
        foreign = self._foreign.list_contributions()
        selections = [
            RowSelection(
                contribution_id=self._ledger.compute_id(digest),
                row_indices=self._list_row_indices(entry, batch_id)
                if entry
                else tuple(foreign[digest].equal_rows.get(batch_id, ())),
            )
            for digest, entry in uploads.items()
        ]
        result = self._bank.client.withdraw_rows(
            self._bank.part_type,
            selections,
            reason=list_withdrawn_batches(self._database)[batch_id],
            approval=self._reference_set.read_approval(batch_id),
            timeout_seconds=self._bank.timeout_seconds,
        )
        for digest, entry in uploads.items():
            if self._ledger.compute_id(digest) in (*result.contribution_ids, *result.held_ids):
                self._store_completion(entry, batch_id, True)
        return result

    def _store_completion(self, entry: OutboxEntry | None, batch_id: int, is_done: bool) -> None:
        if entry is not None and is_done != (batch_id in entry.withdrawn_batch_ids):
            entry.withdrawn_batch_ids = sorted({*entry.withdrawn_batch_ids} ^ {batch_id})
            self._outbox.write_entry(entry)

    def withdraw_batch(self, batch_id: int) -> list[str]:
        """Withdraw a recorded batch from its uploads. Return the affected contributions."""
        uploads = self._find_uploads([batch_id])[batch_id]
        result = self._send_withdrawal(batch_id, uploads)
        self.announce_batch(batch_id)
        if self.error is not None:
            raise self.error
        found_ids = {*result.contribution_ids, *result.held_ids}
        records = self._ledger.records.values()
        found_ids |= {record.receipt.contribution_id for record in records if record.retraction}
        own_ids = {self._ledger.compute_id(digest) for digest, entry in uploads.items() if entry}
        if missing_ids := sorted(own_ids - found_ids):
            raise NotFoundError(
                f"batch_id={batch_id} is withdrawn at the station, but neither the station nor the "
                f"cluster can identify its rows in {missing_ids}; retract those contributions"
            )
        return result.contribution_ids

    def announce_batch(self, batch_id: int) -> None:
        """Withdraw it also from delayed uploads, and from those of this disk's other states."""
        approval, bank = self._reference_set.read_approval(batch_id), self._bank
        is_known = any(map(approval.is_same_batch, self._ledger.withdrawn_approvals))
        if approval.identity is not None and not is_known:
            station_id = self._database.read_properties().station_id
            bank.client.record_withdrawn_approval(
                bank.part_type, station_id, approval, timeout_seconds=bank.timeout_seconds
            )

    def list_selections(self, batch_id: int) -> tuple[RowSelection, ...]:
        """Return the batch's rows in the uploads that this disk knows to be stored."""
        return tuple(
            RowSelection(
                contribution_id=self._ledger.compute_id(entry.digest),
                row_indices=self._list_row_indices(entry, batch_id),
            )
            for entry in self.list_entries(batch_id)
            if entry.is_stored()
        )

    def _find_named_batch(self, item: Withdrawal, entries: Iterable[OutboxEntry]) -> int | None:
        """Return this disk's batch that `item` names. `entries` have its upload's digest."""
        if (approval := item.approval) is None:
            return None
        own = self._reference_set.read_approval(approval.batch_id)
        is_in_entry = any(approval.batch_id in entry.batch_ids for entry in entries)
        is_own = own.matches(approval) if is_in_entry else own.is_same_batch(approval)
        return approval.batch_id if is_own else None

    def _lacks_origins(self, digest: str, item: Withdrawal) -> bool:
        """Return whether the cluster could name only a row, and not its batch."""
        record, bank = self._ledger.records.get(digest), self._bank
        if item.approval is not None or record is None or record.first_vector_id is None:
            return False
        vector_id = record.first_vector_id + item.row_indices[0]
        trace = bank.client.trace_vector(
            bank.part_type, vector_id, timeout_seconds=bank.timeout_seconds
        )
        return trace.origin is None

    def _find_rows(self, item: Withdrawal, entry: OutboxEntry) -> tuple[Fingerprints, set[int]]:
        """Return the fingerprints and batch IDs of the withdrawn rows, as far as known."""
        fingerprints, origins = self._read_uploaded_rows(entry)
        indices = list(item.row_indices if len(origins) else ())
        return fingerprints[indices], set(origins["batch_id"][indices].tolist()) - {0}

    def _record_rows(self, digest: str, item: Withdrawal, entries: Iterable[OutboxEntry]) -> None:
        """Durably keep the rows out of all uploads, and their batches if the upload named none."""
        for entry in entries:
            fingerprints, batch_ids = self._find_rows(item, entry)
            Quarantine(self._reference_set, self._outbox).quarantine_rows(fingerprints, batch_ids)
            for batch_id in batch_ids if self._lacks_origins(digest, item) else ():
                self.record_batch(batch_id, item.reason)
        self._database.run_query(
            "INSERT OR IGNORE INTO row_withdrawals VALUES (?, ?, ?, FALSE, ?)",
            item.withdrawal_id,
            digest,
            self._reference_set.read_last_batch_id(),
            msgspec.json.encode(item),
        )

    def adopt_withdrawals(self, *lost: Mapping[str, Iterable[Withdrawal]]) -> None:
        """Record the batches and rows that the cluster withdraws, or did before a restore."""
        withdrawals = _merge_withdrawals(
            self._log.withdrawals, self._ledger.list_withdrawals(), *lost
        )
        entries: dict[str, list[OutboxEntry]] = {digest: [] for digest in withdrawals}
        for entry in self._outbox.list_entries() if withdrawals else ():
            entries.get(entry.digest, []).append(entry)
        batch_ids = set(list_withdrawn_batches(self._database))
        for approval in self._ledger.withdrawn_approvals:
            own = self._reference_set.read_approval(approval.batch_id)
            if own.batch_id not in batch_ids and own.is_same_batch(approval):
                self.record_batch(own.batch_id, "withdrawn on a later state of the station's disk")
        statement = "SELECT withdrawal_id FROM row_withdrawals"
        recorded_ids = {key for (key,) in self._database.run_query(statement)}
        for digest, items in withdrawals.items():
            for item in (item for item in items if item.withdrawal_id not in recorded_ids):
                batch_id = self._find_named_batch(item, entries[digest])
                if batch_id is not None and batch_id not in batch_ids:
                    logger.warning("batch_id=%d is withdrawn: %s", batch_id, item.reason)
                    self.record_batch(batch_id, item.reason)
                # Equal summaries of different batches share one contribution.
                others = [entry for entry in entries[digest] if batch_id not in entry.batch_ids]
                if batch_id is None or others:
                    self._record_rows(digest, item, others)

    def _list_resent_withdrawals(self) -> dict[str, tuple[Withdrawal, ...]]:
        """Resolve those of lost uploads for their partial resends, as a cluster with both does."""
        withdrawals, ledger, resent = list_row_withdrawals(self._database), self._ledger, {}
        for entry in self._outbox.list_entries() if withdrawals else ():
            items = [item for key in entry.superset_digests for item in withdrawals.get(key, ())]
            if items and ledger.is_stored(entry.digest):
                origins = create_origins(self._reference_set, self._outbox, entry)
                upload = ledger.describe_upload(entry.digest, origins)
                resent[entry.digest] = select_withdrawals(
                    resolve_removals(unite_removals(items), upload)
                )
        return resent

    def _may_send(self, key: Hashable) -> bool:
        return not self._is_cluster_unavailable and key not in self._overloaded_keys

    @contextlib.contextmanager
    def _record_failure(self, key: Hashable) -> Iterator[None]:
        try:
            yield
        except RefbankError as error:
            logger.error("a withdrawal is not recorded, and the next sync repeats it: %s", error)
            self.error = error
            if isinstance(error, OverloadedError):  # The cluster may accept a smaller withdrawal.
                self._overloaded_keys.add(key)
            elif isinstance(error, UnavailableError):
                self._is_cluster_unavailable = True

    def complete_withdrawals(self) -> bool:
        """Send what the cluster still lacks, and return whether it has accepted a batch.

        A refused withdrawal delays no other.
        """
        stored, has_sent = self._ledger.list_withdrawals(), False
        for batch_id, uploads in self._find_uploads(list_withdrawn_batches(self._database)).items():
            approval, due = self._reference_set.read_approval(batch_id), {}
            for digest, entry in uploads.items():
                record, items = self._ledger.records.get(digest), stored.get(digest, ())
                is_done = any(item.approval and item.approval.matches(approval) for item in items)
                self._store_completion(entry, batch_id, is_done)
                if not is_done and not (record and record.retracted_version):
                    due[digest] = entry
            if due and self._may_send(batch_id):
                with self._record_failure(batch_id):
                    self._send_withdrawal(batch_id, due)
                    has_sent = True
        known = _merge_withdrawals(
            self._log.withdrawals,
            list_row_withdrawals(self._database),
            self._list_resent_withdrawals(),
        )
        # A held upload gets them too, since its approval may precede the next sync.
        for digest in filter(self._ledger.is_stored, known):
            record, bank = self._ledger.records.get(digest), self._bank
            for item in () if record and record.retracted_version else known[digest]:
                if self._may_send(item.withdrawal_id):
                    with self._record_failure(item.withdrawal_id):
                        repeat_withdrawal(
                            bank.client,
                            bank.part_type,
                            item,
                            stored.get(digest, ()),
                            bank.timeout_seconds,
                        )
        newest_ids = list(list_withdrawn_batches(self._database))[-_ANNOUNCED_BATCH_COUNT:]
        key = "announcements"
        with self._record_failure(key):
            for batch_id in newest_ids if self._may_send(key) else ():
                self.announce_batch(batch_id)
        return has_sent


def _merge_withdrawals(*sources: Mapping[str, Iterable[Withdrawal]]) -> dict[str, set[Withdrawal]]:
    merged: dict[str, set[Withdrawal]] = {}
    for source in sources:
        for digest, items in source.items():
            merged.setdefault(digest, set()).update(items)
    return merged
