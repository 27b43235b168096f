"""The ledger as one draft sees it: the committed chain and what the draft adds."""

from __future__ import annotations

from collections.abc import Sequence

import msgspec
import numpy as np

from refbank.banks.contributions import ContributionTable
from refbank.banks.history import find_retracted_indices
from refbank.banks.store import PartTypeStore
from refbank.errors import ConflictError
from refbank.protocol.ledger import (
    LEDGER_FORMAT_VERSION,
    Contribution,
    LedgerChunk,
    LedgerEntry,
    Novelty,
    Retraction,
)
from refbank.protocol.manifests import Manifest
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
    ) -> None:
        if base is not None and base.version > version:
            raise ConflictError(f"version={version} is below the base's version={base.version}")
        self._base, self.parent = base, base
        self._inherited = LedgerChunk(
            format_version=LEDGER_FORMAT_VERSION, entries=(), retractions=()
        )
        if base is not None and base.version == version:
            self._inherited = store.read_ledger_chunk(base)
            digest = base.previous_digest
            self.parent = store.read_manifest(digest) if digest else None
        if self.parent is not None:
            store.extend_history(self.parent)

        self.first_new_id = self.vector_count = base.vector_count if base else 0
        self._new_entries = []
        for contribution in contributions:
            entry = LedgerEntry(contribution=contribution, first_vector_id=self.vector_count)
            self._new_entries.append(entry)
            self.vector_count += contribution.receipt.row_count
        # The history can be ahead of `parent` if another node has committed meanwhile.
        committed = store.history.get_table()[
            : self.parent.contribution_count if self.parent else 0
        ]
        added, _ = store.history.create_extension(
            [*self._inherited.entries, *self._new_entries], version
        )
        self.table = table = np.concatenate([committed, added])
        keys, retracted_versions = table["id_key"], table["retracted_version"]
        if np.count_nonzero(np.isin(keys, added["id_key"])) > len(np.unique(added["id_key"])):
            raise ConflictError(f"version={version} would list a contribution_id twice")
        retracted_versions[retracted_versions > (self.parent.version if self.parent else 0)] = 0
        retracted_versions[find_retracted_indices(keys, self._inherited.retractions)] = version

        self.earlier_retracted = table[retracted_versions > 0]
        new: dict[int, Retraction] = {}  # the first retraction of a contribution stands
        for index, item in zip(find_retracted_indices(keys, retractions), retractions, strict=True):
            if not retracted_versions[index]:
                retracted_versions[index], new[index] = version, item
        self._new_retractions = tuple(new.values())
        self.new_retracted_ids = list_vector_ids(table[sorted(new)])
        is_new = table["first_vector_id"] >= self.first_new_id
        self.new_live_ids = list_vector_ids(table[is_new & (retracted_versions == 0)])

    def encode_chunk(self, new_distances: Distances) -> bytes:
        """Return the draft's ledger chunk, given the new vectors' distances to the base."""
        entries = list(self._inherited.entries)
        for entry in self._new_entries:
            distances = new_distances[entry.first_vector_id - self.first_new_id :]
            novelty = _measure_novelty(
                distances[: entry.contribution.receipt.row_count], self._base
            )
            entries.append(msgspec.structs.replace(entry, novelty=novelty))
        chunk = LedgerChunk(
            format_version=LEDGER_FORMAT_VERSION,
            entries=tuple(entries),
            retractions=self._inherited.retractions + self._new_retractions,
        )
        return msgspec.json.encode(chunk)
