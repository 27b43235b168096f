"""A part type's listed and kept near copies, as its confirmed records hold them. No I/O.

Both sets only grow, and each record has a key of its own, so a union of histories loses neither.
"""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterable, Mapping

import msgspec
from blake3 import blake3

from refbank.banks.history import History
from refbank.protocol.id_ranges import IdRanges
from refbank.protocol.records import KeptCopies, LedgerRecord, StoredCopies, StoredCopy


def attach_value(record: LedgerRecord, value: StoredCopies | KeptCopies) -> LedgerRecord:
    """Nodes that find the same copies write the same record. Each decision has its own."""
    digest = blake3(msgspec.json.encode(value)).hexdigest(16)
    record_id = record.record_id if record.audit else digest
    return msgspec.structs.replace(
        record, record_id=record_id, key=f"near-copies/{record_id}", value=value
    )


class CopyRecords:
    """Each mapping is by contribution ID."""

    def __init__(self, history: History, unpublished: Iterable[LedgerRecord]) -> None:
        self._history = history
        self.listed = defaultdict[str, dict[int, StoredCopy]](dict)  # by row index
        self.listed_at = defaultdict[str, dict[int, float]](dict)  # It identifies a row's search.
        self.decisions = defaultdict[str, set[tuple[str, str | None]]](set)  # authors and reasons
        self.kept = defaultdict[str, set[int]](set)
        for record in history.records.compute_latest(unpublished).values():
            if isinstance(value := record.value, StoredCopies):
                self.listed[value.contribution_id] |= {c.row_index: c for c in value.copies}
                for copy in value.copies:
                    self.listed_at[value.contribution_id].setdefault(
                        copy.row_index, record.created_at
                    )
            elif isinstance(value, KeptCopies):
                self.kept[value.contribution_id].update(value.row_indices)
                self.decisions[value.contribution_id].add((record.author, record.reason))

    def find_first_ids(self, contribution_ids: Iterable[str]) -> dict[str, int]:
        """Omit the contributions that no version lists, as after a restore."""
        indices = self._history.find_indices(contribution_ids := list(contribution_ids))
        first_ids = self._history.get_table()["first_vector_id"]
        pairs = zip(contribution_ids, indices, strict=True)
        return {key: int(first_ids[index]) for key, index in pairs if 0 <= index < len(first_ids)}

    def _resolve_rows(self, rows: Mapping[str, Iterable[int]]) -> IdRanges:
        first_ids = self.find_first_ids(rows)
        return IdRanges.from_ids([first + i for key, first in first_ids.items() for i in rows[key]])

    def resolve_kept_ids(self) -> IdRanges:
        return self._resolve_rows(self.kept)

    def resolve_guarded_ids(self) -> IdRanges:
        """Return the listed copies that are not kept. Some may have been removed since."""
        return self._resolve_rows(self.listed) - self.resolve_kept_ids()
