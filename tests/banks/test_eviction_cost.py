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


def count_rescored_vectors(publisher, monkeypatch, rows):
    """Publish `rows`; return the estimated and the actual count."""
    head, repair_bank, results = publisher.head, merging.repair_bank, []

    def record_result(*arguments, **options):
        results.append(repair_bank(*arguments, **options))
        return results[-1]

    rows = rows.astype(np.float32)
    bank = publisher.get_all_vectors()[read_row_ids(publisher.store, head)]
    distances = np.linalg.norm(rows[:, None] - bank, axis=2).min(axis=1)
    threshold = (1 + head.epsilon) * head.separation
    share = estimate_entering_share(rows, len(rows), distances, threshold)
    (estimate,) = estimate_rescored_counts(
        head.row_count, head.vector_count, np.array([len(rows) * share])
    )
    monkeypatch.setattr(merging, "repair_bank", record_result)
    publisher.publish_version([publisher.create_contribution(rows)])
    return estimate, results[0].rescored_count


@pytest.mark.parametrize("kind", UPLOADS)
def test_the_estimate_of_the_rescored_history_is_near_the_actual_count(
    publisher, monkeypatch, kind
):
    publisher.publish_random_rows(10_000)
    rows = UPLOADS[kind](publisher.rng.standard_normal((50, publisher.head.dimension)))
    # The estimate of the new rows themselves includes a few passes over the bank.
    slack = 5 * (len(rows) + publisher.head.row_count)
    estimate, actual = count_rescored_vectors(publisher, monkeypatch, rows)
    assert actual <= 3 * estimate + slack and estimate <= 3 * actual + slack


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="rows that are near each other can need many centers"
)
def test_the_estimate_covers_a_shifted_upload_of_many_dimensions(create_publisher, monkeypatch):
    publisher = create_publisher(dimension=32, capacity=300)
    publisher.publish_random_rows(20_000)
    rows = publisher.rng.standard_normal((400, 32)) + 3
    estimate, actual = count_rescored_vectors(publisher, monkeypatch, rows)
    assert actual <= 3 * estimate
