"""Reconciles the outbox with the cluster: sends, resends, renumbers and cancels its entries.

An entry without a receipt may have been sent, by this disk or by a later state of it, and may still
arrive. Its rows are therefore changed only after its sequence has been cancelled.
"""

from __future__ import annotations

import logging

from refbank.errors import (
    ConflictError,
    ContributionRejectedError,
    HeldForReviewError,
    NotFoundError,
    OverloadedError,
    ReviewError,
    ReviewQuotaError,
)
from refbank.failpoints import trigger_failpoint
from refbank.protocol.identity import get_cluster_id
from refbank.protocol.ledger import ContributionRecord, Receipt
from refbank.protocol.manifests import Manifest
from refbank.protocol.reviews import StationReviews
from refbank.station.contributions.copy_search import CopySearch
from refbank.station.contributions.ledger_reader import LedgerReader, StationLedger
from refbank.station.contributions.lost_entries import rebuild_entry
from refbank.station.contributions.outbox import Outbox, OutboxEntry
from refbank.station.contributions.reference_set import ReferenceSet
from refbank.station.contributions.retractions import Retractions
from refbank.station.contributions.row_origins import create_origins, read_row_origins
from refbank.station.contributions.untracked_contributions import ForeignContributions
from refbank.station.contributions.withdrawals import (
    BatchWithdrawals,
    list_withdrawn_batches,
)
from refbank.station.database import Database
from refbank.station.part_type_client import PartTypeClient
from refbank.station.retraction_log import RetractionLog
from refbank.vectors import Vectors, compute_vectors_digest

logger = logging.getLogger(__name__)


class Delivery:
    """The exchange of one sync. Every step is idempotent, so a crash between two is harmless."""

    def __init__(
        self,
        database: Database,
        reference_set: ReferenceSet,
        bank: PartTypeClient,
        log: RetractionLog,
        now: float,
        receipts: list[Receipt],
    ) -> None:
        """Each receipt that is new to the station is appended to `receipts`."""
        self._database, self._reference_set, self._bank = database, reference_set, bank
        self._outbox, self._log, self._now, self._receipts = Outbox(database), log, now, receipts
        self._station_id = database.read_properties().station_id
        self.ledger = StationLedger(bank.part_type, self._station_id)
        self.withdrawals = BatchWithdrawals(database, reference_set, bank, self.ledger, log)
        self.copy_search = CopySearch(database, reference_set, bank, self.ledger)
        self._retractions = Retractions(database, reference_set, bank, self.ledger, log)
        self._foreign = ForeignContributions(database, reference_set)
        self._head_version = 0
        self._recovery_epoch: int | None = None
        self._is_review_quota_full = False

    def read_ledger(
        self, reader: LedgerReader, head: Manifest | None, *, starts_sync: bool
    ) -> None:
        self._head_version = head.version if head else 0
        reviews = self._read_reviews()  # first, since an approval moves an upload to the ledger
        records = reader.read_records(self._bank, self._station_id, head)
        self._add_to_ledger(reviews, records, starts_sync)

    def _refresh_ledger(self) -> None:
        reviews = self._read_reviews()
        records = self._bank.list_changes(self._station_id, self._head_version)
        self._add_to_ledger(reviews, records, False)

    def _read_reviews(self, lost_digest: str | None = None) -> StationReviews:
        bank = self._bank
        return bank.client.list_station_reviews(
            bank.part_type,
            self._station_id,
            lost_digest=lost_digest,
            timeout_seconds=bank.timeout_seconds,
        )

    def _add_to_ledger(
        self, reviews: StationReviews, records: list[ContributionRecord], starts_sync: bool
    ) -> None:
        self.ledger.add_uploads(reviews, records)
        self._recovery_epoch = reviews.recovery_epoch
        entries = self._outbox.list_entries()
        own_digests = {entry.digest for entry in entries}
        self._foreign.add_uploads(self.ledger, self._log.digests, own_digests, starts_sync)
        for entry in entries:  # The digest also identifies one whose acknowledgement was lost.
            if record := self.ledger.records.get(entry.digest):
                self._store_receipt(entry, record.receipt, record.version, record.first_vector_id)

    def reconcile_ledger(self, reader: LedgerReader, head: Manifest | None) -> None:
        """Learn which entries are acknowledged, retracted or reviewed, and which are lost."""
        self.read_ledger(reader, head, starts_sync=True)
        # A partial resend by release 0.5.0 names no original, so it inherits no withdrawal.
        resends = (e for e in self._outbox.list_entries() if e.was_acknowledged or e.was_held)
        for digest in {digest for entry in resends for digest in entry.superset_digests}:
            if withdrawals := self._read_reviews(digest).lost_withdrawals:
                self.withdrawals.adopt_withdrawals({digest: withdrawals})
        self._apply_removals()
        for listed_entry in self._outbox.list_entries():
            if listed_entry.digest not in self.ledger:
                entry = self._outbox.read_entry(listed_entry.entry_id)
                if entry.review_state == "held":
                    self._poll_entry(entry)
                elif entry.receipt is not None and not entry.is_retracted:
                    self._prepare_resend(entry)

    def _apply_removals(self) -> None:
        """Removals from the ledger come first, since they do not depend on scoring."""
        self._retractions.repeat_lost_retractions()
        self.withdrawals.adopt_withdrawals()
        if self.withdrawals.complete_withdrawals():
            self._refresh_ledger()
            self.withdrawals.adopt_withdrawals()
        self._retractions.quarantine_removed_uploads()
        for entry in self._outbox.list_entries():
            if (error := self.ledger.find_review_error(entry.digest)) is not None:
                self._apply_review(self._outbox.read_entry(entry.entry_id), error)
        self.copy_search.mark_copies(wait_for_publication=True)

    def _store_receipt(
        self, entry: OutboxEntry, receipt: Receipt, version: int | None, first_id: int | None
    ) -> None:
        is_known = (entry.receipt, entry.version) == (receipt, version)
        if is_known and entry.first_vector_id == first_id:
            return
        entry.first_vector_id = first_id
        if is_known:  # Release 0.6.0 stored no `first_vector_id`.
            self._outbox.write_entry(entry)
            return
        is_new = entry.receipt is None
        entry.receipt, entry.version, entry.is_cancelled = receipt, version, False
        entry.receipt_signature = receipt.signature or entry.receipt_signature
        entry.listed_at = None if version is None else self._now
        entry.review_state = entry.review_reason = None
        self._outbox.write_entry(entry)
        self._receipts += [receipt] if is_new else []

    def _has_unmatched_retraction(self, entry: OutboxEntry) -> bool:
        contribution_ids = map(self.ledger.compute_id, [entry.digest, *entry.superset_digests])
        return not self.ledger.unmatched_retraction_ids.isdisjoint(contribution_ids)

    def _prepare_resend(self, entry: OutboxEntry) -> None:
        logger.warning("the cluster lacks the acknowledged sequence=%d", entry.sequence)
        has_rows = entry.array_id is not None or self._outbox.read_fingerprints(entry) is not None
        if not has_rows and self._has_unmatched_retraction(entry):
            self._retractions.quarantine_entries([entry])
            return
        with self._database.open_transaction():
            entry.acknowledged_at = entry.receipt.acknowledged_at if entry.receipt else None
            entry.receipt = entry.version = entry.listed_at = entry.first_vector_id = None
            entry.withdrawn_batch_ids, entry.was_acknowledged = [], True
            self._outbox.write_entry(entry)
            if entry.array_id is None:
                rebuild_entry(self._database, self._reference_set, entry)

    def _poll_entry(self, entry: OutboxEntry) -> bool:
        """Update `entry` from a quorum. Return whether it is acknowledged, held or rejected."""
        bank, contribution_id = self._bank, self.ledger.compute_id(entry.digest)
        try:
            record = bank.client.get_contribution(
                bank.part_type, contribution_id, timeout_seconds=bank.timeout_seconds
            )
        except NotFoundError:
            if entry.review_state == "held":  # A restore has lost it, so it is sent again.
                entry.review_state = entry.review_reason = None
                entry.withdrawn_batch_ids, entry.was_held = [], True
                self._outbox.write_entry(entry)
            return False
        except ReviewError as error:
            self._apply_review(entry, error)
        else:
            self.ledger.records[entry.digest] = record
            self._store_receipt(entry, record.receipt, record.version, record.first_vector_id)
        return True

    def _apply_review(self, entry: OutboxEntry, error: ReviewError) -> None:
        if entry.review_state == "rejected" or entry.review_state == error.code == "held":
            return
        entry.review_reason = error.reason
        if isinstance(error, ContributionRejectedError):
            self._outbox.write_entry(entry)
            self._retractions.quarantine_entries([entry], is_rejected=True)
            return
        assert isinstance(error, HeldForReviewError)
        logger.warning("sequence=%d awaits a review: %s", entry.sequence, error)
        is_over_quota = isinstance(error, ReviewQuotaError)
        entry.review_state = "over_quota" if is_over_quota else "held"
        self._is_review_quota_full |= is_over_quota
        self._outbox.write_entry(entry)

    def _settle_entry(self, entry: OutboxEntry) -> bool:
        """Return whether the cluster has `entry`. If not, no delayed request can add it later."""
        if entry.is_cancelled:
            return False
        if all(r.receipt.sequence != entry.sequence for r in self.ledger.records.values()):
            bank, sequence = self._bank, entry.sequence
            bank.client.cancel_sequence(
                bank.part_type, self._station_id, sequence, timeout_seconds=bank.timeout_seconds
            )
        if self._poll_entry(entry):
            return True
        entry.is_cancelled = True
        self._outbox.write_entry(entry)
        return False

    def list_removed_digests(self) -> dict[str, int]:
        """Return the digests of the uploads that have lost rows, or would if they arrived.

        Each maps to the last batch ID that may still hold an unrecognized copy of those rows.
        """
        quarantined_ids = set(self._reference_set.list_quarantined_batch_ids())
        statement = "SELECT digest, max(last_batch_id) FROM row_withdrawals GROUP BY digest"
        digests: dict[str, int] = dict(self._database.run_query(statement))
        for digest, foreign in self._foreign.list_contributions().items():
            if foreign.is_retracted or not quarantined_ids.isdisjoint(foreign.batch_ids):
                digests[digest] = foreign.removal_batch_id
        for entry in self._outbox.list_entries():
            if entry.is_removed() or not quarantined_ids.isdisjoint(entry.batch_ids):
                digests |= dict.fromkeys([entry.digest, *entry.superset_digests], 0)
        return digests

    def _submit_vectors(self, entry: OutboxEntry, vectors: Vectors) -> Receipt:
        bank = self._bank
        cluster_id = get_cluster_id(bank.client.get_cluster_identity())
        epoch = entry.attempted_epoch if self._recovery_epoch is None else self._recovery_epoch
        entry.was_held |= entry.attempted_cluster_id not in (None, cluster_id)
        entry.was_held |= entry.attempted_epoch not in (None, epoch)
        self._record_attempt(entry, cluster_id, epoch)
        origins = create_origins(self._reference_set, self._outbox, entry)
        while True:
            if entry.is_cancelled:
                self._renumber_entry(entry)
            try:
                return bank.client.submit_contribution(
                    bank.part_type,
                    vectors,
                    station_id=self._station_id,
                    sequence=entry.sequence,
                    residual_radius=entry.residual_radius,
                    batch_ids=entry.batch_ids,
                    origins=origins,
                    extractor_id=bank.get_extractor_id(),
                    part_type_id=bank.part_type_id,
                    receipt_signature=entry.receipt_signature,
                    was_held=entry.was_held and not entry.was_acknowledged,
                    restart_timeout_on_progress=True,
                    timeout_seconds=bank.timeout_seconds,
                )
            except ConflictError:  # The disk is old or new, and the sequence was used before.
                self._renumber_entry(entry)
                trigger_failpoint("station-after-renumbering")
            except OverloadedError:  # A held upload would have raised ReviewError.
                self._record_attempt(entry, None, None)
                raise

    def _record_attempt(
        self, entry: OutboxEntry, cluster_id: str | None, epoch: int | None
    ) -> None:
        is_recorded = (entry.attempted_cluster_id, entry.attempted_epoch) == (cluster_id, epoch)
        if not is_recorded and not entry.was_acknowledged:
            entry.attempted_cluster_id, entry.attempted_epoch = cluster_id, epoch
            self._outbox.write_entry(entry)

    def _renumber_entry(self, entry: OutboxEntry) -> None:
        entry.sequence = self._outbox.allocate_sequence(self.ledger.min_sequence)
        entry.is_cancelled = False
        self._outbox.write_entry(entry)

    def _list_excluded_batch_ids(self, entry: OutboxEntry) -> list[int]:
        """A quarantine leaves a batch's acknowledged rows in the bank, also across a restore."""
        if entry.was_acknowledged:
            return list(list_withdrawn_batches(self._database))
        return self._reference_set.list_quarantined_batch_ids()

    def _send_entry(self, entry: OutboxEntry) -> None:
        if self._outbox.read_all_vectors(entry) is None:  # They are corrupt.
            rebuild_entry(self._database, self._reference_set, entry)
        vectors = self._outbox.read_vectors(entry, self._list_excluded_batch_ids(entry))
        if vectors is None or compute_vectors_digest(vectors) != entry.digest:
            self._send_remaining_rows(entry)
            return
        trigger_failpoint("station-before-send")
        try:
            receipt = self._submit_vectors(entry, vectors)
        except ReviewError as error:
            self._apply_review(entry, error)
            return
        trigger_failpoint("station-after-send")
        self._store_receipt(entry, receipt, None, None)
        trigger_failpoint("station-after-receipt-write")

    def _send_remaining_rows(self, entry: OutboxEntry) -> None:
        """They get another contribution ID, and name `entry` as their original."""
        if self._has_unmatched_retraction(entry):
            self._retractions.quarantine_entries([entry])
        elif not self._settle_entry(entry):
            replacement = self._outbox.replace_entry(
                entry,
                read_row_origins(self._reference_set, self._outbox, entry),
                self._list_excluded_batch_ids(entry),
                self.list_removed_digests(),
            )
            if replacement is not None:
                self._send_entry(replacement)

    def _is_due(self, entry: OutboxEntry) -> bool:
        # The cluster has no record of an upload beyond the quota, so it would accept later ones.
        is_blocked = self._is_review_quota_full and entry.receipt_signature is None
        return entry.is_unsent() and not is_blocked

    def _awaits_copy_search(self, entry: OutboxEntry) -> bool:
        """Until the cluster accepts a withdrawal, its rows in the bank may hide their copies."""
        last_batch_id = self.copy_search.last_unchecked_batch_id
        is_unchecked = entry.has_new_rows() and any(0 < i <= last_batch_id for i in entry.batch_ids)
        return is_unchecked and self.withdrawals.has_delayed_requests()

    def send_entries(self) -> None:
        """Send the unsent entries, oldest first, without their quarantined rows."""
        for listed_entry in filter(self._is_due, self._outbox.list_entries()):
            # A summary may come from a version that lacks a retracted row. That retraction was
            # acknowledged before the summary was made, so this read shows it.
            self._refresh_ledger()
            self._apply_removals()
            if self._is_due(entry := self._outbox.read_entry(listed_entry.entry_id)):
                if self._awaits_copy_search(entry):
                    return
                self._send_entry(entry)
