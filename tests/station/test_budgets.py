"""The default budgets follow the size of the approved parts."""

import math
import shutil
from types import SimpleNamespace

import pytest

from refbank.station.contributions import budgets
from refbank.station.contributions.budgets import Budgets, record_part_size
from refbank.station.database import Database

GIB = 2**30


def count_rows(receipts):
    return sum(receipt.row_count for receipt in receipts)


@pytest.mark.parametrize(
    ("shapes", "options", "expected_count"),
    [
        ([(3136,)] * 3, {}, 392),
        ([(56, 56)] * 3, {}, 392),
        ([(3136,)] * 3, {"upload_vectors_per_hour": 150}, 150),
        ([(784,)] * 3, {}, 100),
        ([(4, 28, 28)] * 3, {}, 100),
        ([(3136,), (784,), (784,)], {}, 100),
        ([(3136,)], {}, 100),
        ([(10_000,)] * 3, {}, 100),
    ],
)
def test_the_default_upload_budget_follows_the_patch_count(
    line, monkeypatch, shapes, options, expected_count
):
    monkeypatch.setattr(budgets, "BASE_UPLOAD_VECTORS_PER_HOUR", 100)
    line.create_part_type(capacity=1000)
    patches = line.sample_patches(30_000)
    for shape in shapes:
        with line.open_station(**options) as station:
            count = math.prod(shape)
            station.add_approved_patches(patches[:count].reshape(*shape, -1))
            patches = patches[count:]
    with line.open_station(**options) as station:
        assert count_rows(station.sync_contributions()) == expected_count
        assert f"upload_vectors_per_hour={expected_count} " in station.get_state().budget_notice


@pytest.mark.parametrize(
    ("patch_count", "dimension", "free_gib", "option", "expected_gib"),
    [
        (784, 256, 1000, None, 16),
        (1600, 512, 1000, None, 64),
        (3136, 1536, 1000, None, 376),
        (3136, 1536, 200, None, 100),
        (3136, 1536, 20, None, 16),
        (3136, 1536, 1000, GIB, 1),
    ],
)
def test_the_default_disk_budget_follows_the_part_size_within_half_of_the_free_space(
    tmp_path, monkeypatch, patch_count, dimension, free_gib, option, expected_gib
):
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=free_gib * GIB))
    database = Database(tmp_path / "station.sqlite", "door", "s1")
    with database.update_properties() as properties:
        properties.dimension = dimension
        for _ in range(3):
            record_part_size(properties, patch_count)
    budget_bytes = Budgets(database, tmp_path, None, option).compute_disk_budget_bytes()
    database.close()
    assert budget_bytes // GIB == expected_gib
