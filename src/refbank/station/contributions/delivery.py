"""Reconciles the outbox with the ledger: sends, resends, renumbers and quarantines."""

from __future__ import annotations

import logging

import numpy as np

from refbank.errors import (
    ConflictError,
    ContributionRejectedError,
    HeldForReviewError,
    NotFoundError,
    ReviewError,
    ReviewQuotaError,
)
from refbank.failpoints import trigger_failpoint
from refbank.protocol.ledger import ContributionRecord, Receipt, compute_contribution_id
from refbank.protocol.manifests import Manifest
from refbank.station.contributions.ledger_reader import LedgerReader
from refbank.station.contributions.lost_entries import rebuild_entry
from refbank.station.contributions.outbox import Outbox, OutboxEntry
from refbank.station.contributions.quarantine import Neighborhood, Quarantine, measure_novelties
from refbank.station.contributions.reference_set import ReferenceSet
from refbank.station.contributions.row_origins import create_origins
from refbank.station.contributions.summary import POOL_BYTES
from refbank.station.contributions.untracked_contributions import (
    ForeignContribution,
    ForeignContributions,
)
from refbank.station.contributions.withdrawals import BatchWithdrawals
from refbank.station.database import Database
from refbank.station.part_type_client import PartTypeClient
from refbank.station.retraction_log import RetractionLog, repeat_retraction
from refbank.vectors import Vectors, compute_vectors_digest

_Records = dict[str, ContributionRecord]  # by digest

logger = logging.getLogger(__name__)


class Delivery:
    """The exchange of one sync. Every step is idempotent, so a crash between two is harmless."""

    def __init__(
        self,
        database: Database,
        reference_set: ReferenceSet,
        bank: PartTypeClient,
        retractions: RetractionLog,
        now: float,
    ) -> None:
        self._retractions = retractions
        self._database, self._reference_set, self._bank = database, reference_set, bank
        self._outbox, self._now = Outbox(database), now
        self._quarantine = Quarantine(reference_set, self._outbox)
        self.withdrawals = BatchWithdrawals(database, reference_set, bank)
        self._foreign = ForeignContributions(database, reference_set.last_batch_id_at_open)
        self._station_id = database.read_properties().station_id
        self._head_version = 0
        self._is_review_quota_full = False
        self.min_sequence = 1  # above every sequence that the ledger is known to hold
        self.receipts: list[Receipt] = []

    def reconcile_ledger(self, ledger: LedgerReader, head: Manifest | None) -> None:
        """Learn which entries are acknowledged, retracted or reviewed, and which are lost."""
        self._head_version = head.version if head else 0
        listed = ledger.read_records(self._bank, self._station_id, head)
        # The digest also identifies an entry whose acknowledgement was lost.
        records = {record.receipt.digest: record for record in listed}
        self._apply_records(records, starts_sync=True)
        for entry_id in [
            e.entry_id for e in self._outbox.list_entries() if e.digest not in records
        ]:
            entry = self._outbox.read_entry(entry_id)
            if entry.review_state == "held":
                self._poll_review(entry)
            elif entry.receipt is not None and not entry.is_retracted:
                self._prepare_resend(entry)
        self.withdrawals.complete_withdrawals(records, self._retractions)
        self.withdrawals.mark_near_copies()

    def _list_retracted_digests(self, entries: list[OutboxEntry]) -> set[str]:
        """A digest names one contribution in every restored cluster, whatever its receipt."""
        foreign = self._foreign.list_contributions().values()
        own = [[e.digest, *e.superset_digests] for e in entries if e.is_retracted]
        return {item.digest for item in foreign if item.is_retracted}.union(
            *own, self._retractions.digests
        )

    def _apply_records(self, records: _Records, *, starts_sync: bool) -> None:
        sequences = [record.receipt.sequence for record in records.values()]
        self.min_sequence = max(self.min_sequence, 1 + max(sequences, default=0))
        entries = self._outbox.list_entries()
        foreign_digests = records.keys() - {entry.digest for entry in entries}
        self._foreign.add_records(
            map(records.__getitem__, foreign_digests), starts_sync=starts_sync
        )
        for entry in entries:
            if record := records.get(entry.digest):
                self._store_receipt(entry, record.receipt, record.version)
        retracted_digests = self._list_retracted_digests(entries)
        for digest in retracted_digests & records.keys():
            if records[digest].retraction is None:
                records[digest] = repeat_retraction(
                    self._bank.client, records[digest], self._bank.timeout_seconds
                )
        retracted_digests -= records.keys()
        retracted_digests |= {digest for digest, record in records.items() if record.retraction}
        self._quarantine_entries(
            [e for e in entries if e.digest in retracted_digests and not e.is_retracted], records
        )
        for digest, contribution in self._foreign.list_contributions().items():
            if digest in foreign_digests and records[digest].retraction:
                self._quarantine_foreign(contribution, records[digest])
        self.withdrawals.adopt_withdrawals(records, self._retractions)

    def _store_receipt(self, entry: OutboxEntry, receipt: Receipt, version: int | None) -> None:
        if (entry.receipt, entry.version) == (receipt, version):
            return
        is_new = entry.receipt is None
        entry.receipt, entry.version = receipt, version
        entry.receipt_signature = receipt.signature or entry.receipt_signature
        entry.listed_at = None if version is None else self._now
        entry.review_state = entry.review_reason = None
        self._outbox.write_entry(entry)
        self.receipts += [receipt] if is_new else []

    def _prepare_resend(self, entry: OutboxEntry) -> None:
        logger.warning("the cluster lacks the acknowledged sequence=%d", entry.sequence)
        with self._database.open_transaction():
            entry.receipt = entry.version = entry.listed_at = None
            entry.withdrawn_batch_ids = []
            self._outbox.write_entry(entry)
            if entry.array_id is None:
                rebuild_entry(self._database, self._reference_set, entry)

    def _poll_review(self, entry: OutboxEntry) -> None:
        bank = self._bank
        contribution_id = compute_contribution_id(bank.part_type, self._station_id, entry.digest)
        try:
            record = bank.client.get_contribution(
                bank.part_type, contribution_id, timeout_seconds=bank.timeout_seconds
            )
        except NotFoundError:  # A restore has lost it, so it is sent again.
            entry.review_state = entry.review_reason = None
            self._outbox.write_entry(entry)
        except ReviewError as error:
            self._apply_review(entry, error)
        else:
            self._store_receipt(entry, record.receipt, record.version)

    def _apply_review(self, entry: OutboxEntry, error: ReviewError) -> None:
        entry.review_reason = error.reason
        if isinstance(error, ContributionRejectedError):
            self._outbox.write_entry(entry)
            self._quarantine_group([entry], {}, is_rejected=True)
            return
        assert isinstance(error, HeldForReviewError)
        logger.warning("sequence=%d awaits a review: %s", entry.sequence, error)
        is_over_quota = isinstance(error, ReviewQuotaError)
        entry.review_state = "over_quota" if is_over_quota else "held"
        self._is_review_quota_full |= is_over_quota
        self._outbox.write_entry(entry)

    def _download_rows(self, record: ContributionRecord | None) -> Vectors | None:
        if record is None or record.version is None:
            return None
        bank = self._bank
        return bank.client.export_retracted_vectors(
            record.receipt, timeout_seconds=bank.timeout_seconds
        )

    def _quarantine_entries(self, entries: list[OutboxEntry], records: _Records) -> None:
        """Each group reads all stored patches once, and a bulk retraction has many entries."""
        group: list[OutboxEntry] = []
        for entry in entries:
            group.append(entry)
            if entry is entries[-1] or sum(item.byte_count for item in group) >= POOL_BYTES:
                self._quarantine_group(group, records)
                group = []

    def _quarantine_group(
        self, entries: list[OutboxEntry], records: _Records, *, is_rejected: bool = False
    ) -> None:
        """Quarantine the batches behind `entries`, and the patches that resemble their rows."""
        cause, rows, novelties = "rejected" if is_rejected else "retracted", [], []
        batch_ids = {i for entry in entries for i in entry.batch_ids}
        if is_rejected:
            # A summary also holds rechecked patches of many older batches. Quarantining those would
            # keep their acknowledged contributions from being resent after a restore.
            acknowledged = (e for e in self._outbox.list_entries() if e.receipt is not None)
            batch_ids -= {i for entry in acknowledged for i in entry.batch_ids}
        for entry in entries:
            own_ids = sorted(batch_ids.intersection(entry.batch_ids))
            logger.warning("sequence=%d is %s: quarantining %s", entry.sequence, cause, own_ids)
            record = records.get(entry.digest)
            if (vectors := self._outbox.read_all_vectors(entry)) is None:
                vectors = self._download_rows(record)
            if vectors is not None:
                # Until the retraction is published, the rows hide each other's novelty in the bank.
                stored = self._quarantine.read_stored_novelties(vectors, entry.batch_ids)
                rows.append(vectors)
                novelties.append(np.maximum(measure_novelties(self._bank, vectors, record), stored))
        if rows:
            radius = max(item.filter_threshold for item in entries)
            radius = max(radius, self._database.read_properties().filter_threshold)
            self._quarantine.quarantine_neighbors(
                Neighborhood(np.concatenate(rows), np.concatenate(novelties), radius)
            )
        with self._database.open_transaction():
            self._reference_set.quarantine_batches(batch_ids)
            for entry in entries:
                entry.is_retracted = not is_rejected
                entry.review_state = "rejected" if is_rejected else None
                self._outbox.delete_vectors(entry)

    def _quarantine_foreign(
        self, contribution: ForeignContribution, record: ContributionRecord
    ) -> None:
        """An old disk lacks the entry, so any batch that it held may be behind `record`."""
        if contribution.is_retracted:
            return
        stored_ids = self._reference_set.list_batch_ids()
        batch_ids = [batch_id for batch_id in stored_ids if batch_id <= contribution.last_batch_id]
        sequence = record.receipt.sequence
        logger.warning("the foreign sequence=%d is retracted: quarantining %s", sequence, batch_ids)
        if stored_ids and (vectors := self._download_rows(record)) is not None:
            # The normal rows of an old retraction must not quarantine a new disk's patches.
            is_old = contribution.was_retracted_at_discovery
            radius = 0.0 if is_old else self._database.read_properties().filter_threshold
            novelties = measure_novelties(self._bank, vectors, record)
            self._quarantine.quarantine_neighbors(Neighborhood(vectors, novelties, radius))
        with self._database.open_transaction():
            self._reference_set.quarantine_batches(batch_ids)
            contribution.is_retracted = True
            self._foreign.write_contribution(contribution)

    def _submit_vectors(self, entry: OutboxEntry, vectors: Vectors) -> Receipt:
        bank = self._bank
        origins = create_origins(self._reference_set, vectors, self._outbox.read_origins(entry))
        while True:
            try:
                return bank.client.submit_contribution(
                    bank.part_type,
                    vectors,
                    station_id=self._station_id,
                    sequence=entry.sequence,
                    residual_radius=entry.residual_radius,
                    batch_ids=entry.batch_ids,
                    origins=origins,
                    extractor_id=bank.extractor_id,
                    part_type_id=bank.part_type_id,
                    receipt_signature=entry.receipt_signature,
                    timeout_seconds=bank.timeout_seconds,
                )
            except ConflictError:  # The disk is old or new, and the sequence was used before.
                entry.sequence = self._outbox.allocate_sequence(self.min_sequence)
                self._outbox.write_entry(entry)
                trigger_failpoint("station-after-renumbering")

    def _send_entry(self, entry: OutboxEntry) -> None:
        if self._outbox.read_all_vectors(entry) is None:  # They are corrupt.
            rebuild_entry(self._database, self._reference_set, entry)
        quarantined_ids = self._reference_set.list_quarantined_batch_ids()
        if (vectors := self._outbox.read_vectors(entry, quarantined_ids)) is None:
            self._outbox.delete_vectors(entry)
            return
        if compute_vectors_digest(vectors) != entry.digest:
            entry = self._outbox.replace_entry(entry, quarantined_ids)
        trigger_failpoint("station-before-send")
        try:
            receipt = self._submit_vectors(entry, vectors)
        except ReviewError as error:
            self._apply_review(entry, error)
            return
        trigger_failpoint("station-after-send")
        self._store_receipt(entry, receipt, None)
        trigger_failpoint("station-after-receipt-write")

    def _is_due(self, entry: OutboxEntry) -> bool:
        # The cluster has no record of an upload beyond the quota, so it would accept later ones.
        is_blocked = self._is_review_quota_full and entry.receipt_signature is None
        return entry.is_unsent() and not is_blocked

    def send_entries(self) -> None:
        """Send the unsent entries, oldest first, without their quarantined rows."""
        for listed_entry in filter(self._is_due, self._outbox.list_entries()):
            # A summary may come from a version that lacks a retracted row. That retraction was
            # acknowledged before the summary was made, so this read shows it.
            changed = self._bank.list_changes(self._station_id, self._head_version)
            self._apply_records({item.receipt.digest: item for item in changed}, starts_sync=False)
            self.withdrawals.mark_near_copies()
            if self._is_due(entry := self._outbox.read_entry(listed_entry.entry_id)):
                self._send_entry(entry)
