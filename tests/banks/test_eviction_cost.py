"""Admission's estimate follows the history that a merge rescores for its evicted rows."""

import numpy as np
import pytest

from refbank.banks import merging
from refbank.banks.costs import estimate_entering_share, estimate_rescored_counts
from refbank.banks.export import read_row_ids

UPLOADS = {
    "healthy": lambda rows: rows,
    "gain 1.5": lambda rows: 1.5 * rows,
    "gain 1000": lambda rows: 1000 * rows,
    "shifted": lambda rows: rows + 3,
    "one far frame": lambda rows: 1000 + rows / 1000,
}


@pytest.mark.parametrize("kind", UPLOADS)
def test_the_estimate_of_the_rescored_history_is_near_the_actual_count(
    publisher, monkeypatch, kind
):
    publisher.publish_random_rows(10_000)
    head, repair_bank, results = publisher.head, merging.repair_bank, []

    def record_result(*arguments, **options):
        results.append(repair_bank(*arguments, **options))
        return results[-1]

    rows = UPLOADS[kind](publisher.rng.standard_normal((50, head.dimension))).astype(np.float32)
    bank = publisher.get_all_vectors()[read_row_ids(publisher.store, head)]
    distances = np.linalg.norm(rows[:, None] - bank, axis=2).min(axis=1)
    share = estimate_entering_share(rows, 50, distances, (1 + head.epsilon) * head.separation)
    (estimate,) = estimate_rescored_counts(
        head.row_count, head.vector_count, np.array([50 * share])
    )
    monkeypatch.setattr(merging, "repair_bank", record_result)
    publisher.publish_version([publisher.create_contribution(rows)])
    # The estimate of the new rows themselves includes a few passes over the bank.
    actual, slack = results[0].rescored_count, 5 * (len(rows) + head.row_count)
    assert actual <= 3 * estimate + slack and estimate <= 3 * actual + slack
