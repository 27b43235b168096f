import asyncio
from types import SimpleNamespace

import numpy as np

from refbank.errors import UnavailableError
from refbank.protocol.failover import NodeHealth
from refbank.protocol.messages import Replica
from refbank.protocol.scores import ScoreQuery, ShardReply
from refbank.scoring.remote import fan_out, replicas


def test_other_sites_answer_only_while_the_local_replica_is_below_the_floor(monkeypatch):
    loaded_versions = {"plant": 1, "main": 2}
    route = SimpleNamespace(
        part_type=SimpleNamespace(name="door", shard_count=1),
        replicas=[
            Replica(url=site, site=site, version=version, shards=(0,))
            for site, version in loaded_versions.items()
        ],
        version=0,
    )

    async def answer_with_url(transport, url, request, *arrays):
        if loaded_versions[url] < request.query.min_version:
            raise UnavailableError("not loaded")
        return url, ShardReply()

    def get_answering_url(min_version):
        patches = np.zeros((1, 4), np.float32)
        return asyncio.run(scorer.score_patches(patches, ScoreQuery(min_version=min_version)))

    clock = SimpleNamespace(monotonic=lambda: 0.0)
    monkeypatch.setattr(replicas, "time", clock)
    monkeypatch.setattr(fan_out, "request_shard_scores", answer_with_url)
    routes = SimpleNamespace(get_route=lambda: route, request_refresh=lambda: None)
    scorer = fan_out.FanOut(None, NodeHealth(), routes, "plant")
    assert get_answering_url(1) == "plant"
    assert get_answering_url(2) == "main"
    loaded_versions["plant"], clock.monotonic = 2, lambda: 60.0
    assert get_answering_url(2) == "plant"
