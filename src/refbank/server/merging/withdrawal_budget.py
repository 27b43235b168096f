"""Chooses the withdrawals that a version applies after their merge was too slow. No I/O.

The others stay in the tail. A large request is applied in parts like a retraction, and the version
that removes its last rows records the request itself.
"""

from __future__ import annotations

import itertools
from collections.abc import Mapping, Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from refbank.protocol.ledger import PARTIAL_WITHDRAWAL_PREFIX, Withdrawal
from refbank.protocol.withdrawals import MAX_SMALL_WITHDRAWAL_ROW_COUNT
from refbank.server.merging.retraction_budget import INITIAL_BUDGET, RetractionBudget


def count_rows(withdrawals: Sequence[Withdrawal]) -> int:
    return sum(len(item.row_indices) for item in withdrawals)


def group_requests(withdrawals: Sequence[Withdrawal]) -> list[list[Withdrawal]]:
    """Return the entries of each request, which have equal times."""
    requests: dict[float, list[Withdrawal]] = {}
    for item in withdrawals:
        requests.setdefault(item.withdrawn_at, []).append(item)
    return list(requests.values())


def select_withdrawals(
    row_costs: Mapping[Withdrawal, NDArray[np.int64]],
    budget: RetractionBudget,
    *,
    limits_small_requests: bool,
) -> list[Withdrawal]:
    """Return the entries and parts to apply now, and charge `budget` for the large requests.

    `row_costs` is in ledger order. A small request is never split. With `limits_small_requests`,
    the newest ones that fit the initial budget are applied, and otherwise all.
    """
    selected: list[Withdrawal] = []
    small_cost = 0
    for request in reversed(group_requests(list(row_costs))):
        cost = sum(int(row_costs[item].sum()) for item in request)
        if count_rows(request) <= MAX_SMALL_WITHDRAWAL_ROW_COUNT:
            is_deferred = limits_small_requests and 0 < small_cost > INITIAL_BUDGET - cost
            small_cost += cost
        else:
            free_cost = max(budget.limit - budget.withdrawal_cost, 0)
            is_deferred = cost > free_cost
            if is_deferred and free_cost:
                selected += _split_request({item: row_costs[item] for item in request}, free_cost)
            budget.withdrawal_cost += min(cost, free_cost)
        budget.has_deferred_withdrawals |= is_deferred
        selected += [] if is_deferred else request
    return selected


def _split_request(
    row_costs: Mapping[Withdrawal, NDArray[np.int64]], max_cost: int
) -> list[Withdrawal]:
    """Return parts with the first remaining rows, up to the one that reaches `max_cost`."""
    parts = []
    for item, costs in row_costs.items():
        is_selected = (costs > 0) & (costs.cumsum() - costs < max_cost)
        max_cost -= int(costs.sum())
        if rows := tuple(itertools.compress(item.row_indices, is_selected)):
            # A recovery returns parts to the tail, which can be split again.
            author = ("" if item.is_partial else PARTIAL_WITHDRAWAL_PREFIX) + item.withdrawn_by
            parts.append(
                msgspec.structs.replace(item, row_indices=rows, approval=None, withdrawn_by=author)
            )
    return parts
