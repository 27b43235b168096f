"""A node has one dispatcher with a GIL, and several without."""

from unittest.mock import Mock

import pytest

from refbank.server.network import dispatchers


@pytest.mark.parametrize(("has_gil", "expected_reader_counts"), [(True, [4]), (False, 4 * [0])])
def test_connections_are_spread_evenly(monkeypatch, has_gil, expected_reader_counts):
    monkeypatch.setattr(dispatchers, "is_gil_enabled", lambda: has_gil)
    group = dispatchers.Dispatchers(8, record_inflow := Mock())
    selected = {group.select_dispatcher() for _ in range(4)}
    assert [len(dispatcher.readers.threads) for dispatcher in selected] == expected_reader_counts
    for dispatcher in selected:
        dispatcher.core_share, dispatcher.measure_backlog = 0.5, lambda: (3, 0.1)
    group.report_backlog(group.select_dispatcher())
    record_inflow.assert_called_once_with(3 * len(selected), 0.1)
    assert group.needs_own_core == has_gil
    group.start()
    group.stop()
