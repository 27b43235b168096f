"""The assignments that are not in memory: immutable runs, each sorted by covering row.

A member's cell is spread over the runs, and is always taken out whole. Taking it advances the
member's first run number, which invalidates its entries without a tombstone. No run exceeds
MAX_RUN_SIZE, so no step reads or writes an amount that grows with the history.
"""

from __future__ import annotations

from collections.abc import Iterator, Sequence

import numpy as np

from refbank.coreset.members import MemberTable
from refbank.coreset.state import (
    Assignments,
    CoverageState,
    Indices,
    Members,
    Run,
    RunWriter,
    sort_ids,
)
from refbank.errors import RefbankError

MAX_RUN_SIZE = 1 << 23
MAX_SMALL_RUN_COUNT = 16  # of runs with fewer than MAX_RUN_SIZE / 2 live assignments


def find_compaction_start(sizes: Sequence[int]) -> int:
    """Return the first index whose successors' `sizes` sum to its own; at most the second last.

    Combining the items from there on rewrites each entry a logarithmic number of times.
    """
    is_small_enough = sizes[:-1] <= sum(sizes) - np.cumsum(sizes)[:-1]
    is_small_enough[-1] = True
    return int(is_small_enough.argmax())


class CellStore:
    """Maintains the cell columns of `members`."""

    def __init__(self, state: CoverageState, members: MemberTable, write_run: RunWriter) -> None:
        self._members, self._write_run = members, write_run
        self.runs = {run.number: run for run in state.runs}
        self.next_run_number = state.next_run_number

    def check_sizes(self) -> None:
        """Raise unless the members' cells account for every live assignment."""
        live_count = sum(run.live_count for run in self.runs.values())
        if (size := self._members.columns.cell_sizes.sum()) != live_count:
            raise RefbankError(
                f"the runs hold {live_count} assignments and the bank's cells {size}; "
                "the difference has no covering row in the bank"
            )

    def detach_cells(self, slots: Indices) -> Members:
        """Empty the cells in `slots`. The caller must pass the result to `take_cells`."""
        columns = self._members.columns
        rows = columns.select(slots)
        columns.first_run_numbers[slots] = self.next_run_number
        columns.cell_sizes[slots], columns.cell_radii[slots] = 0, 0.0
        return rows

    def take_cells(self, rows: Members) -> Iterator[Assignments]:
        """Yield, one run at a time, the cells of `rows`, which were removed or detached."""
        non_empty = np.flatnonzero(rows.cell_sizes)
        rows = rows.select(non_empty[np.argsort(rows.vector_ids[non_empty])])
        remaining_count = int(rows.cell_sizes.sum())
        for run in list(self.runs.values()):
            if len(covering_ids := rows.vector_ids[rows.first_run_numbers <= run.number]):
                assignments = run.reader.read_assignments(covering_ids)
                count = len(assignments.vector_ids)
                remaining_count -= count
                self.runs[run.number] = run._replace(live_count=run.live_count - count)
                if run.live_count == count:
                    del self.runs[run.number]
                yield assignments
        if remaining_count:
            raise RefbankError(f"the runs lack {remaining_count} assignments of the bank's cells")

    def store_assignments(self, assignments: Assignments) -> None:
        """Add `assignments`, whose covering rows must be members, to their cells."""
        assignments = assignments.select(sort_ids(assignments.covering_ids)[1])
        starts = np.flatnonzero(np.diff(assignments.covering_ids, prepend=-1))
        columns = self._members.columns
        slots = self._members.find_slots(assignments.covering_ids[starts])
        columns.cell_sizes[slots] += np.diff(starts, append=len(assignments.vector_ids))
        columns.cell_radii[slots] = np.maximum(
            columns.cell_radii[slots], np.maximum.reduceat(assignments.distances, starts)
        )
        for start in range(0, len(assignments.vector_ids), MAX_RUN_SIZE):
            self._append_run(assignments.select(slice(start, start + MAX_RUN_SIZE)))

    def compact_runs(self) -> None:
        """If there are too many small runs, combine the live assignments of some into one run."""
        small = [run for run in self.runs.values() if 2 * run.live_count < MAX_RUN_SIZE]
        if len(small) <= MAX_SMALL_RUN_COUNT:
            return
        small.sort(key=lambda run: -run.live_count)
        combined = small[find_compaction_start([run.live_count for run in small]) :]
        while sum(run.live_count for run in combined) > MAX_RUN_SIZE:
            del combined[0]
        assignments = Assignments.concatenate([self._take_run(run) for run in combined])
        self._append_run(assignments.select(sort_ids(assignments.covering_ids)[1]))

    def _take_run(self, run: Run) -> Assignments:
        assignments = self.runs.pop(run.number).reader.read_assignments(None)
        slots = self._members.find_slots(assignments.covering_ids)
        is_live = (slots >= 0) & (self._members.columns.first_run_numbers[slots] <= run.number)
        return assignments.select(is_live)

    def _append_run(self, assignments: Assignments) -> None:
        number = self.next_run_number
        self.runs[number] = Run(number, len(assignments.vector_ids), self._write_run(assignments))
        self.next_run_number += 1
