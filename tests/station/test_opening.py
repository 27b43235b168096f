"""What a station judges after a restart, when its disk could be an old one."""

import asyncio
import shutil

import aiohttp
import pytest
from aiohttp import test_utils, web

from refbank import AsyncClient, Client, errors
from refbank.protocol.identity import CLUSTER_HEADER
from refbank.station.replica.source import ClientSource


@pytest.fixture
def old_line(private_line):
    """The directory "old" holds version 1, and "s1" has judged a part on version 2."""
    line = private_line
    line.scoring = "auto"
    line.create_part_type(capacity=1000)
    line.publish_vectors(line.sample_patches(300))
    line.part = line.export_bank()[:20]
    with line.open_station() as station:
        station.wait_until_ready()
        station.calibrate_threshold(line.sample_parts(19), 0.05)
    shutil.copytree(line.directory / "s1", line.directory / "old")
    line.publish_vectors(line.sample_patches(10))
    with line.open_station() as station:
        assert station.inspect_part(line.part).version == 2
    shutil.rmtree(line.directory / "s1")
    return line


def kill_nodes(cluster, indices=range(3)):
    for index in indices:
        cluster.kill_node(index)


def wait_until_known(line, cluster, index, version):
    with Client([cluster.endpoints[index]], cluster.admin_token) as client:
        line.wait_until(lambda: client.survey_heads(line.part_type)[0] == version)


def block_downloads(monkeypatch):
    fetch_blobs = ClientSource.fetch_blobs

    async def fetch_stored_blobs(source, digests):
        if any(digest not in source._blobs for digest in digests):
            raise errors.UnavailableError("the test blocks downloads")
        await fetch_blobs(source, digests)

    monkeypatch.setattr(ClientSource, "fetch_blobs", fetch_stored_blobs)


def test_old_disk_reaches_the_highest_head_without_a_quorum(private_cluster, old_line):
    line, cluster = old_line, private_cluster
    wait_until_known(line, cluster, 0, 2)
    token = line.client.create_credential("station", "s1").token
    kill_nodes(cluster, [1, 2])
    for index, (token_of_case, options) in enumerate(
        [
            (cluster.admin_token, {}),
            (cluster.admin_token, {"scoring": "local", "trust_stored_version": True}),
            (token, {}),  # It may hold no replica.
        ]
    ):
        shutil.copytree(line.directory / "old", line.directory / f"copy-{index}")
        with (
            Client(cluster.endpoints, token_of_case) as client,
            line.open_station(directory_name=f"copy-{index}", client=client, **options) as station,
        ):
            assert station.get_state().floor_version == 2
            assert station.inspect_part(line.part).version in (None, 2)


def test_stored_version_is_not_trusted_while_any_node_answers(
    private_cluster, old_line, monkeypatch
):
    def time_out(*_, **__):
        raise errors.UnavailableError("the request has reached only the paused nodes")

    line, cluster = old_line, private_cluster
    wait_until_known(line, cluster, 0, 2)
    kill_nodes(cluster, [1, 2])
    monkeypatch.setattr(line.client, "fetch_cluster_identity", time_out)
    with line.open_station(directory_name="old", trust_stored_version=True) as station:
        assert station.get_state().floor_version == 2
        assert station.inspect_part(line.part).version in (None, 2)


@pytest.mark.parametrize("may_replicate", [True, False])
async def test_survey_waits_for_a_slow_node_with_a_higher_head(cluster, line, may_replicate):
    line.create_part_type()
    token = line.client.create_credential("station", "s1", may_replicate=may_replicate).token
    path = f"/v1/part-types/{line.part_type}/{'replica/head' if may_replicate else 'route'}"
    responses, stale_node_answered = {}, asyncio.Event()
    for name in ("stale", "current"):
        version = line.publish_vectors(line.sample_patches(10))
        wait_until_known(line, cluster, 0, version)
        async with (
            aiohttp.ClientSession(headers={"Authorization": f"Bearer {token}"}) as session,
            session.get(cluster.endpoints[0] + path) as response,
        ):
            body = await response.json() | ({"sources": []} if may_replicate else {})
            headers = {CLUSTER_HEADER: response.headers[CLUSTER_HEADER]}
            responses[name] = web.json_response(body, headers=headers)

    async def replay_response(request):
        if (name := request.match_info["name"]) == "current":
            await stale_node_answered.wait()
            await asyncio.sleep(0.1)
        stale_node_answered.set()
        return responses[name]

    application = web.Application()
    application.router.add_get("/{name}" + path, replay_response)
    async with (
        test_utils.TestServer(application) as server,
        AsyncClient([str(server.make_url(f"/{name}")) for name in responses], token) as client,
    ):
        assert (await client.survey_heads(line.part_type))[0] == 2


def test_no_part_is_judged_until_a_node_answers(private_cluster, old_line):
    line, cluster = old_line, private_cluster
    wait_until_known(line, cluster, 0, 2)
    cluster.stop_node(0)
    kill_nodes(cluster, [1, 2])
    with line.open_station(directory_name="old", client=cluster.create_client()) as station:
        line.wait_until(lambda: station.get_state().replica_version == 1)
        for timeout_seconds in (0.01, 10):
            verdict = station.inspect_part(line.part, timeout_seconds=timeout_seconds)
            assert (verdict.outcome, verdict.version) == ("not_inspected", None)
            assert "trust_stored_version=True" in verdict.reason
        with pytest.raises(errors.UnavailableError, match="trust_stored_version"):
            station.wait_until_ready(0)
        cluster.start_node(0)
        cluster.start_node(1)
        # No part arrives while the nodes are up.
        line.wait_until(lambda: station.get_state().floor_version == 2)
        line.wait_until(lambda: station.get_state().replica_version == 2)
        kill_nodes(cluster, [0, 1])
        verdict = station.inspect_part(line.part)
        assert (verdict.reason, verdict.version) == (None, 2)


@pytest.mark.parametrize(
    ("scoring", "is_trusted", "has_newer_verdict", "expected_version"),
    [
        ("auto", True, False, 1),
        ("local", True, False, 1),
        ("auto", True, True, None),
        ("auto", False, False, None),
    ],
)
def test_outage_before_the_replica_has_caught_up(
    private_cluster, old_line, monkeypatch, scoring, is_trusted, has_newer_verdict, expected_version
):
    line = old_line
    block_downloads(monkeypatch)
    options = {"scoring": scoring, "trust_stored_version": is_trusted}
    with line.open_station(directory_name="old", **options) as station:
        line.wait_until(lambda: station.get_state().replica_version == 1)
        if has_newer_verdict:
            assert station.inspect_part(line.part).version == 2
        elif scoring == "local":  # Nodes answer, so the stored version is not enough.
            for timeout_seconds in (1e-6, 3):
                verdict = station.inspect_part(line.part, timeout_seconds=timeout_seconds)
                assert verdict.version is None
        kill_nodes(private_cluster)
        assert station.inspect_part(line.part).version == expected_version


def test_trust_stored_version_must_be_a_boolean(clientless_line):
    with pytest.raises(errors.InvalidInputError, match="trust_stored_version='false'"):
        clientless_line.open_station(trust_stored_version="false")
