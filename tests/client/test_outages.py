"""Failing fast, on simulated nodes in virtual time."""

import asyncio

import pytest

from refbank.errors import UnavailableError
from refbank.protocol.outages import OutageGuard


def create_timer(cluster):
    guard = OutageGuard(cluster.health, lambda: list(cluster.nodes))

    async def time_call(call_seconds):
        """Return the seconds until the guard ends the call, or None if it completes."""
        started_at = asyncio.get_running_loop().time()
        try:
            async with guard.guard_call():
                await asyncio.sleep(call_seconds)
        except UnavailableError:
            return asyncio.get_running_loop().time() - started_at
        return None

    return lambda call_seconds: cluster.run(time_call(call_seconds))


@pytest.mark.parametrize(("state", "max_seconds"), [("paused", 2.4), ("killed", 0.4)])
def test_calls_fail_early_until_a_node_answers(simulate_cluster, state, max_seconds):
    cluster = simulate_cluster("abc").warm_up()
    time_call = create_timer(cluster)
    for node in cluster.nodes.values():
        node.state = state
    assert time_call(60) < max_seconds
    assert time_call(60) < 0.06
    cluster.nodes["b"].state = "up"
    cluster.run(asyncio.sleep(5))
    cluster.probe_urls.clear()
    assert time_call(0.1) is None
    assert cluster.probe_urls == []  # The recovery was noticed between the calls.


def test_slow_call_continues_and_probes_one_node(simulate_cluster):
    cluster = simulate_cluster("abc").warm_up()
    assert create_timer(cluster)(10) is None
    assert len(set(cluster.probe_urls)) == 1


def test_one_answering_node_is_no_outage(simulate_cluster):
    cluster = simulate_cluster("abc").warm_up()
    cluster.nodes["a"].state, cluster.nodes["b"].state = "paused", "killed"
    assert create_timer(cluster)(10) is None
