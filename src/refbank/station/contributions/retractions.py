"""Repeats lost retractions, and quarantines what is behind retracted and rejected uploads."""

from __future__ import annotations

import logging
from collections.abc import Collection

import numpy as np

from refbank.protocol.ledger import ContributionRecord
from refbank.station.contributions.ledger_reader import StationLedger
from refbank.station.contributions.lost_entries import rebuild_entry
from refbank.station.contributions.outbox import Outbox, OutboxEntry, compute_fingerprints
from refbank.station.contributions.quarantine import Neighborhood, Quarantine, measure_novelties
from refbank.station.contributions.reference_set import PatchState, ReferenceSet
from refbank.station.contributions.summary import POOL_BYTES
from refbank.station.contributions.untracked_contributions import (
    ForeignContribution,
    ForeignContributions,
)
from refbank.station.database import Database
from refbank.station.part_type_client import PartTypeClient
from refbank.station.retraction_log import RetractionLog, repeat_retraction
from refbank.vectors import Vectors

logger = logging.getLogger(__name__)


class Retractions:
    """Every step is idempotent, so a crash between two is harmless."""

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
        self._quarantine = Quarantine(reference_set, self._outbox)
        self._foreign = ForeignContributions(database, reference_set)

    def _find_retracted_supersets(self, entries: list[OutboxEntry]) -> dict[str, str]:
        """By an entry's digest, return that of one that it replaces, if that one is retracted."""
        ledger = self._ledger
        return {
            entry.digest: digest
            for entry in entries
            for digest in entry.superset_digests
            if ledger.compute_id(digest) in ledger.unmatched_retraction_ids
            or (digest in ledger.records and ledger.records[digest].retraction)
        }

    def _list_retracted_digests(self, entries: list[OutboxEntry]) -> set[str]:
        """A digest names one contribution in every restored cluster, whatever its receipt."""
        foreign = self._foreign.list_contributions().values()
        own = [[e.digest, *e.superset_digests] for e in entries if e.is_retracted]
        own.append(list(self._find_retracted_supersets(entries)))
        return {item.digest for item in foreign if item.is_retracted}.union(*own, self._log.digests)

    def repeat_lost_retractions(self) -> None:
        bank, records, entries = self._bank, self._ledger.records, self._outbox.list_entries()
        supersets = self._find_retracted_supersets(entries)
        for digest in self._list_retracted_digests(entries) & records.keys():
            if records[digest].retraction is None:
                records[digest] = repeat_retraction(
                    bank.client, records[digest], bank.timeout_seconds, supersets.get(digest)
                )

    def quarantine_removed_uploads(self) -> None:
        entries, records = self._outbox.list_entries(), self._ledger.records
        digests = self._list_retracted_digests(entries) - records.keys()
        digests |= {digest for digest, record in records.items() if record.retraction}
        self.quarantine_entries([e for e in entries if e.digest in digests and not e.is_retracted])
        digests |= {key for key, item in self._ledger.reviews.items() if item.review.rejection}
        for digest, contribution in self._foreign.list_contributions().items():
            if digest in digests and not contribution.is_retracted:
                self._quarantine_foreign(contribution)

    def _download_rows(self, record: ContributionRecord) -> Vectors:
        bank = self._bank
        return bank.client.export_retracted_vectors(
            record.receipt, timeout_seconds=bank.timeout_seconds
        )

    def _read_rows(self, entry: OutboxEntry) -> tuple[Vectors | None, ContributionRecord | None]:
        """Return the rows that still exist, and their record if those are all of its rows."""
        record, vectors = (
            self._ledger.records.get(entry.digest),
            self._outbox.read_all_vectors(entry),
        )
        if record is not None and (vectors is None or vectors.nbytes != entry.byte_count):
            return self._download_rows(record), record
        if vectors is None:
            rebuild_entry(self._database, self._reference_set, entry)
            return self._outbox.read_all_vectors(entry), None
        return vectors, record

    def _wait_for_publication(self, record: ContributionRecord | None) -> None:
        """Make later scores use a version without its rows, which hide each other's novelty."""
        if record is not None and record.retraction is not None:
            bank, contribution_id = self._bank, record.receipt.contribution_id
            bank.client.wait_until_retracted(bank.part_type, contribution_id, bank.timeout_seconds)

    def quarantine_entries(self, entries: list[OutboxEntry], *, is_rejected: bool = False) -> None:
        """Each group reads all stored patches once, and a bulk retraction has many entries."""
        group: list[OutboxEntry] = []
        for entry in entries:
            group.append(entry)
            if entry is entries[-1] or sum(item.byte_count for item in group) >= POOL_BYTES:
                self._quarantine_group(group, is_rejected)
                group = []

    def _quarantine_group(self, entries: list[OutboxEntry], is_rejected: bool) -> None:
        """Quarantine the batches behind `entries`, and the patches that resemble their rows."""
        cause, rows, novelties = "rejected" if is_rejected else "retracted", [], []
        batch_ids = {i for entry in entries for i in entry.batch_ids}
        if is_rejected:  # A summary also holds rechecked patches of many older, healthy batches.
            acknowledged = (e for e in self._outbox.list_entries() if e.receipt is not None)
            batch_ids -= {i for entry in acknowledged for i in entry.batch_ids}
        for entry in entries:
            own_ids = sorted(batch_ids.intersection(entry.batch_ids))
            logger.warning("sequence=%d is %s: quarantining %s", entry.sequence, cause, own_ids)
            vectors, record = self._read_rows(entry)
            if vectors is not None:
                stored = self._quarantine.read_stored_novelties(vectors, entry.batch_ids)
                if not stored.all():
                    self._wait_for_publication(record)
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

    def _find_source_batches(self, vectors: Vectors, batch_ids: Collection[int]) -> set[int]:
        """Return those of `batch_ids` with a patch that equals one of `vectors`."""
        fingerprints = compute_fingerprints(vectors)
        return {
            segment.batch_id
            for segment, patches in self._reference_set.read_all_patches(batch_ids)
            if np.isin(compute_fingerprints(patches), fingerprints).any()
        }

    def _quarantine_copies(self, batch_ids: Collection[int]) -> None:
        """The cluster deletes rejected rows, so their batches' uncovered patches stand in."""
        threshold = self._database.read_properties().filter_threshold
        group: list[Vectors] = []

        def quarantine_group() -> None:
            vectors = np.concatenate(group)
            novelties = measure_novelties(self._bank, vectors, None)
            self._quarantine.quarantine_neighbors(Neighborhood(vectors, novelties, 0.0))
            group.clear()

        for segment, patches in self._reference_set.read_all_patches(batch_ids):
            is_unsent = segment.coverage["state"] != PatchState.SENT
            if len(rows := patches[is_unsent & (segment.coverage["distance"] > threshold)]):
                group.append(rows)
            if sum(item.nbytes for item in group) >= POOL_BYTES:
                quarantine_group()
        if group:
            quarantine_group()

    def _quarantine_foreign(self, contribution: ForeignContribution) -> None:
        """An old disk lacks the entry, but may hold the batches behind it."""
        reference_set, record = self._reference_set, self._ledger.records.get(contribution.digest)
        vectors = None
        if record is not None and reference_set.read_last_batch_id() > 0:
            self._foreign.identify_batches(contribution, self._bank, record)
            # The normal rows of an old retraction must not quarantine a new disk's patches.
            is_old = contribution.was_retracted_at_discovery
            radius = 0.0 if is_old else self._database.read_properties().filter_threshold
            self._wait_for_publication(record)
            vectors = self._download_rows(record)
            novelties = measure_novelties(self._bank, vectors, record)
            self._quarantine.quarantine_neighbors(Neighborhood(vectors, novelties, radius))
        batch_ids = set(contribution.batch_ids)
        if (upload := self._ledger.reviews.get(contribution.digest)) is not None:
            last_batch_id = contribution.last_batch_id
            batch_ids.update(self._foreign.find_reviewed_batches(upload.review, last_batch_id))
            self._quarantine_copies(batch_ids)
        elif contribution.has_unknown_origins:
            old_ids = {i for i in reference_set.list_batch_ids() if i <= contribution.last_batch_id}
            batch_ids |= old_ids if vectors is None else self._find_source_batches(vectors, old_ids)
        logger.warning(
            "the foreign upload with digest=%s is retracted or rejected: quarantining %s",
            contribution.digest,
            sorted(batch_ids),
        )
        with self._database.open_transaction():
            reference_set.quarantine_batches(batch_ids)
            contribution.is_retracted = True
            if vectors is None:
                contribution.removal_batch_id = reference_set.read_last_batch_id()
            self._foreign.write_contribution(contribution)
