"""What a scoring-only node receives from clients and browsers, and what it can decide."""

import asyncio
import io
import urllib.error
import urllib.request
import zipfile
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import numpy as np
import pytest

from refbank import Client
from refbank.banks.contributions import write_contribution
from refbank.banks.replica_blobs import is_replica_blob
from refbank.deployment.cluster_directory import ClusterDirectory
from refbank.deployment.topology import NodeSpec, create_members
from refbank.errors import UnavailableError
from refbank.protocol.call_options import CallOptions
from refbank.protocol.config_files import ClientConfig, read_config_file
from refbank.protocol.credentials import create_credential, read_token_claims, sign_token
from refbank.protocol.endpoint_trust import EndpointTrust, sign_scoring_urls
from refbank.protocol.messages import Member, Replica, Route
from refbank.protocol.node_tokens import Audience
from refbank.protocol.scores import ScoreQuery
from refbank.protocol.signatures import SigningKey
from refbank.scoring.remote.replicas import Replicas
from refbank.server.cluster.catalog import FEATURE_LEVEL_0_7
from refbank.server.cluster.features import FEATURE_LEVEL_HEADER
from refbank.server.config import read_node_config
from refbank.server.scoring.service import ScoringService
from refbank.storage.blobs import BlobStore
from refbank.testing.waiting import wait_until

PLANT_INDEX = 3


def list_exposed_ids(client):
    def read_node_status():
        node = client.get_status().nodes[PLANT_INDEX]
        return node if node.release else None  # Otherwise its report was late.

    return wait_until(read_node_status).exposed_credentials.keys()


def send_request(url, token=None):
    headers = {FEATURE_LEVEL_HEADER: str(FEATURE_LEVEL_0_7)}
    headers |= {"Authorization": f"Bearer {token}"} if token else {}
    try:
        response = urllib.request.urlopen(urllib.request.Request(url, headers=headers))
    except urllib.error.HTTPError as error:
        response = error
    with response:
        return response.status, response.headers.get("WWW-Authenticate")


@pytest.mark.parametrize("endpoint_count", [1, 2])
@pytest.mark.parametrize("role", ["admin", "reviewer", "station"])
def test_a_client_that_lists_the_node_writes_without_sending_it_the_whole_token(
    shared_cluster, admin_client, published_bank, empty_part_type, role, endpoint_count
):
    def create_current_credential():
        """A node that has not seen every member's release yet issues the older form."""
        issued = admin_client.create_credential(role, "s1")
        return issued if read_token_claims(issued.token).storage_url_digests else None

    issued = wait_until(create_current_credential)
    endpoints = [shared_cluster.endpoints[PLANT_INDEX], shared_cluster.endpoints[0]]
    with Client(endpoints[:endpoint_count], issued.token) as client:
        assert client.list_part_types()
        assert client.score_patches(published_bank.name, published_bank.rows).distances.max() == 0
        if role == "reviewer":
            client.set_promotion_policy(empty_part_type, "manual", reason="test")
        else:
            rows = published_bank.rows
            client.submit_contribution(empty_part_type, rows, station_id="s1", sequence=1)
    assert issued.credential.credential_id not in list_exposed_ids(admin_client)


def test_the_status_lists_an_exposed_token_until_its_revocation(shared_cluster, admin_client):
    writer, reader = (admin_client.create_credential(role, "s1") for role in ("station", "reader"))
    url = shared_cluster.endpoints[PLANT_INDEX] + "/v1/part-types"
    assert [send_request(url, issued.token)[0] for issued in (writer, reader)] == [200, 200]
    assert writer.credential.credential_id in list_exposed_ids(admin_client)
    assert reader.credential.credential_id not in list_exposed_ids(admin_client)
    admin_client.revoke_credential(writer.credential.credential_id)
    wait_until(lambda: writer.credential.credential_id not in list_exposed_ids(admin_client))


def test_the_node_asks_a_browser_for_no_token(shared_cluster):
    url = shared_cluster.endpoints[PLANT_INDEX]
    assert send_request(url + "/") == send_request(url + "/?sign-in") == (404, None)
    assert send_request(url + "/v1/status") == send_request(url + "/other") == (401, "Bearer")
    assert send_request(shared_cluster.endpoints[0] + "/")[1].startswith("Basic ")


def test_the_first_administrators_token_names_the_storage_nodes(tmp_path):
    nodes = [NodeSpec(port=7700), NodeSpec(port=7710, storage=False)]
    members = create_members(nodes, metadata="sqlite", tls=False)
    (directory := ClusterDirectory(tmp_path)).create_cluster(members, "sqlite")
    for _ in range(2):
        token = read_config_file(directory.client_config_path, ClientConfig).token
        assert EndpointTrust([m.url for m in members], token).trusted_urls == [members[0].url]
        directory.renew_admin_token()


def test_the_node_cannot_name_itself_as_a_storage_node():
    key, plant_url, storage_url = SigningKey("secret"), "https://plant", "https://storage"
    token = sign_token(key, create_credential("admin", "alice"), storage_urls=[storage_url])
    trust = EndpointTrust([plant_url], token)
    signed = sign_scoring_urls([key], "nonce", [plant_url], [storage_url])
    forged = msgspec.structs.replace(signed, storage_urls=(plant_url,))
    with pytest.raises(UnavailableError, match="add a storage node's URL"):
        trust.add_list("nonce", msgspec.json.encode(forged), 0.0)
    assert trust.trusted_urls == []
    trust.add_list("nonce", msgspec.json.encode(signed), 0.0)
    assert trust.trusted_urls == [storage_url]


def test_only_the_kinds_of_blob_that_a_replica_needs_are_permitted(tmp_path):
    blobs, rows = BlobStore(tmp_path), np.ones((9, 8), "f4")
    export, array = io.BytesIO(), io.BytesIO()
    np.save(array, np.zeros((2, 9, 8), "f4"))
    with zipfile.ZipFile(export, "w") as archive:
        archive.writestr("parts.npy", array.getvalue())
    contents = export.getvalue(), array.getvalue(), b'{"format_version":1,"parts":[]}', b"other"
    digests = [write_contribution(blobs, rows), *(blobs.write([item]) for item in contents)]
    assert not any(is_replica_blob(blobs, digest) for digest in digests)


def test_every_blob_of_a_replica_is_permitted(shared_cluster, admin_client, published_bank):
    keyring = read_node_config(shared_cluster.get_config_path(PLANT_INDEX)).read_keyring()
    member, manifest = shared_cluster.members[0], admin_client.get_manifest(published_bank.name)
    headers = keyring.create_headers(Audience(member.node_id, member.url))
    token = headers["Authorization"].removeprefix("Bearer ")
    url = f"{member.url}/internal/part-types/{published_bank.name}/blobs"
    assert manifest.checkpoint
    for digest in manifest.list_blobs():
        expected = 401 if digest in manifest.checkpoint else 200
        assert send_request(f"{url}/{digest}?relay=1", token)[0] == expected


@pytest.mark.parametrize("is_storage_only", [False, True])
async def test_the_gates_search_omits_the_node(
    admin_client, published_bank, monkeypatch, is_storage_only
):
    part_type = await asyncio.to_thread(admin_client.get_part_type, published_bank.name)
    plant = Member(node_id="plant", url="https://plant", group=None, voting=False)
    replica = Replica(
        url=plant.url,
        site=plant.site,
        shards=tuple(range(part_type.shard_count)),
        version=1,
    )
    route = Route(part_type=part_type, version=1, digest="0" * 64, replicas=(replica,))
    coordinator = Mock(find_part_type=AsyncMock(return_value=part_type))
    coordinator.catalog = SimpleNamespace(
        heads={part_type.name: None}, list_members=lambda: [plant]
    )
    placement, host = Mock(create_route=lambda _: route), SimpleNamespace(replicas={})
    service = ScoringService(coordinator, Mock(), placement, host, Mock(thread_count=1), Mock())
    monkeypatch.setattr(
        Replicas, "send_request", send := AsyncMock(side_effect=UnavailableError("sent"))
    )
    arguments = part_type, ScoreQuery(version=1), published_bank.rows, None, CallOptions()
    with pytest.raises(
        UnavailableError, match="no reachable replica" if is_storage_only else "sent"
    ):
        await service.score_bank(*arguments, is_storage_only=is_storage_only)
    assert send.called != is_storage_only
