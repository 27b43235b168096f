"""Maps removals to the vector IDs of published contributions.

Those that no version lists have no IDs, and the version that lists one also applies its removals.
"""

from __future__ import annotations

from collections.abc import Sequence

import numpy as np

from refbank.banks.contributions import ContributionTable
from refbank.banks.history import History
from refbank.protocol.id_ranges import IdRanges
from refbank.protocol.ledger import Retraction, Withdrawal


def convert_to_ranges(table: ContributionTable) -> IdRanges:
    return IdRanges.from_ranges(
        table["first_vector_id"], table["first_vector_id"] + table["row_count"]
    )


def list_withdrawn_ids(history: History, withdrawals: Sequence[Withdrawal]) -> IdRanges:
    ids = [np.empty(0, np.int64)]
    indices = history.find_indices([item.contribution_id for item in withdrawals])
    table = history.get_table()
    for index, item in zip(indices, withdrawals, strict=True):
        if index >= 0:
            rows = np.array(item.row_indices, np.int64)
            ids.append(table["first_vector_id"][index] + rows[rows < table["row_count"][index]])
    return IdRanges.from_ids(np.concatenate(ids))


def list_removed_ids(
    history: History, retractions: Sequence[Retraction], withdrawals: Sequence[Withdrawal]
) -> IdRanges:
    retracted = history.find_rows(list({item.contribution_id for item in retractions}))
    return convert_to_ranges(retracted) | list_withdrawn_ids(history, withdrawals)
