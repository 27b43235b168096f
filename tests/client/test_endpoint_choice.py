import asyncio
import contextlib
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import numpy as np

from refbank.errors import UnavailableError
from refbank.protocol.connection import Connection
from refbank.protocol.messages import PartType, Replica, Route
from refbank.protocol.scores import ScoreQuery, ScoreResult
from refbank.protocol.transport import NodeUnreachableError
from refbank.scoring.remote.scorer import RemoteScorer

PART_TYPE = PartType(
    name="door",
    dimension=4,
    capacity=9,
    shard_count=1,
    epsilon=0.01,
    group="main",
    extractor_id=None,
)
REPLICA = Replica(url="http://replica", site="main", version=1, shards=(0,))
ROUTE = Route(part_type=PART_TYPE, version=1, digest="d", replicas=(REPLICA,))
RESULT = ScoreResult(1, "d", np.ones(1), np.zeros(1, np.int64))


def test_part_goes_to_a_connected_endpoint_if_no_replica_is_reachable():
    requested_urls, methods = [], []

    @contextlib.asynccontextmanager
    async def open_response(url, method, path, **_):
        requested_urls.append(url)
        methods.append(method)
        body = msgspec.json.encode(ROUTE) if method == "GET" else RESULT.encode_body()
        yield SimpleNamespace(headers=RESULT.encode_headers(), read=AsyncMock(return_value=body))

    async def score_part():
        connection = Connection([f"http://node-{index}" for index in range(100)], "token", None)
        connection.transport.open_response = open_response
        connection.transport.exchange_frames = AsyncMock(side_effect=NodeUnreachableError("down"))
        scorer = RemoteScorer(connection, "door", None)
        return await scorer.score_patches(np.zeros((1, 4), np.float32), ScoreQuery(), 30, None)

    assert asyncio.run(score_part()).distances.tolist() == [1.0]
    gateway_index = methods.index("POST")
    assert requested_urls[gateway_index] in requested_urls[:gateway_index]


def test_unused_endpoint_is_asked_while_the_route_of_the_used_one_lacks_a_shard(monkeypatch):
    monkeypatch.setattr("refbank.scoring.remote.scorer._MIN_REFRESH_INTERVAL_SECONDS", 0.0)
    body, requested_urls = msgspec.json.encode(msgspec.structs.replace(ROUTE, replicas=())), []

    async def request_once(method, path, first_url):
        requested_urls.append(first_url)
        return {}, body

    async def score_parts():
        connection = Connection(["http://plant", "http://center"], "token", None)
        connection.request_once = request_once
        with connection.health.track_request("http://plant", "http"):
            pass
        scorer = RemoteScorer(connection, "door", None)
        while len(requested_urls) < 200:
            with contextlib.suppress(UnavailableError):
                await scorer.score_patches(np.zeros((1, 4), np.float32), ScoreQuery(), 0.001, None)

    asyncio.run(score_parts())
    assert requested_urls.count("http://center") > 40
