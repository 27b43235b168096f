"""A part type's ledger at one instant: its history, its tail, and the removals of both."""

from __future__ import annotations

import functools
import math
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence

import msgspec
from blake3 import blake3

from refbank.banks.origins import read_origins
from refbank.banks.store import PartTypeStore
from refbank.protocol.ledger import (
    Contribution,
    ContributionRecord,
    Receipt,
    Removal,
    format_station_target,
)
from refbank.protocol.origins import Approval
from refbank.protocol.removals import (
    UploadRows,
    resolve_removals,
    select_retractions,
    select_withdrawals,
    unite_removals,
)
from refbank.server.cluster import keys
from refbank.server.ledger.side_tables import decode_side_tables, uses_side_tables
from refbank.server.ledger.tail import Tail
from refbank.storage.blobs import BlobStore
from refbank.storage.metadata import Record, TransactionResult


def list_removal_keys(name: str, contribution_id: str | None = None) -> list[str]:
    """Return the keys of all unpublished removals, or of those that can affect one contribution.

    The latter do not suffice for an unpublished resend, which inherits its originals' removals.
    """
    return [
        keys.FEATURE_LEVEL,
        keys.format_retraction_key(name, contribution_id or ""),
        keys.format_withdrawal_prefix(name, contribution_id),
        keys.format_removal_prefix(name),
        keys.format_unmatched_key(name, contribution_id or ""),
        keys.format_staged_prefix(name, contribution_id),
        keys.format_deferred_withdrawals_key(name, contribution_id or ""),
        keys.format_withdrawn_approvals_prefix(name),
    ]


def list_ledger_keys(name: str) -> list[str]:
    """Return the keys that `LedgerSnapshot.resolve_tail` needs."""
    markers = [keys.format_removal_revision_key(name), keys.format_removal_time_key(name)]
    return [keys.format_contribution_key(name, ""), *markers, *list_removal_keys(name)]


def decode_removals(records: Mapping[str, Record]) -> dict[str, list[Removal]]:
    """Return the unpublished removals in a whole store, by part type name."""
    prefixes = (keys.REVIEWS, keys.UNMATCHED_RETRACTIONS)
    names = {key.split("/")[1] for key in records if key.startswith(keys.TAILS)}
    names |= {key.split("/")[2] for key in records if key.startswith(prefixes)}
    return {
        name: unite_removals(
            [*Tail.decode(records, name).list_removals(), *decode_side_tables(records, name)]
        )
        for name in names
    }


def _hash_batch(approval: Approval) -> bytes:
    return blake3(str(approval.identity).encode()).digest(6)


@functools.lru_cache(maxsize=2**15)
def _read_batch_hashes(blobs: BlobStore, digest: str) -> bytes:
    """Return a filter without false negatives, which spares most reads of a blob's origins."""
    origins = read_origins(blobs, digest)
    return b"".join(_hash_batch(item.approval) for item in origins.approvals) if origins else b""


def _group_by_target(removals: Iterable[Removal]) -> dict[str, list[Removal]]:
    groups = defaultdict(list)
    for removal in removals:
        groups[removal.target].append(removal)
    return dict(groups)


class LedgerSnapshot:
    """Its methods block, and can raise MissingBlobError.

    A removal selects rows *directly* by their contribution's ID, or *indirectly* by a batch or an
    original. Whoever adds an indirect one first adds its direct equivalents for the ledger of that
    moment (`expand_removals`). So only unpublished contributions need the indirect ones resolved,
    and no query passes over the history.
    """

    def __init__(self, store: PartTypeStore, name: str, result: TransactionResult) -> None:
        """The history of `store` has at least the head of `result`."""
        self._blobs, self._history, self._name = store.blobs, store.history, name
        self.result, self.records = result, result.records
        self.tail = Tail.decode(self.records, name)
        self.pending = unite_removals(
            [*self.tail.list_removals(), *decode_side_tables(self.records, name)]
        )
        self._pending_by_target = _group_by_target(self.pending)
        self.unpublished = {c.receipt.contribution_id: c for c in self.tail.contributions}

    def get_revisions(self, checked_keys: Iterable[str]) -> dict[str, int]:
        """Return the conditions under which `checked_keys` are still as in this snapshot."""
        return {key: self.result.get_revision(key) for key in checked_keys}

    def list_pending(self, target: str) -> list[Removal]:
        return self._pending_by_target.get(target, [])

    def find_removals(self, targets: Sequence[str]) -> list[Removal]:
        """Return the removals that have one of `targets`, published or not."""
        records = self._history.find_contributions(targets).values()
        return unite_removals(
            [
                *self._history.find_listed_removals(targets),
                *(item for r in records for item in (r.retraction, *r.withdrawals) if item),
                *(item for target in targets for item in self.list_pending(target)),
            ]
        )

    def count_rows(self, contribution_ids: Sequence[str]) -> dict[str, int]:
        """Return the row count of each contribution that the ledger has."""
        indices = self._history.find_indices(contribution_ids).tolist()
        published, counts = self._history.get_table()["row_count"], {}
        for key, index in zip(contribution_ids, indices, strict=True):
            if index >= 0:
                counts[key] = int(published[index])
            elif key in self.unpublished:
                counts[key] = self.unpublished[key].receipt.row_count
        return counts

    def list_unmatched(self) -> list[Removal]:
        """Return the removals that name a contribution which the ledger lacks, oldest first."""
        removals = unite_removals([*self._history.find_listed_removals(), *self.pending])
        named = [removal for removal in removals if removal.contribution_id is not None]
        row_counts = self.count_rows([removal.target for removal in named])
        return sorted((r for r in named if r.target not in row_counts), key=lambda r: r.created_at)

    def _resolve_directly(self, removals: Sequence[Removal]) -> list[Removal]:
        groups = _group_by_target(removals)
        return [
            removal
            for key, row_count in self.count_rows(list(groups)).items()
            for removal in resolve_removals(groups[key], UploadRows(key, row_count))
        ]

    def _has_batch(self, blob: str, removals: Iterable[Removal]) -> bool:
        batches = (r.approval for r in removals if r.contribution_id is None and r.approval)
        return any(_hash_batch(item) in _read_batch_hashes(self._blobs, blob) for item in batches)

    def _resolve_with_origins(
        self, removals: Iterable[Removal], receipt: Receipt, blob: str
    ) -> list[Removal]:
        origins = read_origins(self._blobs, blob)
        upload = UploadRows(
            receipt.contribution_id, receipt.row_count, self._name, receipt.station_id, origins
        )
        return resolve_removals(removals, upload)

    def _resolve_unpublished(self, entry: Contribution) -> list[Removal]:
        receipt = entry.receipt
        upload = UploadRows(receipt.contribution_id, receipt.row_count, "", receipt.station_id)
        removals = self.find_removals([*upload.list_targets(), *entry.original_ids])
        if entry.original_ids or self._has_batch(entry.blob, removals):
            return self._resolve_with_origins(removals, receipt, entry.blob)
        return resolve_removals(removals, upload)

    def _find_indirect_matches(self, removals: list[Removal]) -> Iterable[ContributionRecord]:
        """Return published contributions whose rows `removals`, of one target, may select."""
        history = self._history
        if removals[0].station_id is None:
            resend_ids = history.list_resend_ids(removals[0].target)
            return history.find_contributions(resend_ids).values() if resend_ids else ()
        table, indices = history.find_station_indices(removals[0].station_id)
        rows = table[indices[table["retracted_version"][indices] == 0]]
        return [
            record
            for first_vector_id, blob in rows[["first_vector_id", "blob"]].tolist()
            if self._has_batch(blob.hex(), removals)
            and (record := history.trace_vector(first_vector_id))
        ]

    def expand_removals(self, removals: Sequence[Removal]) -> list[Removal]:
        """Return the direct equivalents of `removals` for the ledger's contributions."""
        expanded, groups = self._resolve_directly(removals), _group_by_target(removals)
        for group in groups.values():
            for record in self._find_indirect_matches(group):
                expanded += self._resolve_with_origins(group, record.receipt, self.get_blob(record))
        for entry in self.tail.contributions:
            own = groups.get(format_station_target(entry.receipt.station_id), [])
            inherited = [r for key in entry.original_ids for r in groups.get(key, ())]
            if inherited or self._has_batch(entry.blob, own):
                expanded += self._resolve_with_origins(own + inherited, entry.receipt, entry.blob)
        return unite_removals(expanded)

    def plan_addition(self, removals: Sequence[Removal]) -> tuple[list[Removal], list[Removal]]:
        """Return the unpublished direct equivalents of `removals`, and all to keep in the tail.

        The second list is in the order of appending. An earlier record in the tail stands.
        """
        stored = {item.removal_id: item for item in self.pending}
        unrecorded = self._history.exclude_recorded(unite_removals(removals))
        unrecorded = [stored.get(item.removal_id, item) for item in unrecorded]
        matched = self._history.exclude_recorded(self.expand_removals(unrecorded))
        matched = [stored.get(item.removal_id, item) for item in matched]
        return matched, unite_removals([*matched, *unrecorded])

    def resolve_tail(self) -> Tail:
        """Return the tail as the next version must record it. Needs `list_ledger_keys`."""
        own = unite_removals(self.tail.list_removals())
        unrecorded = self._history.exclude_recorded(self.pending)
        applied = self._resolve_directly(unite_removals([*own, *unrecorded]))
        for entry in self.tail.contributions:
            applied += self._resolve_unpublished(entry)
        applied = unite_removals(applied)
        if uses_side_tables(self.records):  # The commit then leaves those tables as they are.
            unrecorded = self._history.exclude_recorded(own)
        applied_ids = {removal.removal_id for removal in applied}
        is_listed = self._history.records.is_listed
        return Tail(
            self.tail.contributions,
            select_retractions(applied),
            select_withdrawals(applied),
            tuple(removal for removal in unrecorded if removal.removal_id not in applied_ids),
            records=tuple(r for r in self.tail.records if not is_listed(r.record_id, math.inf)),
        )

    def _add_pending(
        self, record: ContributionRecord, removals: list[Removal]
    ) -> ContributionRecord:
        radius = self.records.get(
            keys.format_radius_key(self._name, record.receipt.contribution_id)
        )
        if radius is not None:
            record = msgspec.structs.replace(record, residual_radius=float(radius.value))
        retraction = next(iter(select_retractions(removals)), None)
        return record.add_pending(retraction, select_withdrawals(removals))

    def complete_record(self, record: ContributionRecord) -> ContributionRecord:
        """Return a record of the history with its unpublished removals."""
        upload = UploadRows(record.receipt.contribution_id, record.receipt.row_count)
        pending = self.list_pending(upload.contribution_id)
        return self._add_pending(record, resolve_removals(pending, upload))

    def create_record(self, entry: Contribution) -> ContributionRecord:
        """Return the record of an unpublished contribution."""
        record = ContributionRecord(receipt=entry.receipt, residual_radius=entry.residual_radius)
        return self._add_pending(record, self._resolve_unpublished(entry))

    def find_records(self, contribution_ids: Sequence[str]) -> dict[str, ContributionRecord]:
        """Return the records of those contributions that the ledger has, by ID."""
        published = self._history.find_contributions(contribution_ids)
        records = {key: self.complete_record(record) for key, record in published.items()}
        for key in (self.unpublished.keys() & contribution_ids) - published.keys():
            records[key] = self.create_record(self.unpublished[key])
        return records

    def find_record(self, contribution_id: str) -> ContributionRecord | None:
        return self.find_records([contribution_id]).get(contribution_id)

    def get_blob(self, record: ContributionRecord) -> str:
        if record.first_vector_id is None:
            return self.unpublished[record.receipt.contribution_id].blob
        return self._history.get_blob(record.first_vector_id)
