"""Farthest-first selection, the merge tree and the coverage certificate. No I/O."""

from refbank.coreset.compilation import compile_kernels
from refbank.coreset.greedy import GreedyResult, extend_greedy, select_greedy
from refbank.coreset.repair import RepairResult, recompute_state, repair_bank
from refbank.coreset.sources import ArraySource, VectorSource
from refbank.coreset.state import CoverageState
from refbank.coreset.tree import (
    FAN_IN,
    Summary,
    create_leaf_summary,
    merge_summaries,
    reduce_subtree,
)

__all__ = [
    "FAN_IN",
    "ArraySource",
    "CoverageState",
    "GreedyResult",
    "RepairResult",
    "Summary",
    "VectorSource",
    "compile_kernels",
    "create_leaf_summary",
    "extend_greedy",
    "merge_summaries",
    "recompute_state",
    "reduce_subtree",
    "repair_bank",
    "select_greedy",
]
