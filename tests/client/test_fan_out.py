"""A score over shards on several nodes is the minimum over every shard of one version."""

import asyncio
from types import SimpleNamespace

import numpy as np
import pytest

from refbank.errors import UnavailableError
from refbank.protocol.messages import Replica, Route
from refbank.protocol.node_health import NodeHealth
from refbank.protocol.scores import ScoreQuery, ScoreResult, ShardReply
from refbank.protocol.transport import Transport
from refbank.scoring.remote import fan_out


class Bank:
    """Two shards on two nodes. The patch's home is shard 0, but its nearest row is in shard 1."""

    def __init__(self, monkeypatch):
        self.replicas = [Replica(url=str(i), site="main", version=1, shards=(i,)) for i in (0, 1)]
        self.lower_bounds = {1: 0.0, 2: 0.0}  # that each version's router gives for shard 1
        self.newest_version, self.down_url, self.forked_url = 1, None, None
        self.unloaded = set()  # (URL, version)
        health = NodeHealth(Transport("token"))
        health.start_probe = lambda *_: asyncio.create_task(asyncio.sleep(0, 0.0))
        self._fan_out = fan_out.FanOut(None, health, self, "main")
        monkeypatch.setattr(fan_out, "request_shard_scores", self._answer_request)
        monkeypatch.setattr(fan_out, "decode_manifest", self._create_manifest)
        monkeypatch.setattr(fan_out.Router, "decode", self._create_router)

    def get_route(self):
        part_type = SimpleNamespace(name="p", shard_count=2)
        return Route(part_type=part_type, replicas=self.replicas, version=1, digest="1")

    def request_refresh(self):
        """The route is current."""

    async def read_version_file(self, version, name, layout_digest):
        return version

    def _create_manifest(self, version):
        return SimpleNamespace(
            version=version, digest=str(version), router=f"router {version}", layout_digest=None
        )

    def _create_router(self, version):
        bounds = np.array([[0.0, self.lower_bounds[version]]])
        return SimpleNamespace(route_patches=lambda patches: (np.array([0]), bounds))

    async def _answer_request(self, transport, url, request, patches, *_):
        if url == self.down_url:
            raise UnavailableError(f"node {url} is down")
        version, shard = request.query.version or self.newest_version, request.shards[0]
        if (url, version) in self.unloaded:
            raise UnavailableError(f"node {url} has not loaded version={version}")
        distances, vector_ids = np.full(len(patches), 2.0 - shard), np.full(len(patches), shard)
        digest = "fork" if url == self.forked_url else str(version)
        return ScoreResult(version, digest, distances, vector_ids), ShardReply()

    async def score_patch(self, **query):
        result = await self._fan_out.score_patches(np.zeros((1, 4)), ScoreQuery(**query))
        return result.version, result.distances[0], result.vector_ids[0]


@pytest.fixture
def bank(monkeypatch):
    return Bank(monkeypatch)


async def test_nearest_row_is_found_outside_the_home_shard(bank):
    assert await bank.score_patch() == (1, 1.0, 1)


async def test_all_shards_answer_for_one_version_at_or_above_the_floor(bank):
    bank.newest_version = 2  # The route does not show it yet.
    assert await bank.score_patch() == (1, 1.0, 1)
    assert await bank.score_patch(min_version=2) == (2, 1.0, 1)


async def test_each_version_is_pruned_by_its_own_router(bank):
    bank.lower_bounds[1] = 9.0
    assert await bank.score_patch(version=1) == (1, 2.0, 0)
    assert await bank.score_patch(version=2) == (2, 1.0, 1)


async def test_shard_with_another_digest_is_refused(bank):
    bank.forked_url = "1"
    with pytest.raises(UnavailableError, match="digest fork"):
        await bank.score_patch()


async def test_shard_without_a_replica_refuses_the_query(bank):
    del bank.replicas[1]
    with pytest.raises(UnavailableError, match=r"shards \[1\]"):
        await bank.score_patch()


async def test_unreachable_shard_refuses_the_query_although_it_is_pruned(bank):
    bank.lower_bounds[1], bank.down_url = 9.0, "1"
    with pytest.raises(UnavailableError, match="is down"):
        await bank.score_patch()


async def test_lagging_replica_is_avoided_once_the_other_shards_lack_its_version(bank):
    bank.replicas[1:] = [
        Replica(url="1", site="main", version=2, shards=(1,)),
        Replica(url="2", site="other", version=2, shards=(0,)),
    ]
    bank.unloaded = {("0", 2), ("1", 1), ("2", 1)}
    with pytest.raises(UnavailableError, match="not loaded version=1"):
        await bank.score_patch()
    assert await bank.score_patch() == (2, 1.0, 1)
