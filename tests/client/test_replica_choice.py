"""Which replica gets a part, on simulated nodes in virtual time."""

import asyncio

import numpy as np
import pytest

from refbank.errors import OverloadedError, UnavailableError
from refbank.protocol.call_options import CallOptions
from refbank.protocol.messages import Credential
from refbank.protocol.scores import ScoreQuery
from refbank.protocol.transport import NodeUnreachableError


def create_options(name):
    return CallOptions(caller=Credential(credential_id=name, role="station", subject=name))


def test_fast_searches_are_spread_without_probes(simulate_cluster):
    cluster = simulate_cluster("abc").warm_up()
    urls, _ = cluster.score_parts(100)
    assert (set(urls), len(cluster.part_urls), cluster.probe_urls) == (set("abc"), 100, [])


def test_slow_search_goes_to_the_shorter_of_two_queues(simulate_cluster):
    cluster = simulate_cluster("ab", search_seconds=0.05).warm_up()
    cluster.nodes["a"].backlog_seconds, cluster.nodes["b"].backlog_seconds = 0.02, 0.01
    assert set(next(cluster.score_parts(20))) == {"b"}


def test_slow_replica_gets_few_parts_until_it_recovers(simulate_cluster):
    cluster = simulate_cluster("ab").warm_up()
    usual_seconds, cluster.nodes["a"].search_seconds = cluster.nodes["a"].search_seconds, 0.03
    assert next(cluster.score_parts(300)).count("a") < 75
    cluster.nodes["a"].search_seconds = usual_seconds
    assert next(cluster.score_parts(600))[-200:].count("a") > 60


def test_sole_replica_is_not_probed(simulate_cluster):
    cluster = simulate_cluster("a", search_seconds=0.05).warm_up()
    cluster.score_parts(5)
    assert cluster.probe_urls == []


@pytest.mark.parametrize("state", ["paused", "killed"])
@pytest.mark.parametrize("search_seconds", [0.005, 0.08])
def test_failed_node_gets_at_most_one_part_until_it_answers_a_probe(
    simulate_cluster, state, search_seconds
):
    cluster = simulate_cluster("abc", search_seconds=search_seconds).warm_up()
    cluster.nodes["a"].state = state
    _, latencies = cluster.score_parts(200)
    assert cluster.part_urls.count("a") <= (search_seconds < 0.02)
    assert max(latencies) < 0.1
    assert cluster.probe_urls.count("a") < 30
    cluster.nodes["a"].state = "up"
    assert "a" in next(cluster.score_parts(100))


def test_one_hedge_is_sent_while_nodes_answer_probes(simulate_cluster):
    cluster = simulate_cluster("abc").warm_up()
    for node in cluster.nodes.values():
        node.search_seconds = 5.0
    cluster.score_parts(1)
    assert len(cluster.part_urls) == 2
    cluster.score_parts(2)  # The hedge delay follows the latency.
    cluster.part_urls.clear()
    cluster.score_parts(3)
    assert len(cluster.part_urls) == 3


def test_part_passes_two_silent_nodes(simulate_cluster):
    cluster = simulate_cluster("abc").warm_up()
    cluster.nodes["a"].state = cluster.nodes["b"].state = "paused"
    urls, latencies = cluster.score_parts(20)
    assert set(urls) == {"c"}
    assert max(latencies) < 1.1


def test_gateway_finds_a_paused_node_once_for_all_callers(simulate_cluster):
    cluster = simulate_cluster("ab").warm_up()
    cluster.nodes["a"].state = "paused"
    for index in range(40):
        cluster.score_parts(1, create_options(f"station-{index}"))
    assert cluster.part_urls.count("a") == 1


@pytest.mark.parametrize("refused", [CallOptions("background"), create_options("faulty")])
def test_only_the_refused_caller_probes_and_it_sends_no_more_patches(simulate_cluster, refused):
    cluster = simulate_cluster("abc").warm_up()
    for node in cluster.nodes.values():
        node.refused = [(refused.priority, refused.caller)]
    for _ in range(5):
        with pytest.raises(OverloadedError):
            cluster.score_parts(1, refused)
    assert len(cluster.part_urls) == 1
    cluster.probe_urls.clear()
    cluster.score_parts(5)
    assert cluster.probe_urls == []


def test_other_sites_answer_only_while_the_local_replica_lags_or_is_down(simulate_cluster):
    cluster = simulate_cluster(["plant", "main"], site="plant")
    plant, cluster.nodes["main"].version = cluster.nodes["plant"], 2
    assert next(cluster.score_parts(1, min_version=2)) == ("main",)
    plant.version, plant.search_seconds = 2, 0.5
    assert set(next(cluster.score_parts(5, min_version=2))) == {"plant"}
    plant.state = "paused"
    urls, latencies = cluster.score_parts(10)
    assert set(urls) == {"main"}
    assert latencies[0] < 2 and max(latencies[1:]) < 0.1
    plant.state = "up"
    assert next(cluster.score_parts(30))[-1] == "plant"


def test_other_sites_answer_only_while_every_local_replica_refuses(simulate_cluster):
    cluster = simulate_cluster(["plant-a", "plant-b", "main"], site="plant")
    cluster.nodes["plant-a"].state = "damaged"
    assert set(next(cluster.score_parts(10))) == {"plant-b"}
    cluster.nodes["plant-b"].state = "damaged"
    assert set(next(cluster.score_parts(10))) == {"main"}
    cluster.nodes["plant-a"].state = "up"
    assert set(next(cluster.score_parts(10))) == {"plant-a"}


def test_shards_are_regrouped_without_a_replica_that_refuses(simulate_cluster):
    cluster = simulate_cluster(["plant", "main-a", "main-b"], site="plant")
    cluster.nodes["plant"].shards, cluster.nodes["main-b"].shards = (0, 1), (1,)

    async def list_groups():
        return list(cluster.fan_out.replicas.group_shards(cluster.get_route(), 0))

    cluster.nodes["plant"].state = "damaged"
    with pytest.raises(UnavailableError, match="corrupt"):
        cluster.score_parts()
    assert cluster.run(list_groups()) == [(0,), (1,)]
    cluster.run(asyncio.sleep(5))
    assert cluster.run(list_groups()) == [(0, 1)]


def test_no_other_node_is_contacted_soon_after_a_slow_handshake(simulate_cluster):
    cluster = simulate_cluster("abc", search_seconds=1.0)
    cluster.handshakes.record_duration(2.0)
    cluster.score_parts(1)
    assert (len(set(cluster.part_urls)), cluster.probe_urls) == (1, [])
    cluster.score_parts(2000)  # Each has a chance of about 1% to connect to the last node.
    assert len(set(cluster.part_urls)) == 3


def test_replica_gets_parts_only_after_a_background_handshake(simulate_cluster):
    cluster = simulate_cluster("ab")
    (first_url,), _ = cluster.score_parts(1)
    while cluster.part_urls[-1] == first_url:
        cluster.score_parts(1)
    assert cluster.probe_urls == cluster.part_urls[-1:]


def test_silent_replicas_fail_a_request_that_a_gateway_can_take(simulate_cluster):
    cluster = simulate_cluster(["a", "b"]).warm_up()
    cluster.fan_out.replicas.has_gateway = lambda: True
    for node in cluster.nodes.values():
        node.state = "paused"
    for timeout_seconds in 3.0, 0.01:  # of virtual time
        scoring = cluster.fan_out.score_patches(np.zeros((1, 4), np.float32), ScoreQuery())
        with pytest.raises(NodeUnreachableError):
            cluster.run(asyncio.wait_for(scoring, timeout_seconds))
