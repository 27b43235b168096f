"""The root of the merge: audit a proposal against all acknowledged input, repair and certify.

With R the coverage radius and s the least distance between two bank rows, the bank is filled to
capacity, and uncovered vectors then replace endpoints of the closest pairs until
R <= (1 + epsilon) * s. docs/proofs/coverage.md proves the resulting factor and termination.
"""

from __future__ import annotations

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from refbank.coreset import selection
from refbank.coreset.candidates import (
    Candidates,
    draw_sample,
    find_swap_distances,
    select_candidates,
)
from refbank.coreset.certificate import compute_radius, compute_separation
from refbank.coreset.evictions import choose_evictions
from refbank.coreset.searches import LocalSearcher, Searcher
from refbank.coreset.sources import READ_BATCH_ROW_COUNT, VectorSource, read_batches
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

_GROWTH_FACTOR = 1.5  # candidates of one round for each row that the bank has
# The share of a sample that is selected bounds that of all vectors at the same distance. It rises
# as the distance falls, and a distance below the final one costs swaps.
_SAMPLED_RATIO_SHARE = 0.8
_CANDIDATES_PER_EVICTION, _MAX_CANDIDATE_SHARE = 2, 0.9
_MIN_CANDIDATE_LIMIT = 1 << 18  # The limit of a round is otherwise the capacity.
_EVICTION_STEP_DIVISOR = 8
_NO_IDS = np.empty(0, np.int64)


class RepairProgress(NamedTuple):
    row_count: int
    inserted_count: int  # in this repair
    radius: float  # the least distance at which the last round inserted; it falls towards R


ProgressReporter = Callable[[RepairProgress], None]
BankIndexer = Callable[[VectorIds], Sequence[ExactIndex] | None]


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
    searcher: Searcher | None = None,
    max_index_row_count: float = np.inf,
    report_progress: ProgressReporter = lambda _: None,
    index_bank: BankIndexer = lambda _: None,
) -> RepairResult:
    """Return a certified bank over the vectors of `state` and the new vectors. No input changes.

    `bank_indexes` hold exactly the members of `state`. The new vectors have the IDs from
    `state.vector_count` on, and `new_distances` and `new_nearest_ids` are their search results
    in that bank: (inf, -1) if it is empty, or for a retracted vector. The vectors of `proposal`, a
    summary of new vectors against the same bank, are inserted first. Inputs from another bank
    raise `RefbankError`. The result depends neither on `searcher` nor on `thread_count`.

    If all uncovered vectors fit, `index_bank` gets the ascending rows of the probably final bank.
    A caller that will index those anyway returns the indexes, which saves a temporary one.
    """
    retracted_ids = np.asarray(retracted_vector_ids, np.int64)
    _check_arguments(state, new_distances, new_nearest_ids, retracted_ids, capacity, epsilon)
    searcher = searcher or LocalSearcher(thread_count)
    bank = WorkingBank(
        state, bank_indexes, source, write_run, thread_count, searcher, max_index_row_count
    )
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
    repair = _Repair(bank, capacity, epsilon, report_progress, index_bank)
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
    searcher = LocalSearcher(thread_count)
    bank = WorkingBank(state, [index], source, write_run, thread_count, searcher)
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
    def __init__(
        self,
        bank: WorkingBank,
        capacity: int,
        epsilon: float,
        report_progress: ProgressReporter,
        index_bank: BankIndexer,
    ) -> None:
        self._bank, self._capacity, self._slack = bank, capacity, 1 + epsilon
        self._report_progress, self._index_bank = report_progress, index_bank
        self._cell_count = 1  # to load next
        self._candidate_factor = 1.0  # for each free row
        self.round_count = self._inserted_count = 0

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
            evicted_ids, _ = choose_evictions(self._bank, np.full(count, np.inf), self._slack)
            self._bank.swap_members(Assignments.concatenate([]), evicted_ids)

    def _find_resident(self, vector_ids: VectorIds) -> Indices:
        positions = find_positions(self._bank.resident.vector_ids, vector_ids)
        return positions[positions >= 0]

    def insert_proposal(self, proposal: Summary) -> None:
        """Fill the free rows from `proposal`, or else swap in one batch of it."""
        resident, positions = self._bank.resident, self._find_resident(proposal.vector_ids)
        # A retraction of a proposed vector or of its covering row invalidates the recorded order.
        is_current = np.array_equal(resident.distances[positions], proposal.bank_distances)
        if len(proposal.selection_distances) and is_current:
            ids = proposal.selection_covering_ids
            ids = np.where(ids >= 0, ids, resident.covering_ids[positions])
            self._insert_prefix(Assignments(proposal.vector_ids, ids, proposal.selection_distances))
            return
        if len(positions) == len(resident.vector_ids) and not self._bank.members.count:
            return  # The ordinary rounds do the same, without looking up each vector again.
        ids = np.sort(proposal.vector_ids)
        while self._insert_uncovered(self._find_resident(ids), self._compute_threshold()):
            if self._free_count == 0:
                return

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
        positions = positions[self._bank.resident.distances[positions] > threshold]
        if len(positions) == 0:
            return False
        if self._free_count == 0:
            inserted_count = self._swap_rows(positions, threshold)
        elif threshold == 0 and len(positions) <= self._free_count:
            inserted_count = self._insert_distinct(positions)
        else:
            inserted_count = self._fill_rows(positions, threshold)
        self.round_count += inserted_count > 0
        return inserted_count > 0

    def _limit_candidates(self, count: float) -> int:
        """A round holds its candidates' vectors in memory."""
        limit = min(max(self._capacity, _MIN_CANDIDATE_LIMIT), self._bank.indexes.max_row_count)
        return max(int(min(count, limit)), selection.MAX_ORDERED_COUNT)

    # Each of the next four methods returns the number of vectors that it has inserted.

    def _fill_rows(self, positions: Indices, threshold: float) -> int:
        bank, free_count = self._bank, self._free_count
        # If the vectors beyond some distance fit the free rows, then the final separation is at
        # most that distance, and no pair that is farther apart is evicted again.
        count = max(free_count, selection.MAX_ORDERED_COUNT) * self._candidate_factor
        # With all vectors as candidates, that distance would be 0.
        count = min(count, max(free_count, _MAX_CANDIDATE_SHARE * len(positions)))
        # Far from a small bank, most of them would be near each other, so it takes a sample.
        sample_count = self._limit_candidates(_GROWTH_FACTOR * bank.members.count)
        candidates = Candidates(Assignments.concatenate([]), threshold)
        if (share := sample_count / min(count, len(positions))) < 1:
            sample = positions[draw_sample(bank.resident.vector_ids[positions], share)]
            candidates = select_candidates(bank, sample, sample_count, threshold)
        if len(candidates.assignments.vector_ids) == 0:
            candidates = select_candidates(
                bank, positions, self._limit_candidates(count), threshold
            )
        was_empty = bank.members.count == 0  # Only one candidate is then selected.
        if (inserted_count := self._insert_separated(candidates, free_count)) and not was_empty:
            # More candidates make up for most of those that are not selected, such as copies.
            ratio = len(candidates.assignments.vector_ids) / inserted_count
            factor = max(math.sqrt(ratio), ratio / 2)
            if share < 1:
                factor = max(_SAMPLED_RATIO_SHARE * ratio, 1.0)
            self._candidate_factor = min(factor, 2 * self._candidate_factor)
        return inserted_count

    def _swap_rows(self, positions: Indices, threshold: float) -> int:
        # Selection only lowers distances, so no more swaps than these can be improvements.
        distances = find_swap_distances(self._bank, positions, threshold, self._slack)
        evicted_ids, pair_distance = choose_evictions(self._bank, distances, self._slack)
        if len(evicted_ids) == 0:
            return 0
        count = self._limit_candidates(_CANDIDATES_PER_EVICTION * len(evicted_ids))
        threshold = max(threshold, self._slack * pair_distance)
        candidates = select_candidates(self._bank, positions, count, threshold)
        return self._insert_separated(candidates, len(evicted_ids), evicted_ids)

    def _insert_distinct(self, positions: Indices) -> int:
        """Insert the first of each group of equal hashes. A collision only postpones the others."""
        bank = self._bank
        candidates, _ = select_candidates(bank, positions, len(positions), 0.0)
        if len(candidates.vector_ids) == 0:
            return 0
        batches = read_batches(bank.source, candidates.vector_ids)
        hashes = np.concatenate([hash_vectors(vectors) for _, vectors in batches])
        inserted = candidates.select(np.sort(np.unique(hashes, return_index=True)[1]))
        bank.swap_members(inserted, _NO_IDS)
        self._record_insertions(len(inserted.vector_ids), 0.0)
        if len(inserted.vector_ids) > bank.members.count // 2 and (
            indexes := self._index_bank(bank.indexes.get_row_ids())
        ):
            bank.indexes.replace_indexes(indexes)
        bank.rescore_members(bank.members.find_slots(inserted.vector_ids), bank.indexes.epoch - 1)
        return len(inserted.vector_ids)

    def _insert_separated(
        self, candidates: Candidates, count: int, evicted_ids: VectorIds = _NO_IDS
    ) -> int:
        """Insert up to `count` of `candidates`, each in place of one of any `evicted_ids`."""
        bank, (assignments, floor) = self._bank, candidates
        if len(assignments.vector_ids) == 0:
            return 0
        selected, covered, rows = selection.select_separated(
            assignments, count, floor, bank.source, bank.indexes.searcher, bank.thread_count
        )
        bank.swap_members(selected, evicted_ids[: len(selected.vector_ids)], rows)
        bank.record_covering_rows(covered)
        self._record_insertions(len(selected.vector_ids), float(selected.distances[-1]))
        return len(selected.vector_ids)

    def _insert_prefix(self, sequence: Assignments) -> None:
        """Insert a farthest-first sequence into the free rows, then while a swap improves."""
        self.round_count += 1
        swap_distances = sequence.distances[self._free_count :]
        evicted_ids, _ = choose_evictions(self._bank, swap_distances, self._slack)
        inserted = sequence.select(slice(self._free_count + len(evicted_ids)))
        self._bank.swap_members(inserted, evicted_ids)
        self._record_insertions(len(inserted.vector_ids), inserted.distances.min(initial=np.inf))

    def _record_insertions(self, count: int, distance: float) -> None:
        self._inserted_count += count
        self._report_progress(
            RepairProgress(self._bank.members.count, self._inserted_count, float(distance))
        )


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
