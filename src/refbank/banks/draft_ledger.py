"""The ledger as one draft sees it: the committed chain and what the draft adds."""

from __future__ import annotations

from collections.abc import Sequence

import msgspec
import numpy as np

from refbank.banks.contributions import ContributionTable
from refbank.banks.store import PartTypeStore
from refbank.banks.tables import RowIndices
from refbank.errors import ConflictError
from refbank.protocol.ledger import (
    LEDGER_FORMAT_VERSION,
    RECORD_VALUES_LEDGER_FORMAT_VERSION,
    REMOVAL_SET_LEDGER_FORMAT_VERSION,
    SPARSE_LEDGER_FORMAT_VERSION,
    WITHDRAWING_LEDGER_FORMAT_VERSION,
    Contribution,
    LedgerChunk,
    LedgerEntry,
    Novelty,
    Removal,
    Retraction,
    Withdrawal,
)
from refbank.protocol.manifests import Manifest
from refbank.protocol.records import LedgerRecord, needs_release_0_7, unite_records
from refbank.protocol.removals import unite_removals
from refbank.vectors import Distances, VectorIds


def list_vector_ids(table: ContributionTable) -> VectorIds:
    ranges = table[["first_vector_id", "row_count"]].tolist()
    return np.concatenate([np.empty(0, np.int64), *(np.arange(i, i + n) for i, n in ranges)])


def _measure_novelty(distances: Distances, base: Manifest | None) -> Novelty | None:
    if np.isinf(distances).any() or base is None:  # an empty bank, or retracted before the merge
        return None
    return Novelty(
        median_distance=float(np.median(distances)),
        max_distance=float(distances.max()),
        uncovered_fraction=float(np.mean(distances > base.coverage_radius)),
    )


class DraftLedger:
    """`parent` is the committed head, and `base` is either it or an earlier draft."""

    def __init__(
        self,
        store: PartTypeStore,
        base: Manifest | None,
        version: int,
        contributions: Sequence[Contribution],
        retractions: Sequence[Retraction],
        withdrawals: Sequence[Withdrawal] = (),
        min_vector_id: int = 0,
        removals: Sequence[Removal] = (),
        records: Sequence[LedgerRecord] = (),
    ) -> None:
        if base is not None and base.version > version:
            raise ConflictError(f"version={version} is below the base's version={base.version}")
        self._base, self.parent, self._history = base, base, store.history
        self._inherited = LedgerChunk(
            format_version=LEDGER_FORMAT_VERSION, entries=(), retractions=()
        )
        if base is not None and base.version == version:
            self._inherited = store.read_ledger_chunk(base)
            digest = base.previous_digest
            self.parent = store.read_manifest(digest) if digest else None
        if self.parent is not None:
            store.extend_history(self.parent)
        self._removals = tuple(unite_removals([*self._inherited.removals, *removals]))
        self._records = tuple(unite_records([*self._inherited.records, *records]))

        self.vector_count = base.vector_count if base else 0
        self.first_new_id = max(base.next_vector_id if base else 0, min_vector_id)
        self.skipped_id_count = self.first_new_id - self.vector_count
        self._new_entries = []
        for contribution in contributions:
            entry = LedgerEntry(contribution=contribution, first_vector_id=self.next_vector_id)
            self._new_entries.append(entry)
            self.vector_count += contribution.receipt.row_count
        # The history can be ahead of `parent` if another node has committed meanwhile.
        history, entries = store.history, [*self._inherited.entries, *self._new_entries]
        committed_count = self.parent.contribution_count if self.parent else 0
        self.committed = history.get_table()[:committed_count]  # a view, which is never copied
        self.added, _ = history.create_extension(entries, version)
        added_ids = [entry.contribution.receipt.contribution_id for entry in entries]
        indices = history.find_indices(added_ids)
        if len(set(added_ids)) < len(added_ids) or (indices[indices >= 0] < committed_count).any():
            raise ConflictError(f"version={version} would list a contribution_id twice")

        def find_indices(items: Sequence[Retraction]) -> list[int]:
            contribution_ids = [item.contribution_id for item in items]
            return history.find_draft_indices(contribution_ids, committed_count, self.added)

        # The indices of this mask, and of all below, count `committed` and then `added`.
        self.is_retracted = np.zeros(committed_count + len(self.added), bool)
        if history.retracted_version and self.parent is not None:
            versions = self.committed["retracted_version"]
            self.is_retracted[:committed_count] = (versions > 0) & (versions <= self.parent.version)
        self.is_retracted[find_indices(self._inherited.retractions)] = True
        new: dict[int, Retraction] = {}  # the first retraction of a contribution stands
        for index, item in zip(find_indices(retractions), retractions, strict=True):
            if not self.is_retracted[index]:
                self.is_retracted[index], new[index] = True, item
        self._new_retractions = tuple(new.values())
        self._new_retracted_indices = np.array(sorted(new), np.int64)
        self.new_retracted_ids = self._list_vector_ids(self._new_retracted_indices)
        self._new_withdrawals = self._exclude_applied(withdrawals)
        if self._new_withdrawals:  # Repair accepts an ID that it has already removed.
            withdrawn_ids = self._list_withdrawn_ids(self._new_withdrawals)
            self.new_retracted_ids = np.union1d(self.new_retracted_ids, withdrawn_ids)
        is_new = self.added["first_vector_id"] >= self.first_new_id
        is_new_and_live = is_new & ~self.is_retracted[committed_count:]
        self.new_live_ids = list_vector_ids(self.added[is_new_and_live])

    @property
    def next_vector_id(self) -> int:
        return self.vector_count + self.skipped_id_count

    def list_earlier_id_ranges(self) -> list[range]:
        """Return the IDs of the base's vectors, as maximal ascending ranges."""
        tables = self.committed, self.added[self.added["first_vector_id"] < self.first_new_id]
        starts = np.concatenate([table["first_vector_id"] for table in tables])
        stops = starts + np.concatenate([table["row_count"] for table in tables])
        return [range(*bounds) for bounds in np.setxor1d(starts, stops).reshape(-1, 2).tolist()]

    def _list_vector_ids(self, indices: RowIndices) -> VectorIds:
        """`indices` ascend."""
        committed, added = np.split(indices, [indices.searchsorted(len(self.committed))])
        rows = [self.committed[committed], self.added[added - len(self.committed)]]
        return list_vector_ids(np.concatenate(rows))

    def _exclude_applied(self, withdrawals: Sequence[Withdrawal]) -> tuple[Withdrawal, ...]:
        parent_version = self.parent.version if self.parent else 0
        applied_ids = {item.withdrawal_id for item in self._inherited.withdrawals}
        return tuple(
            item
            for key, item in {item.withdrawal_id: item for item in withdrawals}.items()
            if key not in applied_ids
            and not 0 < self._history.get_withdrawal_version(item) <= parent_version
        )

    def _list_withdrawn_ids(self, withdrawals: Sequence[Withdrawal]) -> VectorIds:
        contribution_ids = [item.contribution_id for item in withdrawals]
        indices = self._history.find_draft_indices(
            contribution_ids, len(self.committed), self.added
        )
        parts = [
            self._list_vector_ids(np.array([index]))[list(item.row_indices)]
            for index, item in zip(indices, withdrawals, strict=True)
        ]
        return np.concatenate([np.empty(0, np.int64), *parts])

    def list_earlier_retracted_ids(self) -> VectorIds:
        """Return the vectors that the base already lacks."""
        indices = np.flatnonzero(self.is_retracted)
        committed = self._history.list_withdrawn_ids(self.parent.version if self.parent else 0)
        parts = [
            self._list_vector_ids(np.setdiff1d(indices, self._new_retracted_indices)),
            np.array(committed, np.int64),
            self._list_withdrawn_ids(self._inherited.withdrawals),
        ]
        return np.unique(np.concatenate(parts))

    def list_removed_ids(self, earlier: Manifest | None) -> VectorIds:
        """Return at least the vectors that were retracted or withdrawn after version `earlier`.

        That is the base, or else all banks after it were empty.
        """
        if earlier is self._base:
            return self.new_retracted_ids
        versions = np.append(self.committed["retracted_version"], self.added["retracted_version"])
        is_later = (versions == 0) | (versions > (earlier.version if earlier else 0))
        ids = self._list_vector_ids(np.flatnonzero(is_later))
        return np.union1d(ids[ids < self.first_new_id], self.new_retracted_ids)

    def list_residual_radii(self) -> Distances:
        return np.concatenate([self.committed["residual_radius"], self.added["residual_radius"]])

    def encode_chunk(self, new_distances: Distances) -> bytes:
        """Return the draft's ledger chunk, given the new vectors' distances to the base."""
        entries = list(self._inherited.entries)
        for entry in self._new_entries:
            distances = new_distances[entry.first_vector_id - self.first_new_id :]
            novelty = _measure_novelty(
                distances[: entry.contribution.receipt.row_count], self._base
            )
            entries.append(msgspec.structs.replace(entry, novelty=novelty))
        withdrawals = self._inherited.withdrawals + self._new_withdrawals
        format_version = WITHDRAWING_LEDGER_FORMAT_VERSION if withdrawals else LEDGER_FORMAT_VERSION
        if self.skipped_id_count:
            format_version = SPARSE_LEDGER_FORMAT_VERSION
        if self._removals or self._records:
            format_version = REMOVAL_SET_LEDGER_FORMAT_VERSION
        if any(map(needs_release_0_7, self._records)):
            format_version = RECORD_VALUES_LEDGER_FORMAT_VERSION
        chunk = LedgerChunk(
            format_version=format_version,
            removals=self._removals,
            records=self._records,
            withdrawals=withdrawals,
            entries=tuple(entries),
            retractions=self._inherited.retractions + self._new_retractions,
        )
        return msgspec.json.encode(chunk)
