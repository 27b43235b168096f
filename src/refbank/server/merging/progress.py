"""How far a publication is, by the steps and the tree tasks that it has finished. No I/O."""

from __future__ import annotations

from refbank.protocol.ledger import MergeProgress

# The fraction at which each step starts; an import spends most of its time in the first two.
_STARTS = {"reducing": 0.05, "certifying": 0.6, "replicating": 0.9, "loading": 0.95}


def create_progress(step: str) -> MergeProgress:
    return MergeProgress(step=step, fraction=_STARTS[step])


def create_tree_progress(finished_task_count: int, task_count: int) -> MergeProgress:
    start, end = _STARTS["reducing"], _STARTS["certifying"]
    return MergeProgress(
        step=f"reducing, {finished_task_count} of {task_count} tasks done",
        fraction=start + (end - start) * finished_task_count / task_count,
    )
