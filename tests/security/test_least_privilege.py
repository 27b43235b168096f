import json
import os
import subprocess
import sys
import urllib.error
import urllib.request
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from refbank import Client, Station
from refbank.client.heat_maps import write_heat_map
from refbank.concurrency import run_coroutine
from refbank.errors import AuthenticationError, InvalidInputError, NotFoundError
from refbank.protocol.credentials import (
    create_credential,
    derive_scoring_token,
    read_claims,
    sign_token,
)
from refbank.protocol.node_tokens import NODE_TOKEN_HEADER, Audience
from refbank.protocol.part_type_ids import create_part_type_id, is_access_ended
from refbank.protocol.scores import ScoreQuery, ShardRequest
from refbank.protocol.transport import Transport
from refbank.scoring.remote.fan_out import request_shard_scores
from refbank.server.cluster.catalog import Catalog
from refbank.server.config import read_node_config
from refbank.testing import LocalCluster
from refbank.testing.waiting import wait_until


def test_a_clients_token_is_refused_in_the_node_token_header(
    shared_cluster, admin_client, published_bank
):
    token = admin_client.create_credential("station", "s2").token
    url = f"{shared_cluster.endpoints[3]}/v1/part-types/{published_bank.name}/versions"
    with pytest.raises(urllib.error.HTTPError, match="401") as raised:
        urllib.request.urlopen(urllib.request.Request(url, headers={NODE_TOKEN_HEADER: token}))
    raised.value.close()


def test_an_administrators_scoring_token_sends_no_report(shared_cluster, published_bank):
    url = f"{shared_cluster.endpoints[0]}/v1/part-types/{published_bank.name}/replica/reports/s1"

    def send_report(token):
        headers = {"Authorization": f"Bearer {token}"}
        request = urllib.request.Request(url, b'{"session_id": "a"}', headers, method="PUT")
        urllib.request.urlopen(request).close()

    send_report(shared_cluster.admin_token)
    with pytest.raises(urllib.error.HTTPError, match="401") as raised:
        send_report(derive_scoring_token(shared_cluster.admin_token))
    raised.value.close()


@pytest.mark.parametrize("is_listed", [True, False])
def test_a_credential_ends_with_its_deleted_part_type(
    shared_cluster, admin_client, published_bank, empty_part_type, create_rows, is_listed
):
    def issue_token():
        names = [name, published_bank.name]
        return admin_client.create_credential("station", "s1", part_types=names).token

    def publish_rows(client):
        client.wait_until_published(
            client.submit_contribution(name, rows, station_id="s1", sequence=1)
        )
        client.score_patches(name, rows)

    async def score_on_new_connection(token):
        request = ShardRequest(part_type=name, shards=(0,), query=ScoreQuery(), patch_count=10)
        transport = Transport(token)
        try:
            await request_shard_scores(transport, shared_cluster.endpoints[0], request, rows)
        finally:
            await transport.close()

    name, rows = empty_part_type, create_rows(10, 0)
    unlisted = create_credential("station", "s1", [name, published_bank.name])
    token = sign_token(shared_cluster.directory.keys.read_signing_key(), unlisted)
    old_token = issue_token() if is_listed else token
    publish_rows(old_client := shared_cluster.create_client(old_token))
    admin_client.delete_part_type(name)
    with pytest.raises(NotFoundError, match="deleted"):
        old_client.get_part_type(name, from_quorum=True)
    admin_client.create_part_type(name, 16, 100)
    for url in shared_cluster.endpoints:
        with Client([url], shared_cluster.admin_token) as client:
            client.list_part_types(from_quorum=True)
    publish_rows(shared_cluster.create_client(issue_token()))
    with pytest.raises(AuthenticationError, match="issued for the deleted"):
        old_client.score_patches(name, rows)
    with pytest.raises(AuthenticationError, match="issued for the deleted"):
        run_coroutine(score_on_new_connection(old_token))
    with pytest.raises(AuthenticationError, match="issued for the deleted"):
        publish_rows(old_client)
    assert [part_type.name for part_type in old_client.list_part_types()] == [published_bank.name]
    assert old_client.score_patches(published_bank.name, rows).version == 1


@pytest.mark.parametrize(
    ("ends_credentials", "current_generation", "expected"),
    [(True, 3, [1, 2]), (True, 1, [2]), (False, 3, [])],
    ids=["successor", "undeleted predecessor", "deletion by release 0.4.0"],
)
def test_generations_whose_access_a_deletion_ends(ends_credentials, current_generation, expected):
    tombstones = [
        SimpleNamespace(name="a", part_type_id=create_part_type_id("a", i), ends_credentials=ends)
        for i, ends in [(1, False), (2, ends_credentials)][current_generation == 1 :]
    ]
    current = SimpleNamespace(name="a", part_type_id=create_part_type_id("a", current_generation))
    credentials = {
        i: SimpleNamespace(part_types=("a",), generations=(i,), id_digits=()) for i in (1, 2, 3)
    }
    assert [
        i for i, c in credentials.items() if is_access_ended(c, "a", current, tombstones)
    ] == expected


@pytest.mark.parametrize("id_digits", [(), ("0123abcd",)])
def test_a_token_for_a_lost_first_part_type_does_not_reach_the_second(tmp_path, id_digits):
    """A restore lacks the first one, and the second is created again with its ID."""
    catalog, credential = (
        Catalog(tmp_path / "catalog", ()),
        msgspec.structs.replace(create_credential("station", "s", ["a"]), id_digits=id_digits),
    )
    catalog.part_types["a"] = SimpleNamespace(name="a", part_type_id=create_part_type_id("a", 2))
    assert catalog.limit_credential(credential).part_types == ()


def test_a_plants_node_gets_only_a_stations_scoring_token(tmp_path, create_rows):
    with LocalCluster(tmp_path / "cluster", 1, scoring_node_count=1) as cluster:
        rows, plant_url = create_rows(10, 0), cluster.endpoints[1]
        cluster.create_client().create_part_type("door", 16, 100)
        options = ["--site", "main", "-o", tmp_path, "-c", cluster.client_config_path]
        subprocess.run(
            [sys.executable, "-m", "refbank", "credential", "create", "s1", *options], check=True
        )
        with Client.from_config(tmp_path / "client.toml") as client:
            headers = client._async_client._connection.transport.create_headers(plant_url, None)
            for sequence in range(1, 9):
                receipt = client.submit_contribution(
                    "door", rows, station_id="s1", sequence=sequence
                )
            version = client.wait_until_published(receipt)
        received = cluster.create_client(headers["Authorization"].removeprefix("Bearer "))
        with pytest.raises(AuthenticationError, match="lacks its last part"):
            received.submit_contribution("door", rows, station_id="s1", sequence=1)
        admin = cluster.create_client()
        wait_until(lambda: len(admin.get_status().nodes[1].loaded_shards.get("door", ())) == 2)
        for is_cut_off in (False, True):
            if is_cut_off:
                cluster.kill_node(0)
            with (
                Client.from_config(tmp_path / "client.toml") as client,
                Station(
                    client, "door", station_id="s1", state_directory=tmp_path / "state"
                ) as station,
            ):
                station.wait_until_ready()
                if not is_cut_off:
                    station.calibrate_threshold(
                        [rows + 0.01 * create_rows(10, i) for i in range(99)]
                    )
                verdict = station.inspect_part(rows + 0.01 * create_rows(10, 1))
                assert (verdict.outcome, verdict.version) == ("pass", version)
                assert client.score_patches("door", rows).version == version


def test_a_scoring_only_node_fetches_shards_but_no_upload(
    shared_cluster, admin_client, published_bank
):
    keyring = read_node_config(shared_cluster.get_config_path(3)).read_keyring()
    member, manifest = shared_cluster.members[0], admin_client.get_manifest(published_bank.name)

    def fetch_blob(digest, **headers):
        url = f"{member.url}/internal/part-types/{published_bank.name}/blobs/{digest}?relay=1"
        headers |= keyring.create_headers(Audience(member.node_id, member.url))
        with urllib.request.urlopen(urllib.request.Request(url, headers=headers)) as response:
            return response.read()

    assert fetch_blob(manifest.shards[0].base)
    (entry,) = json.loads(fetch_blob(manifest.ledger))["entries"]
    for headers in ({}, {"Range": "bytes=200-"}):
        with pytest.raises(urllib.error.HTTPError, match="401") as raised:
            fetch_blob(entry["contribution"]["blob"], **headers)
        raised.value.close()


def test_another_administrator_lists_and_revokes_the_first(tmp_path):
    with LocalCluster(tmp_path, 1) as cluster:
        first, credential = cluster.create_client(), read_claims(cluster.admin_token)
        second = cluster.create_client(first.create_credential("admin", "alice").token)
        assert credential in second.list_credentials()
        second.revoke_credential(credential.credential_id)
        with pytest.raises(AuthenticationError, match="revoked"):
            first.list_credentials()


@pytest.mark.parametrize("index", [0, 1])
def test_a_secret_file_may_have_a_bom_and_crlf(tmp_path, index):
    cluster = LocalCluster(tmp_path, 1, scoring_node_count=1)
    cluster.close()
    config = read_node_config(cluster.get_config_path(index))
    expected, text = config.read_secrets(), config.secret_file.read_text()
    config.secret_file.write_text(text, "utf-8-sig", newline="\r\n")
    assert config.read_secrets() == expected
    config.secret_file.write_text(text, "utf-16")
    with pytest.raises(InvalidInputError, match=r"secret is UTF-16"):
        config.read_secrets()


def test_a_heat_map_is_readable_by_its_owner_alone(tmp_path):
    umask = os.umask(0o022)
    try:
        write_heat_map(np.ones(4), (2, 2), tmp_path / "map.png")
    finally:
        os.umask(umask)
    assert (tmp_path / "map.png").stat().st_mode & 0o777 == 0o600
