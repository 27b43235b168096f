import numpy as np

from refbank.banks import tables


def test_an_index_equals_a_scan_while_its_table_grows(monkeypatch):
    monkeypatch.setattr(tables, "_MAX_UNSORTED_ROW_COUNT", 20)
    monkeypatch.setattr(tables, "_KEY_BATCH_ROW_COUNT", 8)
    table, rng = tables.GrowingTable(np.dtype([("key", "<i8")])), np.random.default_rng(0)
    index, keys = tables.RowIndex(lambda rows: rows["key"]), np.array([0, 1, 5, 2**31 - 1])
    for _ in range(30):
        table.append_rows(rng.choice(keys, rng.integers(10)).tobytes())
        for key in [*keys, 2, -1]:
            expected = np.flatnonzero(table.rows["key"] == key)
            np.testing.assert_array_equal(index.find_rows(table.rows, np.array([key])), expected)
        assert sorted(index.find_rows(table.rows, np.tile(keys, 2))) == list(range(len(table.rows)))
