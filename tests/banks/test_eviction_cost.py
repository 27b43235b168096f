"""Admission estimates a merge from the row counts of the bank and of the uploads alone."""

import pytest

from refbank.banks import merging


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a merge rescores all vectors that its evicted rows covered",
)
def test_the_work_of_an_upload_does_not_grow_with_the_history(publisher, monkeypatch):
    publisher.publish_random_rows(10_000)
    repair_bank, results = merging.repair_bank, []

    def record_result(*arguments, **options):
        results.append(repair_bank(*arguments, **options))
        return results[-1]

    monkeypatch.setattr(merging, "repair_bank", record_result)
    far_rows = 1000 * publisher.rng.standard_normal((50, publisher.part_type.dimension))
    publisher.publish_version([publisher.create_contribution(far_rows)])
    assert results[0].rescored_count <= 10 * (len(far_rows) + publisher.part_type.capacity)
