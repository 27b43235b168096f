import asyncio

import pytest

from refbank.errors import InvalidInputError, OverloadedError, UnavailableError
from refbank.protocol.failover import NodeHealth, race_nodes, retry_until_timeout
from refbank.protocol.transport import NodeUnreachableError


def run_race(outcomes, health=None):
    """Each node has a list of outcomes; None never answers."""
    attempts = []

    async def attempt(url):
        attempts.append(url)
        outcome = outcomes[url].pop(0)
        if outcome is None:
            await asyncio.Event().wait()
        if isinstance(outcome, Exception):
            raise outcome
        return outcome

    async def wait_until_late(_):
        await asyncio.sleep(0.01)

    race = race_nodes(health or NodeHealth(), lambda: list(outcomes), attempt, wait_until_late)
    return asyncio.run(race), attempts


def test_silent_node_is_hedged_and_then_avoided():
    health = NodeHealth()
    assert run_race({"a": [None], "b": ["answer"]}, health) == ("answer", ["a", "b"])
    assert health.sort_urls(["a", "b"]) == ["b", "a"]


def test_silent_node_does_not_block_retries_on_the_others():
    outcomes = {"a": [None], "b": [UnavailableError("election"), "answer"]}
    assert run_race(outcomes) == ("answer", ["a", "b", "b"])


def test_stated_reason_is_raised_rather_than_a_connection_failure():
    with pytest.raises(OverloadedError):
        run_race({"a": [OverloadedError("full")], "b": [NodeUnreachableError("refused")]})


def test_permanent_error_is_not_retried():
    outcomes = {"a": [InvalidInputError("bad")], "b": ["answer"]}
    with pytest.raises(InvalidInputError):
        run_race(outcomes)
    assert outcomes["b"] == ["answer"]


def test_timeout_keeps_the_type_and_message_of_the_last_error():
    async def refuse():
        raise OverloadedError("backlog")

    with pytest.raises(OverloadedError, match=r"backlog.*timeout_seconds=0\.05"):
        asyncio.run(retry_until_timeout(refuse, 0.05))


def test_overload_is_not_spread_to_every_replica():
    outcomes = {url: [OverloadedError("full")] for url in "abcd"}
    with pytest.raises(OverloadedError):
        run_race(outcomes)
    assert [len(remaining) for remaining in outcomes.values()] == [0, 0, 1, 1]


def test_used_node_is_preferred_until_it_is_saturated():
    health = NodeHealth()
    health.record_utilization("a", 0.3)
    assert sum(health.sort_urls("ab")[0] == "a" for _ in range(1000)) > 900
    health.record_utilization("a", 1.0)
    assert sum(health.sort_urls("ab")[0] == "a" for _ in range(1000)) < 400
