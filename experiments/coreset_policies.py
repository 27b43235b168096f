"""Bank policies that lost to certified repair; journal/coreset-root.md has the figures.

`python -m benchmarks.merging.coreset` runs them beside the product's policy. The plain tree needs
no code of its own: it is the product's proposal for an empty bank, without the repair.
"""

from contextlib import nullcontext
from dataclasses import replace
from unittest.mock import patch

import numpy as np

from benchmarks.merging.coreset_workloads import CertifiedBank
from refbank.coreset import (
    CoverageState,
    create_leaf_summary,
    evictions,
    select_greedy,
    tree,
)


def sample_randomly(row_count, capacity):
    """Return a uniform sample, which is what a reservoir holds after `row_count` rows."""
    return np.random.default_rng(0).choice(row_count, min(row_count, capacity), replace=False)


def reduce_union(vectors, bank_ids, new_ids, capacity, thread_count):
    """Return greedy(bank + new): one version of plain merge-and-reduce."""
    ids = np.concatenate([bank_ids, new_ids])
    return ids[select_greedy(vectors[ids], min(capacity, len(ids)), thread_count=thread_count)]


class RereducedBank(CertifiedBank):
    """Certified, but the root re-reduces bank + proposal and then audits the whole history."""

    def repair_proposal(self, distances, nearest_ids, proposal):
        old_ids = self.state.get_member_ids()
        ids = reduce_union(
            self.source.vectors, old_ids, proposal.vector_ids, self.capacity, self.thread_count
        )
        distances = np.full(self.state.vector_count + len(distances), np.inf)
        self.state, self.indexes = CoverageState.create_empty(), []
        proposal = replace(create_leaf_summary(0, distances[ids]), vector_ids=ids)
        return super().repair_proposal(distances, np.full(len(distances), -1), proposal)


class SampleSeededBank(CertifiedBank):
    """Certified, but the first build starts from a random sample instead of the tree's root."""

    def propose_vectors(self, distances, leaf_size):
        if self.state.vector_count:
            return super().propose_vectors(distances, leaf_size)
        ids = sample_randomly(len(distances), self.capacity)
        return replace(create_leaf_summary(0, distances[ids]), vector_ids=ids)


def _evict_later_endpoint(bank, first_slots, second_slots):
    return first_slots, second_slots


def _evict_earlier_endpoint(bank, first_slots, second_slots):
    return second_slots, first_slots


# Name -> (bank class, its options, a function that returns the context to run it in).
VARIANTS = {
    "default": (CertifiedBank, {}, nullcontext),
    **{
        f"epsilon {epsilon}": (CertifiedBank, {"epsilon": epsilon}, nullcontext)
        for epsilon in (0.001, 0.01, 0.024)
    },
    **{
        f"fan-in {count}": (CertifiedBank, {}, lambda n=count: patch.object(tree, "FAN_IN", n))
        for count in (2, 16)
    },
    "evict later endpoint": (
        CertifiedBank,
        {},
        lambda: patch.object(evictions, "_order_endpoints", _evict_later_endpoint),
    ),
    "evict earlier endpoint": (
        CertifiedBank,
        {},
        lambda: patch.object(evictions, "_order_endpoints", _evict_earlier_endpoint),
    ),
    "re-reduce at the root": (RereducedBank, {}, nullcontext),
    "start from a random sample": (SampleSeededBank, {}, nullcontext),
}
