"""The root of the merge: audit a proposal against all acknowledged input, repair and certify.

With R the coverage radius and s the least distance between two bank rows, the bank is filled to
capacity, and uncovered vectors then replace endpoints of the closest pairs until
R <= (1 + epsilon) * s. docs/guarantee.md proves the resulting factor and termination.
"""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import ArrayLike

from refbank.coreset.greedy import extend_greedy, find_largest
from refbank.coreset.sources import VectorSource, read_all_vectors
from refbank.coreset.state import COVERED, RETRACTED, CoverageChanges, CoverageState
from refbank.coreset.tree import Summary
from refbank.coreset.working_bank import WorkingBank
from refbank.errors import InvalidInputError, RefbankError
from refbank.search import ExactIndex
from refbank.vectors import Distances, VectorIds

# A round holds the vectors of at most max(capacity, this many) candidates in memory.
MIN_CANDIDATE_LIMIT = 1 << 18
FIRST_RESCORE_COUNT = 64


@dataclass(frozen=True, eq=False)
class RepairResult:
    """A certified bank. The ID arrays ascend and are relative to the input state."""

    state: CoverageState
    changes: CoverageChanges
    added_vector_ids: VectorIds
    removed_vector_ids: VectorIds
    coverage_radius: float
    separation: float | None  # None with fewer than 2 rows
    certified_factor: float  # bound on coverage_radius / optimal radius; 1 if the radius is 0
    round_count: int
    rescored_count: int


def repair_bank(
    state: CoverageState,
    bank_indexes: Sequence[ExactIndex],
    source: VectorSource,
    new_distances: Distances,
    new_nearest_ids: VectorIds,
    proposal: Summary | None,
    *,
    capacity: int,
    epsilon: float,
    retracted_vector_ids: ArrayLike = (),
    thread_count: int = 1,
) -> RepairResult:
    """Return a certified bank over the vectors of `state` and the new vectors. No input changes.

    `bank_indexes` hold exactly the members of `state`. The new vectors have the IDs from
    `state.vector_count` on, and `new_distances` and `new_nearest_ids` are their search results
    in that bank: (inf, -1) if it is empty. The vectors of `proposal`, a summary of new vectors
    against the same bank, are inserted first. Inputs from another bank raise `RefbankError`.
    """
    retracted_ids = np.asarray(retracted_vector_ids, np.int64)
    _check_arguments(state, new_distances, new_nearest_ids, retracted_ids, capacity, epsilon)
    working_state = state.append_vectors(new_nearest_ids, new_distances)
    bank = WorkingBank(working_state, state.vector_count, bank_indexes, source, thread_count)
    _check_covering_rows(bank)
    if proposal is not None:
        _check_proposal(proposal, state.vector_count, new_distances)

    if len(retracted_ids):
        bank.remove_vectors(retracted_ids, RETRACTED)
    repair = _Repair(bank, capacity, epsilon)
    if proposal is not None:
        repair.insert_proposal(proposal)
    while repair.run_round():
        pass

    radius, separation = _compute_radius(bank), _compute_separation(bank)
    _check_covering_rows(bank)
    is_full = bank.member_count == capacity
    if radius > 0 and not (is_full and radius <= (1 + epsilon) * separation and radius < np.inf):
        raise RefbankError(
            f"the certificate fails: coverage_radius={radius}, separation={separation}, "
            f"epsilon={epsilon}, row_count={bank.member_count}, capacity={capacity}"
        )
    old_ids, new_ids = state.get_member_ids(), working_state.get_member_ids()
    return RepairResult(
        state=working_state,
        changes=working_state.compute_changes(state),
        added_vector_ids=new_ids[~np.isin(new_ids, old_ids)],
        removed_vector_ids=old_ids[~np.isin(old_ids, new_ids)],
        coverage_radius=radius,
        separation=separation if separation < np.inf else None,
        certified_factor=2 * max(1.0, radius / separation) if radius > 0 else 1.0,
        round_count=repair.round_count,
        rescored_count=bank.rescored_count,
    )


class _Repair:
    def __init__(self, bank: WorkingBank, capacity: int, epsilon: float) -> None:
        self._bank, self._capacity, self._slack = bank, capacity, 1 + epsilon
        self.round_count = 0

    def insert_proposal(self, proposal: Summary) -> None:
        state, vector_ids = self._bank.state, proposal.vector_ids
        # A retraction of a proposed vector or of its covering row invalidates the recorded order.
        is_current = np.array_equal(state.distances[vector_ids], proposal.bank_distances)
        if len(proposal.selection_distances) and is_current:
            covering_ids = proposal.selection_covering_ids
            covering_ids = np.where(covering_ids >= 0, covering_ids, state.covering_ids[vector_ids])
            self._insert_prefix(vector_ids, covering_ids, proposal.selection_distances)
        else:
            self._insert_uncovered(np.sort(vector_ids))

    def run_round(self) -> bool:
        """Insert one batch of uncovered vectors. Return False if there is none."""
        return self._insert_uncovered(np.flatnonzero(self._bank.state.statuses == COVERED))

    def _insert_uncovered(self, vector_ids: VectorIds) -> bool:
        bank, state = self._bank, self._bank.state
        is_full = bank.member_count == self._capacity
        threshold = self._slack * _compute_separation(bank) if is_full else 0.0
        vector_ids = vector_ids[state.distances[vector_ids] > threshold]
        bank.rescore_covered(vector_ids)
        vector_ids = vector_ids[state.distances[vector_ids] > threshold]
        if len(vector_ids) == 0:
            return False
        if len(vector_ids) <= self._capacity - bank.member_count:
            self.round_count += 1
            bank.insert_distinct(vector_ids)
        else:
            self._insert_farthest(vector_ids, threshold)
        return True

    def _insert_farthest(self, vector_ids: VectorIds, threshold: float) -> None:
        bank, state = self._bank, self._bank.state
        candidate_limit = max(self._capacity, MIN_CANDIDATE_LIMIT)
        vector_ids = vector_ids[find_largest(state.distances[vector_ids], candidate_limit)]
        greedy = extend_greedy(
            read_all_vectors(bank.source, vector_ids),
            state.distances[vector_ids],
            self._capacity,
            threshold,
            thread_count=bank.thread_count,
        )
        selected = greedy.selected_indices
        covering = greedy.covering_indices.copy()
        covering[selected] = greedy.selection_covering_indices
        covering_ids = np.where(covering >= 0, vector_ids[covering], state.covering_ids[vector_ids])
        self._insert_prefix(
            vector_ids[selected], covering_ids[selected], greedy.selection_distances
        )
        # Where the covering row is in the bank, it is the nearest: the bank is a subset of the
        # rows that the selection compared with.
        is_exact = state.statuses[vector_ids] == COVERED
        is_exact &= bank.find_members(covering_ids)
        is_exact[selected] = False
        bank.record_exact_distances(
            vector_ids[is_exact], covering_ids[is_exact], greedy.distances[is_exact]
        )

    def _insert_prefix(
        self, vector_ids: VectorIds, covering_ids: VectorIds, distances: Distances
    ) -> None:
        """Insert a farthest-first sequence into the free rows, then while a swap improves."""
        self.round_count += 1
        free_count = self._capacity - self._bank.member_count
        evicted_ids = self._choose_evictions(distances[free_count:])
        inserted = slice(free_count + len(evicted_ids))
        self._bank.insert_members(vector_ids[inserted], covering_ids[inserted], distances[inserted])
        if len(evicted_ids):
            self._bank.remove_vectors(evicted_ids, COVERED)

    def _choose_evictions(self, insertion_distances: Distances) -> VectorIds:
        """Return one endpoint of a close pair for each leading insertion that is farther apart."""
        bank, state = self._bank, self._bank.state
        if len(insertion_distances) == 0:
            return np.empty(0, np.int64)
        member_ids = _find_closest_members(bank, 2 * len(insertion_distances))
        member_ids = member_ids[state.covering_ids[member_ids] >= 0]
        evicted_ids, kept_ids = _order_endpoints(state, member_ids, state.covering_ids[member_ids])
        evicted: dict[int, None] = {}
        for evicted_id, kept_id, distance in zip(
            evicted_ids.tolist(),
            kept_ids.tolist(),
            state.distances[member_ids].tolist(),
            strict=True,
        ):
            if not insertion_distances[len(evicted)] > self._slack * distance:
                break
            if evicted_id not in evicted and kept_id not in evicted:
                evicted[evicted_id] = None
                if len(evicted) == len(insertion_distances):
                    break
        return np.fromiter(evicted, np.int64)


def _order_endpoints(
    state: CoverageState, first_ids: VectorIds, second_ids: VectorIds
) -> tuple[VectorIds, VectorIds]:
    """Return the endpoint to evict and the endpoint to keep: the one that covers more vectors."""
    covering_ids = state.covering_ids[(state.statuses == COVERED) & (state.covering_ids >= 0)]
    covered_counts = np.bincount(covering_ids, minlength=state.vector_count)
    keeps_first = covered_counts[first_ids] > covered_counts[second_ids]
    return np.where(keeps_first, second_ids, first_ids), np.where(
        keeps_first, first_ids, second_ids
    )


def _find_closest_members(bank: WorkingBank, count: int) -> VectorIds:
    """Return up to `count` members with the least distances, ascending, each in a current pair.

    The first result attains the separation.
    """
    distances = bank.state.distances
    member_ids = bank.state.get_member_ids()
    window_size = max(count, FIRST_RESCORE_COUNT)
    while True:
        window = member_ids[find_largest(-distances[member_ids], window_size)]
        window = window[np.argsort(distances[window], kind="stable")]
        is_stale = bank.find_missing_covers(window)
        if not is_stale[:count].any():
            return window[:count]
        bank.rescore_members(np.sort(window[is_stale]))
        window_size *= 2


def _compute_separation(bank: WorkingBank) -> float:
    """Return the exact least distance between two members; infinity with fewer than 2."""
    closest = _find_closest_members(bank, 1)
    return float(bank.state.distances[closest].min(initial=np.inf))


def _compute_radius(bank: WorkingBank) -> float:
    """Return the exact coverage radius, rescoring the largest upper bounds until one is tight."""
    distances = bank.state.distances
    candidates = np.flatnonzero(bank.state.statuses == COVERED)
    radius = distances[candidates[~bank.find_stale(candidates)]].max(initial=0.0)
    rescore_count = FIRST_RESCORE_COUNT
    while len(candidates := candidates[distances[candidates] > radius]):
        farthest = candidates[find_largest(distances[candidates], rescore_count)]
        bank.rescore_covered(farthest)
        radius = max(radius, distances[farthest].max())
        rescore_count *= 4
    return float(radius)


def _check_arguments(
    state: CoverageState,
    new_distances: Distances,
    new_nearest_ids: VectorIds,
    retracted_ids: VectorIds,
    capacity: int,
    epsilon: float,
) -> None:
    member_count = len(state.get_member_ids())
    if capacity < max(1, member_count):
        raise InvalidInputError(
            f"capacity={capacity}; expected at least 1 and at least the {member_count} bank rows"
        )
    if not 0 <= epsilon < np.inf:
        raise InvalidInputError(f"epsilon={epsilon}; expected a finite, non-negative number")
    if len(new_distances) != len(new_nearest_ids) or not (new_distances >= 0).all():
        raise InvalidInputError(
            f"new_distances has {len(new_distances)} values with minimum "
            f"{new_distances.min(initial=np.inf)}; expected {len(new_nearest_ids)} non-negative "
            "values, one for each of new_nearest_ids"
        )
    vector_count = state.vector_count + len(new_distances)
    if ((retracted_ids < 0) | (retracted_ids >= vector_count)).any():
        raise InvalidInputError(
            f"retracted_vector_ids range from {retracted_ids.min()} to {retracted_ids.max()}; "
            f"expected IDs in [0, {vector_count})"
        )


def _check_proposal(proposal: Summary, first_new_id: int, new_distances: Distances) -> None:
    offsets = proposal.vector_ids - first_new_id
    is_new = (offsets >= 0) & (offsets < len(new_distances))
    if not (is_new.all() and np.array_equal(new_distances[offsets], proposal.bank_distances)):
        raise RefbankError(
            f"proposal does not match new_distances, which start at vector ID {first_new_id}; "
            "expected a summary of the new vectors against the same bank"
        )


def _check_covering_rows(bank: WorkingBank) -> None:
    """Raise unless each COVERED vector records a bank row, or the bank is empty."""
    state = bank.state
    if bank.member_count:
        is_valid = bank.find_members(state.covering_ids) & np.isfinite(state.distances)
    else:
        is_valid = (state.covering_ids == -1) & (state.distances == np.inf)
    invalid_ids = np.flatnonzero(~is_valid & (state.statuses == COVERED))
    if len(invalid_ids):
        first = invalid_ids[0]
        raise RefbankError(
            f"{len(invalid_ids)} vectors have no covering row in the bank; vector {first} records "
            f"covering_id={state.covering_ids[first]} at distance={state.distances[first]}"
        )
