"""No part is routed to a node that is stuck below a retraction."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from refbank.protocol.scores import ScoreQuery
from refbank.scoring.remote.fan_out import FanOut
from refbank.server.cluster.peers import LoadedShards
from refbank.server.scoring import placement
from refbank.server.scoring.service import ScoringService


@pytest.fixture
def view(monkeypatch):
    """Version 2 retracts rows. The center has it, and the plant has version 1."""
    members = {url: SimpleNamespace(url=url, site=url) for url in ("center", "plant")}
    states = {
        url: SimpleNamespace(
            can_score=True,
            can_load=True,
            loaded={"door": LoadedShards(version, (0,))},
        )
        for url, version in (("center", 2), ("plant", 1))
    }
    catalog = Mock(
        rollbacks={},
        members=members,
        list_members=members.values,
        node_ids_by_url={url: url for url in members},
        heads={"door": SimpleNamespace(version=2, digest="", retracted_version=2)},
        part_types={"door": SimpleNamespace(name="door", shard_count=1)},
        feature_level=0,
        get_separate_stable=lambda name: None,
    )
    peers = Mock(get_state=lambda member: states[member.url])
    view = SimpleNamespace(now=0.0, states=states, peers=peers, catalog=catalog)
    view.placement = placement.Placement(catalog, peers)
    monkeypatch.setattr(placement, "time", SimpleNamespace(monotonic=lambda: view.now))
    assert list_route_urls(view) == ["center", "plant"]
    return view


def list_route_urls(view):
    return [replica.url for replica in view.placement.create_route("door").replicas]


def test_node_that_cannot_load_leaves_the_route_only_for_a_retraction(view):
    view.states["plant"].can_load = False
    assert list_route_urls(view) == ["center"]
    view.catalog.heads["door"].retracted_version = 1
    assert list_route_urls(view) == ["center", "plant"]


def test_later_retraction_does_not_extend_the_time_for_a_download(view):
    view.now, view.catalog.heads["door"].retracted_version = 40, 3
    view.states["center"].loaded["door"] = LoadedShards(3, (0,))
    assert list_route_urls(view) == ["center", "plant"]
    view.now = 61
    assert list_route_urls(view) == ["center"]


def test_last_replica_stays_for_15_minutes_and_without_a_quorum(view):
    view.states["center"].can_score = view.states["plant"].can_load = False
    view.now = 899
    assert list_route_urls(view) == ["plant"]
    view.now = 901
    assert list_route_urls(view) == []
    view.peers.has_quorum.return_value = False
    assert list_route_urls(view) == ["plant"]


@pytest.mark.parametrize(
    ("loaded_version", "named_version", "uses_route"),
    [(1, None, True), (1, 1, False), (2, None, False)],
)
async def test_gateway_below_a_retraction_uses_the_route(
    view, loaded_version, named_version, uses_route
):
    replica = Mock(select_version=lambda *_: (SimpleNamespace(version=loaded_version), []))
    host, workers = Mock(replicas={"door": replica}), Mock(thread_count=1)
    service = ScoringService(
        Mock(catalog=view.catalog), Mock(), view.placement, host, workers, Mock()
    )
    service.find_route = AsyncMock()
    scorer = await service._select_scorer(
        view.catalog.part_types["door"], ScoreQuery(version=named_version), is_storage_only=False
    )
    assert isinstance(scorer, FanOut) == uses_route
