import asyncio
from types import SimpleNamespace

import numpy as np
import pytest

from refbank.protocol.failover import NodeHealth
from refbank.protocol.scores import ScoreQuery
from refbank.scoring.remote import fan_out, replicas


def test_hedges_back_off_when_no_replica_answers(monkeypatch):
    delays = []

    async def record_delay(seconds):
        delays.append(seconds)

    async def let_two_attempts_be_late(health, list_urls, attempt, wait_until_late):
        await wait_until_late("a")
        await wait_until_late("b")

    monkeypatch.setattr(replicas, "asyncio", SimpleNamespace(sleep=record_delay))
    monkeypatch.setattr(replicas, "race_nodes", let_two_attempts_be_late)
    monkeypatch.setattr(replicas.QueueProber, "is_active", False)
    route = SimpleNamespace(
        part_type=SimpleNamespace(name="door", shard_count=1),
        replicas=[SimpleNamespace(url="a", site="main", version=0, shards=(0,))],
        version=0,
    )
    routes = SimpleNamespace(get_route=lambda: route, request_refresh=lambda: None)
    health = NodeHealth()
    health.record_utilization("a", 0.5)
    scorer = fan_out.FanOut(None, health, routes, None)
    for _ in range(5):
        asyncio.run(scorer.score_patches(np.zeros((800, 4), np.float32), ScoreQuery()))
    assert delays[::2] == pytest.approx([0.1, 0.25, 0.625, 1.0, 1.0])
    # Node b has never answered, so it also gets time for a handshake.
    assert delays[1::2] == pytest.approx([4 * seconds + 0.5 for seconds in delays[::2]])
