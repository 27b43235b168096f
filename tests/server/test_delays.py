"""A node counts as slow only if a majority of its group is much faster."""

import asyncio

import pytest

from refbank.server.archive.transfer_turns import TransferTurns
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


@pytest.mark.timeout(60)
async def test_large_transfers_take_turns_only_while_the_link_is_congested():
    is_congested, started, may_end = True, [], asyncio.Event()
    turns = TransferTurns(lambda: is_congested)

    async def run_transfer(index):
        async with turns.take_turn():
            started.append(index)
            await may_end.wait()

    tasks = [asyncio.create_task(run_transfer(index)) for index in range(3)]
    await asyncio.sleep(0)
    assert started == [0]
    is_congested = False
    while len(started) < 3:
        await asyncio.sleep(0.05)
    may_end.set()
    await asyncio.gather(*tasks)
