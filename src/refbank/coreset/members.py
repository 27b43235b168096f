"""The writable table of bank rows. A row keeps its slot, so a version changes few entries."""

from __future__ import annotations

import numpy as np

from refbank.coreset.greedy import find_largest
from refbank.coreset.state import Indices, Members, sort_ids
from refbank.vectors import VectorIds

_SAMPLE_STRIDE = 64


class MemberTable:
    def __init__(self, members: Members) -> None:
        self.columns = Members._make(column.copy() for column in members)
        self._free_slots = np.flatnonzero(members.vector_ids < 0)
        # Ascending vector IDs with their slots: of the initial rows, and of the inserted rows.
        self._lookups = [sort_ids(members.vector_ids), (np.empty(0, np.int64),) * 2]

    @property
    def count(self) -> int:
        return len(self.columns.vector_ids) - len(self._free_slots)

    def find_slots(self, vector_ids: VectorIds) -> Indices:
        """Return the slot of each of `vector_ids`; -1 if it is not a member."""
        keys, order = sort_ids(vector_ids)  # Ascending keys avoid most cache misses.
        result = np.full(len(vector_ids), -1)
        for sorted_ids, sorted_slots in self._lookups:
            if len(sorted_ids):
                slots = sorted_slots[np.searchsorted(sorted_ids[:-1], keys)]
                is_found = (self.columns.vector_ids[slots] == keys) & (keys >= 0)
                result[order[is_found]] = slots[is_found]
        return result

    def find_least_distant(self, count: int) -> Indices:
        """Return the `count` slots with the least distances, ascending; ties by slot."""
        distances = self.columns.distances
        sample = np.sort(distances[::_SAMPLE_STRIDE])
        limit = sample[count // _SAMPLE_STRIDE * 9 // 8 + 8 :].min(initial=np.inf)
        if len(slots := np.flatnonzero(distances <= limit)) < count:
            slots = np.arange(len(distances))
        slots = slots[find_largest(-distances[slots], count)]
        return slots[np.argsort(distances[slots], kind="stable")]

    def insert_rows(self, rows: Members) -> None:
        row_count, slot_count = len(rows.vector_ids), len(self.columns.vector_ids)
        if (added_count := row_count - len(self._free_slots)) > 0:
            pairs = zip(self.columns, Members.create_free(added_count), strict=True)
            self.columns = Members._make(map(np.concatenate, pairs))
            self._free_slots = np.append(self._free_slots, slot_count + np.arange(added_count))
        slots, self._free_slots = np.split(self._free_slots, [row_count])
        self._write_rows(slots, rows)
        slots = np.append(self._lookups[1][1], slots)
        slots = slots[sort_ids(self.columns.vector_ids[slots])[1]]
        slots = slots[(self.columns.vector_ids[slots] >= 0) & (np.diff(slots, prepend=-1) != 0)]
        self._lookups[1] = (self.columns.vector_ids[slots], slots)

    def remove_rows(self, slots: Indices) -> Members:
        """Free the distinct, occupied `slots`, and return their rows."""
        rows = self.columns.select(slots)
        self._write_rows(slots, Members.create_free(len(slots)))
        self._free_slots = np.append(self._free_slots, slots)
        return rows

    def _write_rows(self, slots: Indices, rows: Members) -> None:
        for column, values in zip(self.columns, rows, strict=True):
            column[slots] = values
