"""A node counts as slow only if a majority of its group is much faster."""

import pytest

from refbank.server.cluster.delays import DelayMonitor, compute_max_delay


@pytest.mark.parametrize(
    ("delays", "group_size", "expected"),
    [
        ([0, 0, 0], 3, []),
        ([0, 0, 0.125], 3, [0.125]),
        ([0.125, 0.25, 0.5], 3, []),
        ([0.25, 0.25, 2], 3, [2]),
        ([0, 2, 2], 3, []),
        ([0, 2], 3, []),  # The third is down.
        ([2], 3, []),
        ([0, 0, 0, 0.25, 4], 5, [0.25, 4]),
    ],
)
def test_the_slow_nodes_are_never_needed_for_a_majority(delays, group_size, expected):
    limit = compute_max_delay(delays, group_size)
    assert [delay for delay in delays if delay >= limit] == expected


def test_a_delay_counts_once_it_repeats_and_is_remembered_for_a_while():
    monitor, delays = DelayMonitor(sample_count=2), []
    for now, seconds in enumerate([0.01, 0.9, 0.01, 0.3, 0.9, 0.01]):
        monitor.record_sample(seconds, now)
        delays.append(monitor.get_delay_seconds(now))
    assert delays == [0, 0, 0, 0, 0.25, 0.25]
    assert monitor.get_delay_seconds(60) == 0
