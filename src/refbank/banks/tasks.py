"""Plans the merge tree of one draft as tasks. This module does not import Numba."""

from __future__ import annotations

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


class Leaf(msgspec.Struct, frozen=True, array_like=True):
    blob: str
    first_vector_id: int
    row_count: int
    digest_key: int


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

    def list_blobs(self) -> list[str]:
        """Return the contribution blobs that the task reads."""
        return [leaf.blob for leaf in self.leaves]


@dataclass(frozen=True)
class TaskTree:
    task: MergeTask
    children: tuple[TaskTree, ...] = ()

    def count_tasks(self) -> int:
        return 1 + sum(child.count_tasks() for child in self.children)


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
    leaves, first_vector_id = [], max(base.next_vector_id if base else 0, min_vector_id)
    for contribution in contributions:
        receipt = contribution.receipt
        key = compute_digest_key(receipt.digest)
        if receipt.contribution_id not in retracted_ids:
            leaves.append(Leaf(contribution.blob, first_vector_id, receipt.row_count, key))
        first_vector_id += receipt.row_count

    def plan_subtree(subset: Sequence[Leaf]) -> TaskTree:
        task = MergeTask(
            part_type=part_type.name,
            dimension=part_type.dimension,
            capacity=part_type.capacity,
            base_digest=base.digest if base else None,
            leaves=tuple(subset),
            max_reduced_count=MAX_REDUCED_VALUE_COUNT // part_type.dimension,
        )
        value_count = part_type.dimension * sum(leaf.row_count for leaf in subset)
        if len(subset) == 1 or value_count <= MAX_TASK_VALUE_COUNT:
            return TaskTree(task)
        child_size = 1
        while child_size * FAN_IN < len(subset):
            child_size *= FAN_IN
        starts = range(0, len(subset), child_size)
        return TaskTree(task, tuple(plan_subtree(subset[i : i + child_size]) for i in starts))

    return plan_subtree(leaves) if leaves else None
