"""Plans the merge tree of one draft as tasks. This module does not import Numba."""

from __future__ import annotations

import functools
from collections.abc import Collection, Sequence
from dataclasses import dataclass

import msgspec
import numpy as np

from refbank.banks.contributions import CONTRIBUTION_DTYPE, ContributionTable, compute_digest_key
from refbank.protocol.ledger import Contribution
from refbank.protocol.manifests import Manifest
from refbank.protocol.messages import PartType

FAN_IN = 4  # equals refbank.coreset.FAN_IN, whose import loads Numba
# A subtree with at most this many input values is one task: 65,536 rows of 256 dimensions.
MAX_TASK_VALUE_COUNT = 2**24
# The exact reduction hardly divides, so a larger merge leaves its reduction to the root.
MAX_REDUCED_VALUE_COUNT = 2**24
MAX_TASK_PAIR_COUNT = 2**35  # of new rows and bank rows; a few seconds on one core


class Leaf(msgspec.Struct, frozen=True, array_like=True):
    blob: str
    first_vector_id: int
    row_count: int
    digest_key: int


def create_leaves(contributions: Sequence[Contribution], first_vector_id: int) -> list[Leaf]:
    """Give `contributions` consecutive vector IDs."""
    leaves = []
    for contribution in contributions:
        receipt = contribution.receipt
        key = compute_digest_key(receipt.digest)
        leaves.append(Leaf(contribution.blob, first_vector_id, receipt.row_count, key))
        first_vector_id += receipt.row_count
    return leaves


def create_leaf_table(leaves: Sequence[Leaf]) -> ContributionTable:
    """Return a contribution table with the columns that reading the vectors needs."""
    table = np.zeros(len(leaves), CONTRIBUTION_DTYPE)
    table[["blob", "first_vector_id", "row_count", "digest_key"]] = [
        (bytes.fromhex(leaf.blob), leaf.first_vector_id, leaf.row_count, leaf.digest_key)
        for leaf in leaves
    ]
    return table


class MergeTask(msgspec.Struct, frozen=True, kw_only=True):
    """The subtree over `leaves`. Without children, the task scores and merges all of them."""

    part_type: str
    dimension: int
    capacity: int
    base_digest: str | None
    leaves: tuple[Leaf, ...]
    max_reduced_count: int = 2**62  # rows of one merge; release 0.5.0 sends no limit

    @property
    def may_reduce(self) -> bool:
        """Otherwise its merges only unite their input."""
        return self.capacity < self.max_reduced_count

    def count_rows(self) -> int:
        return sum(leaf.row_count for leaf in self.leaves)

    def list_blobs(self) -> list[str]:
        """Return the contribution blobs that the task reads."""
        return [leaf.blob for leaf in self.leaves]


@dataclass(frozen=True, eq=False)
class TaskTree:
    task: MergeTask
    children: tuple[TaskTree, ...] = ()

    @functools.cached_property
    def height(self) -> int:
        return max((child.height + 1 for child in self.children), default=0)

    def list_subtrees(self) -> list[TaskTree]:
        """Return them in post-order, which ends with this tree."""
        return [*(tree for child in self.children for tree in child.list_subtrees()), self]


def plan_merge_tasks(
    part_type: PartType,
    base: Manifest | None,
    contributions: Sequence[Contribution],
    retracted_ids: Collection[str] = (),
    min_vector_id: int = 0,
) -> TaskTree | None:
    """Return the tasks that merge `contributions` against `base`; None if there are none.

    A contribution whose ID is in `retracted_ids` gets its vector IDs, but no task reads it.
    """
    first_vector_id = max(base.next_vector_id if base else 0, min_vector_id)
    leaves = [
        leaf
        for leaf, item in zip(
            create_leaves(contributions, first_vector_id), contributions, strict=True
        )
        if item.receipt.contribution_id not in retracted_ids
    ]

    def plan_subtree(subset: Sequence[Leaf]) -> TaskTree:
        task = MergeTask(
            part_type=part_type.name,
            dimension=part_type.dimension,
            capacity=part_type.capacity,
            base_digest=base.digest if base else None,
            leaves=tuple(subset),
            max_reduced_count=MAX_REDUCED_VALUE_COUNT // part_type.dimension,
        )
        row_count, bank_row_count = task.count_rows(), base.row_count if base else 0
        is_small = part_type.dimension * row_count <= MAX_TASK_VALUE_COUNT
        is_small &= row_count * bank_row_count <= MAX_TASK_PAIR_COUNT
        if len(subset) == 1 or is_small or not (bank_row_count or task.may_reduce):
            return TaskTree(task)
        child_size = 1
        while child_size * FAN_IN < len(subset):
            child_size *= FAN_IN
        starts = range(0, len(subset), child_size)
        return TaskTree(task, tuple(plan_subtree(subset[i : i + child_size]) for i in starts))

    return plan_subtree(leaves) if leaves else None
