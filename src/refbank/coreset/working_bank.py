"""A bank under repair: its rows, its indexes, and the assignments that are in memory."""

from __future__ import annotations

from collections.abc import Iterable, Sequence

import numpy as np
from numpy.typing import NDArray

from refbank.coreset import cells
from refbank.coreset.bank_indexes import BankIndexes
from refbank.coreset.greedy import find_largest
from refbank.coreset.members import MemberTable
from refbank.coreset.searches import IndexedRows, Searcher
from refbank.coreset.sources import VectorSource
from refbank.coreset.state import (
    Assignments,
    CoverageState,
    Indices,
    Members,
    RunWriter,
    find_positions,
)
from refbank.errors import RefbankError
from refbank.search import ExactIndex
from refbank.vectors import VectorIds

NEVER_SCORED = -1
# These stay resident between versions, so that an unchanged radius needs no cell.
RETAINED_RESIDENT_COUNT = 64


class WorkingBank:
    """A resident vector that was exact at some epoch is rescored only against later rows.

    Positions in `resident` are valid until vectors enter or leave it.
    """

    def __init__(
        self,
        state: CoverageState,
        indexes: Sequence[ExactIndex],
        source: VectorSource,
        write_run: RunWriter,
        thread_count: int,
        searcher: Searcher,
        max_index_row_count: float = np.inf,
    ) -> None:
        self.source, self.thread_count = source, thread_count
        self.members = MemberTable(state.members)
        self.indexes = BankIndexes(indexes, source, searcher, max_index_row_count)
        self.resident = Assignments.concatenate([state.resident])
        self._scored_epochs = np.full(len(self.resident.vector_ids), NEVER_SCORED, np.int32)
        self._cells = cells.CellStore(state, self.members, write_run)
        self._retracted_ranges = state.retracted_ranges
        self._removed_rows: list[Members] = []  # whose cells `load_orphans` has yet to take

    def save_state(self, vector_count: int) -> CoverageState:
        self._spill_resident(RETAINED_RESIDENT_COUNT)
        self._cells.compact_runs()
        self._cells.check_sizes()
        return CoverageState(
            vector_count,
            self.members.columns,
            self.resident,
            tuple(self._cells.runs.values()),
            self._cells.next_run_number,
            self._retracted_ranges,
        )

    def check_covering_rows(self) -> None:
        """Raise unless each vector outside the bank records a bank row, or the bank is empty."""
        self._cells.check_sizes()
        vector_ids, covering_ids, distances = self.resident
        if self.members.count:
            is_valid = (self.members.find_slots(covering_ids) >= 0) & np.isfinite(distances)
        else:
            is_valid = (covering_ids == -1) & (distances == np.inf)
        if len(invalid := np.flatnonzero(~is_valid)):
            first = invalid[0]
            raise RefbankError(
                f"{len(invalid)} vectors have no covering row in the bank; vector "
                f"{vector_ids[first]} records covering_id={covering_ids[first]} at "
                f"distance={distances[first]}"
            )

    # Resident assignments

    def find_stale(self, positions: Indices) -> NDArray[np.bool_]:
        """Return which resident vectors may be nearer to the bank than recorded."""
        return self._scored_epochs[positions] < self.indexes.epoch

    def add_resident(self, assignments: Assignments, scored_epoch: int = NEVER_SCORED) -> None:
        epochs = np.full(len(assignments.vector_ids), scored_epoch, np.int32)
        self.resident = Assignments.concatenate([self.resident, assignments])
        self._scored_epochs = np.append(self._scored_epochs, epochs)
        self._select_resident(np.argsort(self.resident.vector_ids, kind="stable"))

    def record_covering_rows(self, assignments: Assignments) -> None:
        """Assign resident vectors to nearer rows. Their epochs stay."""
        positions = find_positions(self.resident.vector_ids, assignments.vector_ids)
        self.resident.covering_ids[positions] = assignments.covering_ids
        self.resident.distances[positions] = assignments.distances

    def rescore_resident(self, positions: Indices) -> None:
        """Make the distances at the ascending `positions` exact."""
        positions = positions[self.find_stale(positions)]
        assignments = self.resident.select(positions)
        self.indexes.improve_assignments(assignments, self._scored_epochs[positions])
        self.resident.covering_ids[positions] = assignments.covering_ids
        self.resident.distances[positions] = assignments.distances
        self._scored_epochs[positions] = self.indexes.epoch

    def count_covered(self, slots: Indices) -> NDArray[np.int64]:
        """Return the number of vectors that are assigned to the member in each of `slots`."""
        columns, covering_ids = self.members.columns, np.sort(self.resident.covering_ids)
        ids, inverse = np.unique(columns.vector_ids[slots], return_inverse=True)
        counts = covering_ids.searchsorted(ids, "right") - covering_ids.searchsorted(ids)
        return columns.cell_sizes[slots] + counts[inverse]

    def _select_resident(self, selection: Indices | NDArray[np.bool_]) -> None:
        self.resident = self.resident.select(selection)
        self._scored_epochs = self._scored_epochs[selection]

    def _spill_resident(self, kept_count: int) -> None:
        """Move all but the `kept_count` farthest resident vectors to their cells."""
        self.rescore_resident(np.flatnonzero(self.resident.covering_ids < 0))
        is_kept = find_largest(self.resident.distances, kept_count)
        self._cells.store_assignments(self.resident.select(~is_kept))
        self._select_resident(is_kept)

    # Cells

    def compute_cell_radius(self) -> float:
        """Return the largest recorded distance among the vectors that are not resident."""
        return float(self.members.columns.cell_radii.max(initial=0.0))

    def load_assignments(self, batches: Iterable[Assignments]) -> None:
        """Make vectors resident, unless they are retracted. Spill the nearest ones on overflow."""
        pending: list[Assignments] = []
        for batch in batches:
            pending.append(batch.select(~self._find_retracted(batch.vector_ids)))
            count = sum(len(part.vector_ids) for part in (self.resident, *pending))
            if count > cells.MAX_RUN_SIZE and self.members.count:  # An empty bank has no cells.
                self.add_resident(Assignments.concatenate(pending))
                pending.clear()
                self._spill_resident(cells.MAX_RUN_SIZE // 4)
        if pending:
            self.add_resident(Assignments.concatenate(pending))

    def load_orphans(self) -> None:
        """Load the cells of the rows that have left the bank. Call it before any other load."""
        if self._removed_rows:
            rows = Members._make(map(np.concatenate, zip(*self._removed_rows, strict=True)))
            self._removed_rows.clear()
            batches = self._cells.take_cells(rows)
            self.load_assignments(Assignments.create_uncovered(b.vector_ids) for b in batches)

    def load_widest_cells(self, cell_count: int, threshold: float) -> None:
        """Load up to `cell_count` cells with the largest radii. One must exceed `threshold`."""
        columns = self.members.columns
        slots = np.flatnonzero(columns.cell_radii > threshold)
        slots = slots[find_largest(columns.cell_radii[slots], cell_count)]
        slots = slots[np.argsort(-columns.cell_radii[slots], kind="stable")]
        sizes = columns.cell_sizes[slots]
        slots = slots[np.cumsum(sizes) - sizes < cells.MAX_RUN_SIZE]
        self.load_assignments(self._cells.take_cells(self._cells.detach_cells(slots)))

    def _find_retracted(self, vector_ids: VectorIds) -> NDArray[np.bool_]:
        starts, stops = np.sort(self._retracted_ranges[:, 0]), np.sort(self._retracted_ranges[:, 1])
        return np.searchsorted(starts, vector_ids + 1) > np.searchsorted(stops, vector_ids + 1)

    # Bank rows

    def retract_vectors(self, vector_ids: VectorIds) -> None:
        """Remove the non-empty `vector_ids` from the bank and from the input."""
        breaks = np.flatnonzero(np.diff(vector_ids) != 1)
        starts, stops = vector_ids[np.append(0, breaks + 1)], vector_ids[np.append(breaks, -1)] + 1
        self._retracted_ranges = np.vstack([self._retracted_ranges, np.c_[starts, stops]])
        self._select_resident(~self._find_retracted(self.resident.vector_ids))
        self._remove_members(np.flatnonzero(self._find_retracted(self.members.columns.vector_ids)))

    def swap_members(
        self, inserted: Assignments, evicted_ids: VectorIds, superset: IndexedRows | None = None
    ) -> None:
        """Insert resident vectors, given distances that satisfy the invariant of `Members`."""
        is_kept = np.ones(len(self.resident.vector_ids), np.bool_)
        is_kept[find_positions(self.resident.vector_ids, np.sort(inserted.vector_ids))] = False
        self._select_resident(is_kept)
        if len(evicted_ids):
            self._remove_members(self.members.find_slots(evicted_ids))
            self.add_resident(Assignments.create_uncovered(evicted_ids))
        rows = Members._make((*inserted, *Members.create_free(len(inserted.vector_ids))[3:]))
        rows.first_run_numbers[:] = self._cells.next_run_number
        self.members.insert_rows(rows)
        self.indexes.insert_rows(inserted.vector_ids, superset)

    def rescore_members(self, slots: Indices, after_epoch: int = NEVER_SCORED) -> None:
        """Give each member in `slots` any nearer neighbor among the rows of later epochs."""
        columns = self.members.columns
        slots = slots[np.argsort(columns.vector_ids[slots])]
        pairs = Assignments._make(column[slots] for column in columns[:3])
        epochs = np.full(len(slots), after_epoch, np.int32)
        self.indexes.improve_assignments(pairs, epochs, excludes_self=True)
        columns.neighbor_ids[slots], columns.distances[slots] = pairs.covering_ids, pairs.distances

    def _remove_members(self, slots: Indices) -> None:
        rows = self.members.remove_rows(slots)
        self._removed_rows.append(rows)
        self.indexes.remove_rows(rows.vector_ids)
        is_orphan = find_positions(np.sort(rows.vector_ids), self.resident.covering_ids) >= 0
        self.resident.covering_ids[is_orphan], self.resident.distances[is_orphan] = -1, np.inf
        self._scored_epochs[is_orphan] = NEVER_SCORED
