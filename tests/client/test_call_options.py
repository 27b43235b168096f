import asyncio
from types import SimpleNamespace

import numpy as np
import pytest

from refbank.errors import InvalidInputError, OverloadedError
from refbank.protocol.call_options import CallOptions, select_priority
from refbank.protocol.failover import NodeHealth
from refbank.protocol.messages import Credential, Replica
from refbank.protocol.scores import ScoreQuery, ShardReply
from refbank.scoring.remote import fan_out


def test_only_a_bulk_call_is_background_by_default():
    assert select_priority(None, 56 * 56) == select_priority("live", 10**6) == "live"
    assert select_priority(None, 8000) == select_priority("background", 1) == "background"
    with pytest.raises(InvalidInputError, match="priority='low'"):
        select_priority("low", 1)


@pytest.mark.parametrize(
    "refused_options",
    [
        CallOptions("background"),
        CallOptions(caller=Credential(credential_id="faulty", role="station", subject="s")),
    ],
)
def test_refusals_of_one_caller_do_not_make_the_others_probe(monkeypatch, refused_options):
    async def request_shard_scores(transport, url, *arguments):
        if arguments[-1] == refused_options:
            raise OverloadedError("full")
        return "scores", ShardReply()

    def score_part(options):
        patches = np.zeros((1, 4), np.float32)
        return asyncio.run(scorer.score_patches(patches, ScoreQuery(), None, options))

    monkeypatch.setattr(fan_out, "request_shard_scores", request_shard_scores)
    route = SimpleNamespace(
        part_type=SimpleNamespace(name="door", shard_count=1),
        replicas=[Replica(url="a", site="main", version=1, shards=(0,))],
        version=0,
    )
    # Without a transport, a probe would raise.
    scorer = fan_out.FanOut(None, NodeHealth(), SimpleNamespace(get_route=lambda: route), None)
    with pytest.raises(OverloadedError):
        score_part(refused_options)
    assert score_part(CallOptions()) == "scores"
