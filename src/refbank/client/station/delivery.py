"""Reconciles the outbox with the ledger: sends, resends, renumbers and quarantines."""

from __future__ import annotations

import logging

import numpy as np

from refbank.client.station.database import Database
from refbank.client.station.outbox import Outbox, OutboxEntry
from refbank.client.station.reference_set import PatchState, ReferenceSet
from refbank.client.station.remote_bank import RemoteBank
from refbank.errors import AuthenticationError, ConflictError, NotFoundError
from refbank.failpoints import trigger_failpoint
from refbank.protocol.ledger import ContributionRecord, Receipt
from refbank.protocol.manifests import Manifest
from refbank.search import ExactIndex
from refbank.vectors import Vectors, compute_vectors_digest

logger = logging.getLogger(__name__)


class Delivery:
    """The exchange of one sync. Every step is idempotent, so a crash between two is harmless."""

    def __init__(
        self, database: Database, reference_set: ReferenceSet, bank: RemoteBank, now: float
    ) -> None:
        self._database, self._reference_set, self._bank = database, reference_set, bank
        self._outbox, self._now = Outbox(database), now
        self._station_id = database.read_properties().station_id
        self.min_sequence = 1  # above every sequence that the ledger is known to hold
        self.receipts: list[Receipt] = []

    def reconcile_ledger(self, head: Manifest | None) -> None:
        """Learn which entries `head` lists, which are retracted, and which the cluster lacks."""
        bank, records = self._bank, []
        if head is not None:
            records = bank.client.list_contributions(
                bank.part_type,
                head.version,
                station_id=self._station_id,
                timeout_seconds=bank.timeout_seconds,
            )
        self.min_sequence = 1 + max((record.receipt.sequence for record in records), default=0)
        # The digest also identifies an entry whose acknowledgement was lost.
        listed = {record.receipt.digest: record for record in records}
        entries = self._outbox.list_entries()
        for entry in entries:
            record = listed.get(entry.digest)
            if record and entry.receipt and entry.is_retracted and record.retraction is None:
                self._refresh_entry(entry)  # The retraction is unpublished, or a restore lost it.
            elif record is not None:
                self._apply_record(entry, record)
            elif entry.receipt is not None and entry.array_id is not None:
                self._refresh_entry(entry)
        unknown_digests = listed.keys() - {entry.digest for entry in entries}
        self._quarantine_unknown([listed[digest] for digest in unknown_digests])

    def _apply_record(self, entry: OutboxEntry, record: ContributionRecord) -> None:
        if record.retraction is not None and not entry.is_retracted:
            self._quarantine_entry(entry, record)
        elif record.retraction is None and entry.is_retracted:
            # Another receipt means that the same vectors were approved again after a restore.
            entry.is_retracted = entry.receipt == record.receipt and self._repeat_retraction(record)
            self._outbox.write_entry(entry)
        if (entry.receipt, entry.version) != (record.receipt, record.version):
            is_new = entry.receipt is None
            entry.receipt, entry.version = record.receipt, record.version
            entry.listed_at = None if record.version is None else self._now
            self._outbox.write_entry(entry)
            self.receipts += [record.receipt] if is_new else []

    def _repeat_retraction(self, record: ContributionRecord) -> bool:
        """Repeat a retraction that a restore has lost. Return False if the cluster refuses."""
        bank, contribution_id = self._bank, record.receipt.contribution_id
        logger.warning("a restore has lost the retraction of contribution_id=%s", contribution_id)
        try:
            bank.client.retract_contribution(
                bank.part_type,
                contribution_id,
                reason="repeats a retraction that a restore or a recovery lost",
                timeout_seconds=bank.timeout_seconds,
            )
        except AuthenticationError as error:
            logger.error("an administrator must repeat that retraction: %s", error)
            return False
        return True

    def _refresh_entry(self, entry: OutboxEntry) -> None:
        """Read the record from a quorum, which also shows a retraction that is unpublished."""
        assert entry.receipt is not None
        bank = self._bank
        try:
            record = bank.client.get_contribution(
                bank.part_type, entry.receipt.contribution_id, timeout_seconds=bank.timeout_seconds
            )
        except NotFoundError:
            logger.warning("the cluster lacks contribution_id=%s", entry.receipt.contribution_id)
            entry.receipt = entry.version = entry.listed_at = None
            self._outbox.write_entry(entry)
        else:
            self._apply_record(entry, record)

    def _quarantine_entry(self, entry: OutboxEntry, record: ContributionRecord) -> None:
        """Quarantine the batches behind a retracted entry, and the patches that it covered.

        Another image of the same defect may have been withheld in a batch of its own.
        """
        logger.warning("sequence=%d is retracted: quarantining %s", entry.sequence, entry.batch_ids)
        reference_set = self._reference_set
        if (vectors := self._outbox.read_vectors(entry)) is None:
            vectors = reference_set.read_sent_patches(entry.batch_ids)
        index = None if vectors is None else ExactIndex.build(vectors)
        radius = max(entry.filter_threshold, self._database.read_properties().filter_threshold)
        for segment in reference_set.read_segments(reference_set.list_array_ids()):
            withheld = segment.find_withheld()
            coverage, is_covered = segment.coverage[withheld], np.zeros(len(withheld), np.bool_)
            if record.first_vector_id is not None:  # This works even if the batches are evicted.
                offsets = coverage["vector_id"] - record.first_vector_id
                is_covered = (offsets >= 0) & (offsets < record.receipt.row_count)
                is_covered &= coverage["distance"] <= radius
            patches = reference_set.read_patches(segment.array_id, withheld)
            if index is not None and patches is not None and len(patches):
                is_covered |= index.search(patches)[0] <= radius
            reference_set.set_state(segment.array_id, withheld[is_covered], PatchState.QUARANTINED)
        trigger_failpoint("station-during-quarantine")
        reference_set.quarantine_batches(entry.batch_ids)
        entry.is_retracted = True
        self._outbox.delete_vectors(entry)

    def _quarantine_unknown(self, records: list[ContributionRecord]) -> None:
        """An old disk lacks their entries, so any batch that it held may be behind `records`."""
        newest_version = max((record.version or 0 for record in records), default=0)
        with self._database.update_properties() as properties:
            limits = properties.last_batch_id_by_unknown_version
            if newest_version > max(limits, default=0):
                limits[newest_version] = self._reference_set.last_batch_id_at_open
        for record in records:
            if record.retraction is None:
                continue
            limit = limits[min(version for version in limits if version >= (record.version or 0))]
            batch_ids = {i for i in self._reference_set.list_batch_ids() if i <= limit}
            if new_ids := batch_ids - set(self._reference_set.list_quarantined_batch_ids()):
                sequence = record.receipt.sequence
                logger.warning("sequence=%d is retracted: quarantining %s", sequence, new_ids)
                self._reference_set.quarantine_batches(new_ids)

    def _submit_vectors(self, entry: OutboxEntry, vectors: Vectors) -> Receipt:
        bank = self._bank
        while True:
            try:
                return bank.client.submit_contribution(
                    bank.part_type,
                    vectors,
                    station_id=self._station_id,
                    sequence=entry.sequence,
                    residual_radius=entry.residual_radius,
                    extractor_id=bank.extractor_id,
                    timeout_seconds=bank.timeout_seconds,
                )
            except ConflictError:  # The disk is old or new, and the sequence was used before.
                entry.sequence = self._outbox.allocate_sequence(self.min_sequence)
                self._outbox.write_entry(entry)
                trigger_failpoint("station-after-renumbering")

    def send_entries(self) -> None:
        """Send the unsent entries, oldest first, without the rows of quarantined batches."""
        entries = self._outbox.list_entries()
        refreshed_ids: set[int] = set()
        for entry in filter(OutboxEntry.is_unsent, entries):
            # A batch may be behind a contribution whose retraction no version lists yet.
            for other in entries:
                is_related = not set(entry.batch_ids).isdisjoint(other.batch_ids)
                if is_related and other.receipt and other.entry_id not in refreshed_ids:
                    self._refresh_entry(other)
                    refreshed_ids.add(other.entry_id)
            quarantined_ids = self._reference_set.list_quarantined_batch_ids()
            if (vectors := self._outbox.read_vectors(entry, quarantined_ids)) is None:
                self._outbox.delete_vectors(entry)
                continue
            entry.digest = compute_vectors_digest(vectors)
            self._outbox.write_entry(entry)
            trigger_failpoint("station-before-send")
            entry.receipt = self._submit_vectors(entry, vectors)
            trigger_failpoint("station-after-send")
            self._outbox.write_entry(entry)
            trigger_failpoint("station-after-receipt-write")
            self.receipts.append(entry.receipt)
