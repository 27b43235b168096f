import numpy as np
from numpy.testing import assert_array_equal

from refbank.search import CPU_BACKEND, ExactIndex
from refbank.search.cpu.format import scope
from refbank.search.cpu.query import query


def test_backend_loads_updates_and_searches_read_only_mappings(tmp_path):
    rows = np.random.default_rng(0).standard_normal((3000, 48), np.float32)
    mapped_arrays = {}
    for name, array in ExactIndex.build(rows[:2000]).get_arrays().items():
        np.save(tmp_path / name, array)
        mapped_arrays[name] = np.load(tmp_path / f"{name}.npy", mmap_mode="r")

    index = CPU_BACKEND.load_index(mapped_arrays)
    index = CPU_BACKEND.update_index(index, rows[2000:], np.arange(2000, 3000), np.arange(100))
    distances, row_ids = CPU_BACKEND.search_indexes([index], rows, thread_count=2)

    assert_array_equal(row_ids[100:], np.arange(100, 3000))
    assert_array_equal(distances == 0, np.arange(3000) >= 100)


def test_searches_of_prepared_indexes_measure_no_homes_and_draw_no_samples(monkeypatch):
    rng = np.random.default_rng(0)
    rows = rng.standard_normal((12_000, 32), np.float32)
    halves = np.split(np.arange(len(rows)), 2)
    indexes = [ExactIndex.build(rows[row_ids], row_ids=row_ids) for row_ids in halves]
    monkeypatch.setattr(query, "MIN_HOME_CELLS", 1)
    CPU_BACKEND.prepare_indexes([])
    CPU_BACKEND.prepare_indexes(indexes, thread_count=2)

    monkeypatch.setattr(query, "measure_homes", None)
    monkeypatch.setattr(scope, "draw_samples", None)
    _, row_ids = CPU_BACKEND.search_indexes(indexes, rows, sufficient_distance=0.1)
    assert_array_equal(row_ids, np.arange(len(rows)))
