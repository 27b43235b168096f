"""What a real cluster refuses to the credential of a scoring-only node, and to a scoring token."""

import asyncio
import contextlib
import re
import ssl
from http.client import HTTPConnection
from types import SimpleNamespace
from unittest.mock import AsyncMock
from urllib.parse import urlsplit

import msgspec
import numpy as np
import pytest
from aiohttp import test_utils, web

from refbank import AsyncClient, Client, errors
from refbank.deployment.topology import NodeSpec
from refbank.protocol.call_options import CallOptions
from refbank.protocol.credentials import (
    create_credential,
    derive_scoring_token,
    is_station_scoring_call,
    issue_credential,
)
from refbank.protocol.heads import HeadStatement, sign_head
from refbank.protocol.identity import (
    CLUSTER_HEADER,
    CLUSTER_ID_HEADER,
    ClusterIdentity,
    add_ancestors,
    encode_identity,
    sign_lineage,
)
from refbank.protocol.messages import ErrorResponse
from refbank.protocol.node_tokens import Audience
from refbank.protocol.replication import HeadResponse
from refbank.protocol.scores import ScoreQuery, ShardReply, ShardRequest
from refbank.protocol.signatures import SigningKey
from refbank.protocol.transport import Transport
from refbank.scoring.remote.fan_out import request_shard_scores
from refbank.server.api.application import list_endpoints
from refbank.server.api.authorization import SCORER_CALLS
from refbank.server.api.error_responses import create_error_response
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import Catalog, CatalogUpdate
from refbank.server.cluster.peers import Heartbeat, NodeState
from refbank.server.config import read_node_config
from refbank.server.identity.label import load_identity
from refbank.server.identity.poller import create_node_transport
from refbank.server.node import Node
from refbank.storage.blobs import BlobStore
from refbank.storage.etcd_client import EtcdClient
from refbank.storage.metadata import Record
from refbank.testing import LocalCluster
from refbank.testing.faults.audit import wait_until_resolved
from refbank.testing.waiting import wait_until

STORAGE_INDEX, PLANT_INDEX = 0, 1


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    nodes = [NodeSpec(), *(NodeSpec(storage=False, site="plant") for _ in range(3))]
    with LocalCluster(tmp_path_factory.mktemp("cluster"), metadata="etcd", nodes=nodes) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def endpoints(tmp_path_factory):
    cluster = LocalCluster(tmp_path_factory.mktemp("routes"), 1)
    cluster.close()
    return list_endpoints(Node(read_node_config(cluster.get_config_path(0))))


def create_node_headers(cluster, sender_index, receiver_index):
    config, receiver = (
        read_node_config(cluster.get_config_path(sender_index)),
        cluster.members[receiver_index],
    )
    headers = config.read_keyring().create_headers(Audience(receiver.node_id, receiver.url))
    return {**headers, CLUSTER_ID_HEADER: load_identity(config).cluster_id}


async def send_request(url, headers, method, path, **options):
    async with contextlib.aclosing(ClosingTransport("")) as transport:
        path = re.sub(r"\{\w+\}", "1", path.replace("{part_type}", "published"))
        return await transport.request_bytes(
            url, method, path, headers=headers, timeout_seconds=120, **options
        )


class ClosingTransport(Transport):
    aclose = Transport.close


async def test_nothing_in_its_files_signs_a_token(shared_cluster, published_bank):
    secret = (shared_cluster.directory.path / "authority" / "cluster.secret").read_text().strip()
    config = read_node_config(shared_cluster.get_config_path(PLANT_INDEX))
    for path in filter(lambda path: path.is_file(), config.secret_file.parent.rglob("*")):
        with contextlib.suppress(FileNotFoundError):
            assert secret.encode() not in path.read_bytes(), path
    assert shared_cluster.create_client(
        issue_credential(secret, "admin", "a").token
    ).list_part_types()
    for text in (config.read_secrets().holder_secret, config.secret_file.read_text().strip()):
        with pytest.raises(errors.AuthenticationError):
            shared_cluster.create_client(
                issue_credential(text, "admin", "a").token
            ).list_part_types()


async def test_its_credential_calls_only_reads_and_heartbeats(
    shared_cluster, published_bank, endpoints
):
    calls = {(endpoint.method, endpoint.path) for endpoint in endpoints}
    assert calls >= SCORER_CALLS and len(calls - SCORER_CALLS) > 50
    writes = {path for method, path in SCORER_CALLS if method != "GET"}
    assert writes <= {
        "/internal/heartbeats",
        "/internal/station-reports",
        "/internal/head-checks",
        "/internal/catalog-checks",
        "/internal/copy-presentations",
        "/v1/part-types/{part_type}/removal-checks",
    }
    url, headers = shared_cluster.endpoints[0], create_node_headers(shared_cluster, PLANT_INDEX, 0)
    await send_request(url, headers, "GET", "/internal/catalog")
    for method, path in calls - SCORER_CALLS:
        with pytest.raises(errors.AuthenticationError, match="role='scorer' may not call"):
            await send_request(url, headers, method, path)


async def test_it_cannot_forge_a_lost_revocation(shared_cluster):
    url, headers = shared_cluster.endpoints[0], create_node_headers(shared_cluster, PLANT_INDEX, 0)
    issued = shared_cluster.create_client().create_credential("reader", "unrevoked")
    config = read_node_config(shared_cluster.get_config_path(STORAGE_INDEX))
    path = config.data_directory / "catalog"
    update = wait_until(lambda: Catalog(path, (), config.read_keyring()).create_update((0, 0)))
    key = keys.REVOCATIONS + issued.credential.credential_id
    assert update.seal
    update.records[key] = Record(b"true", update.position[1])
    await send_request(url, headers, "POST", "/internal/catalog-checks", message=update)
    listed = shared_cluster.create_client().list_credentials()
    assert [item.revoked for item in listed if item.subject == "unrevoked"] == [False]


async def test_it_cannot_send_the_heartbeat_of_another_node(shared_cluster):
    url, headers = shared_cluster.endpoints[0], create_node_headers(shared_cluster, PLANT_INDEX, 0)
    state = msgspec.json.decode(
        await send_request(url, headers, "GET", "/internal/state"), type=NodeState
    )
    for member in (shared_cluster.members[0], shared_cluster.members[2]):
        heartbeat = Heartbeat(
            state=msgspec.structs.replace(state, node_id=member.node_id), position=(0, 0)
        )
        with pytest.raises(errors.AuthenticationError, match="may not send the heartbeat"):
            await send_request(url, headers, "POST", "/internal/heartbeats", message=heartbeat)


@pytest.mark.parametrize("sender_index", [STORAGE_INDEX, 2])
async def test_token_that_it_receives_from_a_node_is_invalid_elsewhere(
    shared_cluster, sender_index
):
    headers = create_node_headers(shared_cluster, sender_index, PLANT_INDEX)
    await send_request(shared_cluster.endpoints[PLANT_INDEX], headers, "GET", "/internal/state")
    for index in (STORAGE_INDEX, 3):
        with pytest.raises(errors.AuthenticationError, match="addressed to"):
            await send_request(shared_cluster.endpoints[index], headers, "GET", "/internal/state")


async def test_node_ignores_a_catalog_without_a_valid_signature(shared_cluster, published_bank):
    url, headers = shared_cluster.endpoints[2], create_node_headers(shared_cluster, 0, 2)
    update = msgspec.json.decode(
        await send_request(url, headers, "GET", "/internal/catalog"), type=CatalogUpdate
    )
    records = {key: record for key, record in update.records.items() if "published" not in key}
    forged = msgspec.structs.replace(update, position=(0, 10**9), records=records)
    await send_request(url, headers, "POST", "/internal/catalog", message=forged)
    assert b'"published"' in await send_request(url, headers, "GET", "/v1/part-types")


async def test_its_certificate_does_not_open_etcd(shared_cluster):
    async def read_key(index):
        config = read_node_config(shared_cluster.get_config_path(index))
        context = ssl.create_default_context(cafile=config.ca_certificate)
        context.load_cert_chain(config.certificate, config.private_key)
        client, url = EtcdClient(list, context), shared_cluster.members[0].etcd_client_url
        try:
            return await client.send_request(url, "/v3/kv/range", b'{"key": "YQ=="}', 60)
        finally:
            await client.close()

    assert await read_key(STORAGE_INDEX)
    with pytest.raises(errors.UnavailableError):
        await read_key(PLANT_INDEX)


async def test_forwarded_request_has_only_its_callers_rights(
    shared_cluster, admin_client, published_bank
):
    token = admin_client.create_credential("station", "s1").token
    url, headers = shared_cluster.endpoints[PLANT_INDEX], {"Authorization": f"Bearer {token}"}
    path = "/v1/part-types/published/station-reports/s2"
    with pytest.raises(errors.AuthenticationError, match="may not act as"):
        await send_request(url, headers, "PUT", path, message={})


async def test_replica_outside_the_endpoints_gets_only_a_scoring_token(
    shared_cluster, published_bank, endpoints
):
    token = shared_cluster.admin_token
    async with AsyncClient(shared_cluster.endpoints[:1], token) as client:
        headers = client._connection.transport.create_headers(shared_cluster.endpoints[1], None)
    assert headers["Authorization"] == f"Bearer {derive_scoring_token(token)}" != f"Bearer {token}"
    url = shared_cluster.endpoints[0]
    await send_request(url, headers, "GET", "/v1/part-types/published/replica/head")
    for endpoint in endpoints:
        is_read = is_station_scoring_call(endpoint.method, endpoint.path)
        if "/replica/" not in endpoint.path and endpoint.path != "/v1/shard-scores" and not is_read:
            with pytest.raises(errors.AuthenticationError, match="lacks its last part"):
                await send_request(url, headers, endpoint.method, endpoint.path)
    admin_config = shared_cluster.client_config_path.read_text()
    assert [url in admin_config for url in shared_cluster.endpoints] == [True, False, False, False]


@pytest.mark.parametrize("index", [STORAGE_INDEX, PLANT_INDEX])
async def test_replicas_need_their_own_right(shared_cluster, admin_client, published_bank, index):
    digest = admin_client.get_manifest("published").digest
    for role, rights, is_permitted in (
        ("station", {}, False),
        ("reader", {"part_types": ["published"]}, False),
        ("station", {"part_types": ["other"], "may_replicate": True}, False),
        ("station", {"part_types": ["published"], "may_replicate": True}, True),
        ("admin", {}, True),
    ):
        token = admin_client.create_credential(role, "s1", **rights).token
        for name in ("head", f"blobs/{digest}"):
            arguments = (
                {"Authorization": f"Bearer {token}"},
                "GET",
                f"/v1/part-types/published/replica/{name}",
            )
            with (
                contextlib.nullcontext()
                if is_permitted
                else pytest.raises(errors.AuthenticationError)
            ):
                await send_request(shared_cluster.endpoints[index], *arguments)


@pytest.mark.parametrize("forgery", ["fields", "signature", "identity"])
async def test_station_detects_a_forged_head(
    shared_cluster, admin_client, published_bank, tmp_path, forgery
):
    token = admin_client.create_credential("station", "s1", may_replicate=True).token
    path, identity = "/v1/part-types/published/replica/head", admin_client.get_cluster_identity()
    body = await send_request(
        shared_cluster.endpoints[0], {"Authorization": f"Bearer {token}"}, "GET", path
    )
    true_head = msgspec.structs.replace(msgspec.json.decode(body, type=HeadResponse), sources=())
    head, claimed = msgspec.structs.replace(true_head, version=99, digest="0" * 64), identity
    if forgery == "signature":
        statement = HeadStatement(
            cluster=identity, part_type=head.part_type, version=99, digest=head.digest
        )
        head = msgspec.structs.replace(head, signed=sign_head(SigningKey("other"), statement))
    elif forgery == "identity":
        head, claimed = true_head, msgspec.structs.replace(identity, cluster_id="other")

    async def send_head(_):
        return web.Response(
            body=msgspec.json.encode(head), headers={CLUSTER_HEADER: encode_identity(claimed)}
        )

    application = web.Application()
    application.router.add_get(path, send_head)
    async with (
        test_utils.TestServer(application) as server,
        AsyncClient([str(server.make_url(""))], token) as client,
    ):
        source = client.create_version_source("published", BlobStore(tmp_path))
        with pytest.raises(errors.UnavailableError, match="signed"):
            await source.wait_for_head(None, 0)


@pytest.mark.parametrize("error_type", [errors.AuthenticationError, errors.NotFoundError])
async def test_one_nodes_refusal_does_not_end_a_replica(
    shared_cluster, admin_client, published_bank, tmp_path, error_type
):
    header = encode_identity(admin_client.fetch_cluster_identity())

    async def refuse_request(_):
        response = create_error_response(error_type("refused"))
        response.headers[CLUSTER_HEADER] = header
        return response

    async def request_head(urls):
        async with AsyncClient(urls, shared_cluster.admin_token) as client:
            return await client.create_version_source(
                "published", BlobStore(tmp_path)
            ).wait_for_head(None, 0)

    application = web.Application()
    application.router.add_get("/{path:.*}", refuse_request)
    async with test_utils.TestServer(application) as server:
        async with test_utils.TestServer(web.Application()) as stopped_server:
            refusing_url, stopped_url = str(server.make_url("")), str(stopped_server.make_url(""))
        assert (await request_head([refusing_url, shared_cluster.endpoints[0]])).version == 1
        with pytest.raises(errors.UnavailableError):
            await request_head([refusing_url, stopped_url])
        with pytest.raises(error_type):
            await request_head([refusing_url])


async def test_client_follows_no_unsigned_restore(shared_cluster, admin_client):
    identity = admin_client.fetch_cluster_identity()
    restored = add_ancestors(
        ClusterIdentity(cluster_id="new", created_at_ms=1), identity.list_lineage(), 1
    )
    keys = [shared_cluster.directory.keys.read_signing_key(), SigningKey("other")]

    async def send_health(_):
        header = encode_identity(restored, [sign_lineage(keys[-1], restored)])
        return web.Response(headers={CLUSTER_HEADER: header})

    application = web.Application()
    application.router.add_get("/health", send_health)
    async with (
        test_utils.TestServer(application) as server,
        AsyncClient([str(server.make_url(""))], shared_cluster.admin_token) as client,
    ):
        with pytest.raises(errors.UnavailableError):
            await client.fetch_cluster_identity(timeout_seconds=1)
        assert await client.get_cluster_identity() is None
        keys.pop()
        assert await client.fetch_cluster_identity() == restored


def test_secret_file_of_another_node_is_refused(shared_cluster):
    secret_file = read_node_config(shared_cluster.get_config_path(PLANT_INDEX)).secret_file
    for index in (STORAGE_INDEX, 2):
        config = read_node_config(shared_cluster.get_config_path(index))
        with pytest.raises(errors.InvalidInputError, match="its own bundle"):
            msgspec.structs.replace(config, secret_file=secret_file).check_files()


async def test_removal_revokes_its_credential(shared_cluster, admin_client):
    member, headers = shared_cluster.members[3], create_node_headers(shared_cluster, 3, 0)
    await send_request(shared_cluster.endpoints[0], headers, "GET", "/internal/catalog")
    with Client(shared_cluster.endpoints[:1], shared_cluster.admin_token) as client:
        client.remove_member(member.node_id)
        with pytest.raises(errors.AuthenticationError, match="revoked"):
            await send_request(shared_cluster.endpoints[0], headers, "GET", "/internal/catalog")
        with pytest.raises(errors.ConflictError, match="another node_id"):
            client.add_member(member)
    wait_until_resolved("the removal", lambda: list_ready_urls([member.url]))


def list_ready_urls(urls):
    def is_ready(url):
        with contextlib.closing(HTTPConnection(urlsplit(url).netloc, timeout=60)) as connection:
            connection.request("GET", "/health")
            return connection.getresponse().status == 200

    return list(filter(is_ready, urls))


def test_node_that_missed_its_removal_makes_clients_fail_over(tmp_path, create_rows):
    nodes, rows = [NodeSpec(), NodeSpec(storage=False, site="plant")], create_rows(20, 0)
    with LocalCluster(tmp_path, nodes=nodes) as cluster:
        with Client(cluster.endpoints[:1], cluster.admin_token) as admin:
            admin.create_part_type("door", 16, 100)
            admin.wait_until_published(
                admin.submit_contribution("door", rows, station_id="s1", sequence=1)
            )
            cluster.wait_until_ready()
            cluster.stop_node(1)
            admin.remove_member("node-1")
        cluster.start_node(1)
        wait_until(lambda: cluster.get_log_path(1).read_text().count("kernels are compiled") == 2)
        config = read_node_config(cluster.get_config_path(1))

        async def call_with_revoked_credential():
            transport = create_node_transport(config, Catalog(tmp_path / "absent", config.members))
            url = cluster.endpoints[0]
            with pytest.raises(errors.UnavailableError, match="revoked"):
                await transport.request_bytes(url, "GET", "/internal/catalog", timeout_seconds=60)
            with pytest.raises(errors.UnavailableError, match="revoked"):
                await transport.exchange_frames(url, "/v1/shard-scores", b"", ())
            with pytest.raises(errors.AuthenticationError):  # A caller's own refusal reaches it.
                headers = {"Authorization": "Bearer invalid"}
                await transport.request_bytes(
                    url, "GET", "/v1/status", headers=headers, timeout_seconds=60
                )
            await transport.close()

        asyncio.run(call_with_revoked_credential())
        for _ in range(5):  # Each client picks its first endpoint at random.
            assert (
                cluster.create_client()
                .score_patches("door", rows, timeout_seconds=120)
                .distances.max()
                == 0
            )


async def test_gateway_does_not_pass_on_the_refusal_of_its_frame():
    refusal = ShardReply(error=ErrorResponse(code="authentication", message="revoked"))
    frame = SimpleNamespace(header=msgspec.json.encode(refusal))
    transport = SimpleNamespace(exchange_frames=AsyncMock(return_value=frame))
    request = ShardRequest(part_type="door", shards=(0,), query=ScoreQuery(), patch_count=1)
    for caller, error_type in (
        (None, errors.AuthenticationError),
        (create_credential("station", "s1"), errors.UnavailableError),
    ):
        with pytest.raises(error_type):
            await request_shard_scores(
                transport, "url", request, np.ones((1, 4), "f4"), options=CallOptions(caller=caller)
            )


@pytest.mark.parametrize(
    ("has_own_key", "age_ms", "has_own_node", "expected"),
    [
        (True, -1, False, True),
        (False, -1, False, False),
        (True, 1, False, False),
        (True, -1, True, False),
    ],
    ids=["rebuilt", "unsigned", "earlier cluster", "own quorum answers"],
)
async def test_one_endpoint_ends_a_replica_only_with_a_later_signed_identity(
    shared_cluster, published_bank, tmp_path, has_own_key, age_ms, has_own_node, expected
):
    key = shared_cluster.directory.keys.read_signing_key() if has_own_key else SigningKey("other")

    async def send_identity(_):
        header = encode_identity(other, [sign_lineage(key, other)])
        return web.Response(headers={CLUSTER_HEADER: header})

    application = web.Application()
    application.router.add_get("/{path:.*}", send_identity)
    async with shared_cluster.create_async_client() as client:
        own = await client.fetch_cluster_identity()
    other = ClusterIdentity(cluster_id="other", created_at_ms=own.started_at_ms - age_ms)
    async with test_utils.TestServer(application) as server:
        async with test_utils.TestServer(web.Application()) as stopped_server:
            urls = [str(server.make_url("")), str(stopped_server.make_url(""))]
        urls += shared_cluster.endpoints[:1] * has_own_node
        async with AsyncClient(urls, shared_cluster.admin_token) as client:
            client._connection.cluster.identity = own
            source = client.create_version_source("published", BlobStore(tmp_path))
            (outcome,) = await asyncio.gather(source.wait_for_head(None, 0), return_exceptions=True)
    assert (type(outcome) is errors.ForeignClusterError) == expected
    assert isinstance(outcome, Exception) != has_own_node


@pytest.mark.parametrize(
    "node_index", [STORAGE_INDEX, PLANT_INDEX], ids=["storage node", "scoring-only node"]
)
async def test_a_live_cluster_replaces_one_that_was_created_under_a_fast_clock(
    shared_cluster, published_bank, tmp_path, node_index
):
    async with shared_cluster.create_async_client() as client:
        live = await client.fetch_cluster_identity()
        token = (
            await client.create_credential(
                "station", "s1", may_replicate=True, part_types=["published"]
            )
        ).token
    own = ClusterIdentity(cluster_id="old", created_at_ms=live.started_at_ms + 10**10)
    async with test_utils.TestServer(web.Application()) as stopped_server:
        urls = [shared_cluster.endpoints[node_index], str(stopped_server.make_url(""))]
    async with AsyncClient(urls, token) as client, asyncio.timeout(180):
        client._connection.cluster.identity = own
        source, outcome = client.create_version_source("published", BlobStore(tmp_path)), None
        while type(outcome) is not errors.ForeignClusterError:
            (outcome,) = await asyncio.gather(source.wait_for_head(None, 0), return_exceptions=True)


async def test_a_storage_node_with_a_quorum_ends_a_replica_while_other_endpoints_are_silent(
    shared_cluster, admin_client, empty_part_type, tmp_path
):
    token = admin_client.create_credential("station", "s1", may_replicate=True).token
    admin_client.retire_part_type(empty_part_type)
    async with test_utils.TestServer(web.Application()) as stopped_server:
        urls = [shared_cluster.endpoints[STORAGE_INDEX], str(stopped_server.make_url(""))]
    async with AsyncClient(urls, token) as client, asyncio.timeout(180):
        source, outcome = client.create_version_source(empty_part_type, BlobStore(tmp_path)), None
        while not isinstance(outcome, errors.NotFoundError):
            (outcome,) = await asyncio.gather(source.wait_for_head(None, 0), return_exceptions=True)
    assert "retired" in str(outcome)
