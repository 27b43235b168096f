"""The root of the merge: audit a proposal against all acknowledged input, repair and certify.

With R the coverage radius and s the least distance between two bank rows, the bank is filled to
capacity, and uncovered vectors then replace endpoints of the closest pairs until
R <= (1 + epsilon) * s. docs/proofs/coverage.md proves the resulting factor and termination.
"""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import ArrayLike, NDArray

from refbank.coreset.certificate import compute_radius, compute_separation, find_closest_members
from refbank.coreset.greedy import extend_greedy, find_largest
from refbank.coreset.sources import (
    READ_BATCH_ROW_COUNT,
    VectorSource,
    read_batches,
)
from refbank.coreset.state import (
    Assignments,
    CoverageState,
    Indices,
    Members,
    MemoryRun,
    RunWriter,
    find_positions,
)
from refbank.coreset.tree import Summary
from refbank.coreset.working_bank import WorkingBank
from refbank.errors import InvalidInputError, RefbankError
from refbank.search import ExactIndex
from refbank.vectors import Distances, VectorIds, Vectors

# A round holds the vectors of at most max(capacity + 1, this many) candidates in memory.
MIN_CANDIDATE_LIMIT = 1 << 18
_EVICTION_STEP_DIVISOR = 8


@dataclass(frozen=True, eq=False)
class RepairResult:
    """A certified bank."""

    state: CoverageState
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
    write_run: RunWriter = MemoryRun,
    thread_count: int = 1,
) -> RepairResult:
    """Return a certified bank over the vectors of `state` and the new vectors. No input changes.

    `bank_indexes` hold exactly the members of `state`. The new vectors have the IDs from
    `state.vector_count` on, and `new_distances` and `new_nearest_ids` are their search results
    in that bank: (inf, -1) if it is empty, or for a retracted vector. The vectors of `proposal`, a
    summary of new vectors against the same bank, are inserted first. Inputs from another bank
    raise `RefbankError`.
    """
    retracted_ids = np.asarray(retracted_vector_ids, np.int64)
    _check_arguments(state, new_distances, new_nearest_ids, retracted_ids, capacity, epsilon)
    bank = WorkingBank(state, bank_indexes, source, write_run, thread_count)
    if not np.array_equal(indexed_ids := bank.indexes.get_row_ids(), state.get_member_ids()):
        raise RefbankError(
            f"bank_indexes hold {len(indexed_ids)} rows, which are not the "
            f"{bank.members.count} members of the coverage state"
        )
    new_ids = state.vector_count + np.arange(len(new_distances))
    new = Assignments(new_ids, np.asarray(new_nearest_ids), np.asarray(new_distances))
    bank.add_resident(new.select(~np.isin(new_ids, retracted_ids)), bank.indexes.epoch)
    bank.check_covering_rows()
    if proposal is not None:
        _check_proposal(proposal, state.vector_count, new_distances)

    if len(retracted_ids):
        bank.retract_vectors(retracted_ids)
    repair = _Repair(bank, capacity, epsilon)
    repair.evict_surplus()
    if proposal is not None:
        repair.insert_proposal(proposal)
    while repair.run_round():
        pass

    radius, separation = compute_radius(bank), compute_separation(bank)
    bank.check_covering_rows()
    is_full = bank.members.count == capacity
    if radius > 0 and not (is_full and radius <= (1 + epsilon) * separation and radius < np.inf):
        raise RefbankError(
            f"the certificate fails: coverage_radius={radius}, separation={separation}, "
            f"epsilon={epsilon}, row_count={bank.members.count}, capacity={capacity}"
        )
    return RepairResult(
        state=bank.save_state(state.vector_count + len(new_ids)),
        coverage_radius=radius,
        separation=separation if separation < np.inf else None,
        certified_factor=2 * max(1.0, radius / separation) if radius > 0 else 1.0,
        round_count=repair.round_count,
        rescored_count=bank.indexes.rescored_count,
    )


def recompute_state(
    index: ExactIndex,
    source: VectorSource,
    id_ranges: Sequence[range],
    retracted_vector_ids: VectorIds,
    write_run: RunWriter = MemoryRun,
    thread_count: int = 1,
) -> CoverageState:
    """Return the coverage state of the vectors of the ascending `id_ranges` in bank `index`."""
    member_ids = index.get_row_ids()
    members = Members.create_free(len(member_ids))._replace(vector_ids=member_ids)
    state = replace(CoverageState.create_empty(), members=members)
    bank = WorkingBank(state, [index], source, write_run, thread_count)
    if len(retracted_vector_ids):
        bank.retract_vectors(retracted_vector_ids)
    bank.rescore_members(np.arange(len(member_ids)))
    batches = (
        np.arange(start, min(start + READ_BATCH_ROW_COUNT, id_range.stop))
        for id_range in id_ranges
        for start in id_range[::READ_BATCH_ROW_COUNT]
    )
    bank.load_assignments(
        Assignments.create_uncovered(ids[find_positions(member_ids, ids) < 0]) for ids in batches
    )
    return bank.save_state(id_ranges[-1].stop if id_ranges else 0)


class _Repair:
    def __init__(self, bank: WorkingBank, capacity: int, epsilon: float) -> None:
        self._bank, self._capacity, self._slack = bank, capacity, 1 + epsilon
        self._cell_count = 1  # to load next
        self.round_count = 0

    @property
    def _free_count(self) -> int:
        return self._capacity - self._bank.members.count

    def _compute_threshold(self) -> float:
        """Return a distance up to which a vector is covered; tight after `compute_separation`."""
        if self._free_count:
            return 0.0
        return self._slack * float(self._bank.members.columns.distances.min())

    def evict_surplus(self) -> None:
        """Reach a lowered capacity by evicting one endpoint of each closest pair."""
        while self._free_count < 0:
            # Small steps recompute the pairs, so that sparse regions keep their rows.
            count = min(
                -self._free_count, max(self._bank.members.count // _EVICTION_STEP_DIVISOR, 1)
            )
            evicted_ids, _ = self._choose_evictions(np.full(count, np.inf))
            self._bank.swap_members(Assignments.concatenate([]), evicted_ids)

    def insert_proposal(self, proposal: Summary) -> None:
        resident = self._bank.resident
        positions = find_positions(resident.vector_ids, proposal.vector_ids)
        positions = positions[positions >= 0]
        # A retraction of a proposed vector or of its covering row invalidates the recorded order.
        is_current = np.array_equal(resident.distances[positions], proposal.bank_distances)
        if len(proposal.selection_distances) and is_current:
            ids = proposal.selection_covering_ids
            ids = np.where(ids >= 0, ids, resident.covering_ids[positions])
            self._insert_prefix(Assignments(proposal.vector_ids, ids, proposal.selection_distances))
        else:
            self._insert_uncovered(np.sort(positions), self._compute_threshold())

    def run_round(self) -> bool:
        """Insert uncovered vectors, or load cells that may hold some. Return False if done."""
        bank = self._bank
        bank.load_orphans()
        cell_radius = bank.compute_cell_radius()
        # Farthest first: a resident vector waits while a cell may hold a farther one.
        floor = max(self._compute_threshold(), float(np.nextafter(cell_radius, 0.0)))
        if self._insert_uncovered(np.arange(len(bank.resident.vector_ids)), floor):
            return True
        compute_separation(bank)
        if cell_radius <= (threshold := self._compute_threshold()):
            return False
        self._cell_count = min(max(4 * self._cell_count, self._free_count), self._capacity)
        bank.load_widest_cells(self._cell_count, threshold)
        return True

    def _insert_uncovered(self, positions: Indices, threshold: float) -> bool:
        """Insert some resident vectors at `positions`. Return False if none exceeds `threshold`."""
        count, evicted_ids = self._free_count, np.empty(0, np.int64)
        if count == 0:
            # Selection only lowers distances, so no more swaps than these can be improvements.
            distances = self._find_largest_distances(positions, threshold)
            evicted_ids, pair_distance = self._choose_evictions(distances)
            if len(evicted_ids) == 0:
                return False
            count, threshold = len(evicted_ids), max(threshold, self._slack * pair_distance)
        candidates = self._select_candidates(positions, threshold)
        if len(candidates.vector_ids) == 0:
            return False
        if threshold == 0 and len(candidates.vector_ids) <= self._free_count:
            self._insert_distinct(candidates)
        else:
            self._insert_farthest(candidates, count, threshold, evicted_ids)
        self.round_count += 1
        return True

    def _find_largest_distances(self, positions: Indices, threshold: float) -> Distances:
        """Return the exact distances, descending, that exceed the member distance of their rank."""
        bank, distances = self._bank, self._bank.resident.distances
        if len(positions := positions[distances[positions] > threshold]) == 0:
            return np.empty(0)
        slots = bank.members.find_least_distant(len(positions))
        member_distances = bank.members.columns.distances[slots]
        member_distances = member_distances[member_distances < distances[positions].max()]
        limits, window_size = np.maximum(self._slack * member_distances, threshold), 0
        while True:
            positions = positions[np.argsort(-distances[positions], kind="stable")]
            count = int(np.count_nonzero(distances[positions[: len(limits)]] > limits))
            if not bank.find_stale(positions[:count]).any():
                return distances[positions[:count]]
            window_size = max(2 * window_size, count)
            bank.rescore_resident(np.sort(positions[:window_size]))

    def _select_candidates(self, positions: Indices, threshold: float) -> Assignments:
        """Return the farthest vectors beyond `threshold`, with exact distances."""
        bank, distances = self._bank, self._bank.resident.distances
        bank.rescore_resident(positions[distances[positions] > threshold])
        positions = positions[distances[positions] > threshold]
        limit = max(self._capacity + 1, MIN_CANDIDATE_LIMIT)
        return bank.resident.select(positions[find_largest(distances[positions], limit)])

    def _insert_distinct(self, candidates: Assignments) -> None:
        """Insert the first of each group of equal hashes. A collision only postpones the others."""
        bank = self._bank
        batches = read_batches(bank.source, candidates.vector_ids)
        hashes = np.concatenate([hash_vectors(vectors) for _, vectors in batches])
        inserted = candidates.select(np.sort(np.unique(hashes, return_index=True)[1]))
        bank.swap_members(inserted, np.empty(0, np.int64))
        bank.rescore_members(bank.members.find_slots(inserted.vector_ids), bank.indexes.epoch - 1)

    def _insert_farthest(
        self, candidates: Assignments, count: int, threshold: float, evicted_ids: VectorIds
    ) -> None:
        bank, vector_ids = self._bank, candidates.vector_ids
        greedy = extend_greedy(
            bank.source.read_vectors(vector_ids),
            candidates.distances,
            count,
            threshold,
            thread_count=bank.thread_count,
        )
        selected = greedy.selected_indices
        covering = greedy.covering_indices.copy()
        covering[selected] = greedy.selection_covering_indices
        covering_ids = np.where(covering >= 0, vector_ids[covering], candidates.covering_ids)
        bank.swap_members(
            Assignments(vector_ids[selected], covering_ids[selected], greedy.selection_distances),
            evicted_ids[: len(selected)],
        )
        # Where the covering row is in the bank, it is the nearest: the bank is a subset of the
        # rows that the selection compared with.
        is_exact = bank.members.find_slots(covering_ids) >= 0
        is_exact[selected] = False
        bank.record_exact(Assignments(vector_ids, covering_ids, greedy.distances).select(is_exact))

    def _insert_prefix(self, sequence: Assignments) -> None:
        """Insert a farthest-first sequence into the free rows, then while a swap improves."""
        self.round_count += 1
        evicted_ids, _ = self._choose_evictions(sequence.distances[self._free_count :])
        inserted = sequence.select(slice(self._free_count + len(evicted_ids)))
        self._bank.swap_members(inserted, evicted_ids)

    def _choose_evictions(self, insertion_distances: Distances) -> tuple[VectorIds, float]:
        """Return one endpoint of a close pair for each leading insertion that is farther apart.

        The second result is the distance of the last such pair.
        """
        bank = self._bank
        if len(insertion_distances) == 0:
            return np.empty(0, np.int64), 0.0
        slots = find_closest_members(bank, 2 * len(insertion_distances))
        pairs = bank.members.columns.select(slots)
        evicted_ids, kept_ids = _order_endpoints(bank, pairs.vector_ids, pairs.neighbor_ids)
        evicted: dict[int, None] = {}
        pair_distance = 0.0
        for evicted_id, kept_id, distance in zip(
            evicted_ids.tolist(), kept_ids.tolist(), pairs.distances.tolist(), strict=True
        ):
            if not insertion_distances[len(evicted)] > self._slack * distance:
                break
            if evicted_id not in evicted and kept_id not in evicted:
                evicted[evicted_id], pair_distance = None, distance
                if len(evicted) == len(insertion_distances):
                    break
        return np.fromiter(evicted, np.int64), pair_distance


def _order_endpoints(
    bank: WorkingBank, first_ids: VectorIds, second_ids: VectorIds
) -> tuple[VectorIds, VectorIds]:
    """Return the endpoint to evict and the endpoint to keep: the one that covers more vectors."""
    first_counts, second_counts = np.split(bank.count_covered(np.append(first_ids, second_ids)), 2)
    keeps_first = first_counts > second_counts
    evicted_ids = np.where(keeps_first, second_ids, first_ids)
    return evicted_ids, np.where(keeps_first, first_ids, second_ids)


def hash_vectors(vectors: Vectors) -> NDArray[np.uint64]:
    """Return equal hashes for rows at distance 0. Adding 0.0 turns -0.0 into 0.0."""
    weights = np.random.default_rng(0).integers(1 << 63, size=vectors.shape[1], dtype=np.uint64)
    hashes: NDArray[np.uint64] = np.einsum("ij,j->i", (vectors + 0.0).view(np.uint32), weights)
    return hashes


def _check_arguments(
    state: CoverageState,
    new_distances: Distances,
    new_nearest_ids: VectorIds,
    retracted_ids: VectorIds,
    capacity: int,
    epsilon: float,
) -> None:
    if capacity < 1:
        raise InvalidInputError(f"capacity={capacity}; expected at least 1")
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
