import asyncio

import pytest

from refbank.errors import InvalidInputError, OverloadedError, UnavailableError
from refbank.protocol.failover import race_nodes, retry_until_timeout
from refbank.protocol.node_health import NodeState
from refbank.protocol.transport import NodeUnreachableError


@pytest.fixture
def run_race(simulate_cluster):
    def run(outcomes):
        """Each node has a list of outcomes; None pauses it. Return the result and the attempts."""
        run.cluster = cluster = simulate_cluster(outcomes)
        attempts = []

        async def attempt(url):
            attempts.append(url)
            outcome = outcomes[url].pop(0)
            if outcome is None:
                cluster.nodes[url].state = "paused"
                await asyncio.Event().wait()
            if isinstance(outcome, Exception):
                raise outcome
            if isinstance(outcome, float):
                await asyncio.sleep(outcome)
            return outcome

        race = race_nodes(cluster.health, "http", lambda: list(outcomes), attempt)
        return cluster.run(race), attempts

    return run


def test_silent_node_is_passed_and_then_avoided(run_race):
    assert run_race({"a": [None], "b": ["answer"]}) == ("answer", ["a", "b"])
    assert run_race.cluster.health.is_down("a")


def test_busy_node_that_answers_probes_is_not_passed(run_race):
    assert run_race({"a": [60.0], "b": ["answer"]}) == (60.0, ["a"])
    assert len(run_race.cluster.probe_urls) < 30


def test_silent_node_does_not_block_retries_on_the_others(run_race):
    outcomes = {"a": [None], "b": [UnavailableError("election"), "answer"]}
    assert run_race(outcomes) == ("answer", ["a", "b", "b"])


def test_stated_reason_is_raised_rather_than_a_connection_failure(run_race):
    with pytest.raises(OverloadedError):
        run_race({"a": [OverloadedError("full")], "b": [NodeUnreachableError("refused")]})


def test_permanent_error_is_not_retried(run_race):
    outcomes = {"a": [InvalidInputError("bad")], "b": ["answer"]}
    with pytest.raises(InvalidInputError):
        run_race(outcomes)
    assert outcomes["b"] == ["answer"]


def test_timeout_keeps_the_type_and_message_of_the_last_error():
    async def refuse():
        raise OverloadedError("backlog")

    with pytest.raises(OverloadedError, match=r"backlog.*timeout_seconds=0\.05"):
        asyncio.run(retry_until_timeout(refuse, 0.05))


def test_overload_is_not_spread_to_every_replica(run_race):
    outcomes = {url: [OverloadedError("full")] for url in "abcd"}
    with pytest.raises(OverloadedError):
        run_race(outcomes)
    assert [len(remaining) for remaining in outcomes.values()] == [0, 0, 1, 1]


def test_connected_node_is_preferred_until_it_is_saturated():
    used, unused = NodeState(measured_at=0.0, is_connected={"frames": True}), NodeState()
    assert used.compute_weight("frames", 3, 1.0) > 100 * unused.compute_weight("frames", 3, 1.0)
    used.utilization = 1.0
    assert used.compute_weight("frames", 3, 1.0) < unused.compute_weight("frames", 3, 1.0)


def test_a_refusal_with_a_retry_time_causes_no_other_connection(run_race):
    outcomes = {"a": [OverloadedError("full", retry_seconds=5.0)], "b": ["answer"]}
    with pytest.raises(OverloadedError):
        run_race(outcomes)
    health = run_race.cluster.health
    assert outcomes["b"] == ["answer"]
    assert not health.accepts_optional_request("b", "http")
    assert health.accepts_optional_request("b", "frames")  # A live part is still hedged.


@pytest.mark.parametrize(
    ("retry_seconds", "expected_seconds"), [(10.0, 10), (1e9, 15), (float("nan"), 0.2)]
)
def test_a_retry_waits_for_the_named_time(run_in_virtual_time, retry_seconds, expected_seconds):
    async def refuse_once():
        times.append(asyncio.get_running_loop().time())
        if len(times) == 1:
            raise OverloadedError("full", retry_seconds=retry_seconds)

    times = []
    run_in_virtual_time(retry_until_timeout(refuse_once, 60))
    assert 0.49 <= (times[1] - times[0]) / expected_seconds <= 1.51


def test_nodes_whose_handshakes_are_queued_get_no_probes(simulate_cluster):
    async def wait_in_handshake(url):
        cluster.handshakes._running[url] = (url, asyncio.get_running_loop().time())
        await asyncio.sleep(10)
        return url

    cluster = simulate_cluster("abc")
    health = cluster.health
    cluster.run(
        race_nodes(health, "http", lambda: health.sort_urls("abc", "http"), wait_in_handshake)
    )
    assert cluster.probe_urls == []


def test_signs_of_a_storm_delay_the_failover_of_ledger_calls_for_a_while(run_race):
    async def record_handshake():
        health.handshakes.record_duration(2.0)

    with pytest.raises(OverloadedError):
        run_race({"a": [OverloadedError("full", retry_seconds=5.0)]})
    cluster, health = run_race.cluster, run_race.cluster.health
    assert health.get_busy_seconds() == 10
    cluster.run(asyncio.sleep(31))
    assert health.get_busy_seconds() == 0
    cluster.run(record_handshake())
    assert health.get_busy_seconds() == 6
