import base64
import re
import ssl
import stat
import time
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from urllib.parse import urlsplit

import psutil
import pytest

from refbank import Client, errors
from refbank.protocol.credentials import issue_credential
from refbank.server.api.application import list_endpoints
from refbank.server.config import read_node_config
from refbank.server.node import Node
from refbank.testing import LocalCluster

PART_TYPE = "/v1/part-types/{part_type}"
STATION_CHANGES = {
    f"{PART_TYPE}/{name}"
    for name in (
        "contributions",
        "upload-pieces",
        "scores",
        "head-checks",
        "holders/{station_id}",
        "key-endorsements",
        "removal-checks",
        "withdrawals",
        "contributions/{contribution_id}/retraction",
        "stations/{station_id}/audit-entries",
        "verdict-queries/{query_id}/answers/{station_id}",
        "stations/{station_id}/calibration",
        "stations/{station_id}/cancellations",
        "stations/{station_id}/defect-threshold",
        "stations/{station_id}/defects/{defect_id}",
        "stations/{station_id}/withdrawn-approvals",
        "station-reports/{station_id}",
        "replica/reports/{station_id}",
        "replica/outage-checks",
    )
}
# They change nothing that is stored.
VERDICT_QUERIES = {f"{PART_TYPE}/verdict-queries", f"{PART_TYPE}/verdict-queries/{{query_id}}"}
REVIEWER_CHANGES = {
    f"{PART_TYPE}/{name}"
    for name in (
        "copy-waivers",
        "promotion-policy",
        "promotions",
        "retracted-selections",
        "reverts",
        "retractions",
        "evaluation-parts",
        "stations/{station_id}/defects/{defect_id}/dismissal",
        "contributions/{contribution_id}/approval",
        "contributions/{contribution_id}/kept-copies",
        "contributions/{contribution_id}/rejection",
    )
}


@pytest.fixture(scope="module")
def endpoints(tmp_path_factory):
    """All routes of a storage node, from a node that is never started."""
    cluster = LocalCluster(tmp_path_factory.mktemp("routes"), 1)
    cluster.close()
    return list_endpoints(Node(read_node_config(cluster.get_config_path(0))))


def format_path(endpoint):
    return re.sub(r"\{\w+\}", "1", endpoint.path)


def test_only_the_health_check_needs_no_credential(send_request, shared_cluster, endpoints):
    other_cluster_token = issue_credential("another secret", "admin", "admin").token
    assert len(endpoints) > 30
    requests = [(e.method, format_path(e)) for e in endpoints] + [("GET", "/no-such-path")]
    for method, path in requests:
        for token in (None, "", shared_cluster.admin_token[:-1], other_cluster_token):
            response = send_request(method, path, token=token)
            assert response.get_error() == (401, "authentication"), (method, path)
    for index in range(shared_cluster.node_count):
        assert send_request("GET", "/health", token=None, index=index).status == 200


@pytest.mark.parametrize("role", ["station", "reader", "reviewer", "admin"])
def test_role_reaches_only_its_endpoints(send_request, admin_client, endpoints, role):
    token = admin_client.create_credential(role, "s1", may_replicate=True).token
    for endpoint in endpoints:
        if "/internal/" in endpoint.path:
            assert endpoint.roles == {"node"}
        elif endpoint.path in VERDICT_QUERIES:
            assert endpoint.roles == {"admin", "reviewer", "reader"}
        elif endpoint.method != "GET" and endpoint.path in REVIEWER_CHANGES:
            assert endpoint.roles == {"admin", "reviewer"}
        elif endpoint.method != "GET" and endpoint.path not in STATION_CHANGES:
            assert endpoint.roles <= {"admin", "node"}
        if role not in endpoint.roles or endpoint.method == "GET":
            response = send_request(endpoint.method, format_path(endpoint), token=token)
            assert (response.status == 401) == (role not in endpoint.roles), endpoint.path
            assert response.status != 500, endpoint.path


def test_station_cannot_export_or_retract_and_reader_cannot_contribute(
    shared_cluster, admin_client, published_bank
):
    station, reader = (
        shared_cluster.create_client(admin_client.create_credential(role, "s1").token)
        for role in ("station", "reader")
    )
    for client in (station, reader):
        assert client.score_patches("published", published_bank.rows).distances.max() == 0
    assert len(reader.export_vectors("published")) == len(published_bank.rows)
    with pytest.raises(errors.AuthenticationError):
        station.export_vectors("published")
    with pytest.raises(errors.AuthenticationError):
        station.retract_contribution(
            "published", published_bank.receipt.contribution_id, reason="own"
        )
    with pytest.raises(errors.AuthenticationError):
        reader.submit_contribution("published", published_bank.rows, station_id="s1", sequence=1)


def test_station_cannot_contribute_as_another(
    send_request, admin_client, empty_part_type, assert_nothing_stored, create_rows, encode_npy
):
    token, body = (
        admin_client.create_credential("station", "s1").token,
        encode_npy(create_rows(5, 0)),
    )
    path = f"/v1/part-types/{empty_part_type}/contributions?sequence=1&station_id="
    for index in range(4):  # The last node forwards the request.
        for station_id, used_token in (("s2", token), ("s2", token.replace("~s1~", "~s2~"))):
            response = send_request("POST", path + station_id, body, token=used_token, index=index)
            assert response.status == 401
    assert_nothing_stored(empty_part_type)
    assert send_request("POST", path + "s1", body, token=token, index=3).status == 200


def test_basic_credential_authorizes_no_change(send_request, shared_cluster):
    password = base64.b64encode(f":{shared_cluster.admin_token}".encode()).decode()
    options = {"token": None, "headers": {"Authorization": f"Basic {password}"}}
    assert send_request("GET", "/v1/status", **options).status == 200
    assert send_request("PUT", "/v1/part-types/basic", {"dimension": 4}, **options).status == 401


def test_basic_credential_authorizes_a_decision_only_from_the_console(
    send_request, shared_cluster, admin_client, empty_part_type
):
    def send_change(headers, role="reviewer", path="/promotion-policy", index=3):
        password = base64.b64encode(f":{tokens[role]}".encode()).decode()
        headers = headers | {"Authorization": f"Basic {password}"}
        path, options = f"/v1/part-types/{empty_part_type}{path}", {"token": None, "index": index}
        return send_request("PUT", path, {"policy": "manual"}, headers=headers, **options).status

    roles = "reader", "reviewer", "admin"
    tokens = {role: admin_client.create_credential(role, "ada").token for role in roles}
    marker, origin = {"X-Requested-With": "refbank-console"}, shared_cluster.endpoints[3]
    console = marker | {"Origin": origin}
    for headers in (
        {"Origin": origin, "Sec-Fetch-Site": "same-origin"},
        {"Origin": origin, "X-Requested-With": "com.example.browser"},
        marker,
        marker | {"Origin": "null"},
        marker | {"Origin": shared_cluster.endpoints[0]},
        console | {"Sec-Fetch-Site": "same-site"},
        console | {"Sec-Fetch-Site": "cross-site"},
    ):
        assert send_change(headers) == 401, headers
    assert send_change(console, "reader") == 401
    assert send_change(console, "admin", "/settings") == 401
    assert admin_client.get_channel(empty_part_type, "stable").policy == "auto"

    assert send_change(console) == 200  # The last node forwards the request.
    behind_proxy = {"Origin": "https://refbank.example", "Sec-Fetch-Site": "same-origin"}
    assert send_change(marker | behind_proxy, index=0) == 200
    assert admin_client.get_channel(empty_part_type, "stable").policy == "manual"


def test_revocation_reaches_every_node(send_request, shared_cluster, admin_client):
    revoked, kept = (admin_client.create_credential("station", "s1") for _ in range(2))
    assert send_request("GET", "/v1/part-types", token=revoked.token).status == 200
    admin_client.revoke_credential(revoked.credential.credential_id)
    deadline = time.monotonic() + 60
    for index in range(shared_cluster.node_count):
        while send_request("GET", "/v1/part-types", token=revoked.token, index=index).status != 401:
            assert time.monotonic() < deadline
            time.sleep(0.05)
        assert send_request("GET", "/v1/part-types", token=kept.token, index=index).status == 200


def test_revocation_ends_scoring_on_an_open_connection(
    shared_cluster, admin_client, published_bank
):
    issued = admin_client.create_credential("station", "s1")
    station = shared_cluster.create_client(issued.token)
    station.score_patches("published", published_bank.rows)
    admin_client.revoke_credential(issued.credential.credential_id)
    deadline = time.monotonic() + 60
    with pytest.raises(errors.AuthenticationError, match="revoked"):
        while time.monotonic() < deadline:
            station.score_patches("published", published_bank.rows)


@pytest.fixture(scope="module")
def tls_cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("tls"), 3, "etcd", tls=True) as cluster:
        yield cluster


def list_processes(cluster):
    nodes = [psutil.Process(cluster.get_process_id(i)) for i in range(cluster.node_count)]
    return nodes + [child for node in nodes for child in node.children(recursive=True)]


def test_tls_is_required_and_verified(tls_cluster):
    assert tls_cluster.create_client().get_status().has_quorum
    with (
        Client(tls_cluster.endpoints, tls_cluster.admin_token) as client,
        pytest.raises(errors.UnavailableError, match="ca_certificate"),
    ):
        client.get_status(timeout_seconds=3)
    member = tls_cluster.members[0]
    context = ssl.create_default_context(cafile=tls_cluster.ca_certificate)
    connections = [HTTPConnection(urlsplit(member.url).netloc, timeout=30)] + [
        HTTPSConnection(urlsplit(url).netloc, timeout=30, context=context)  # no client certificate
        for url in (member.etcd_client_url, member.etcd_peer_url)
    ]
    for connection in connections:
        with pytest.raises((OSError, HTTPException)):
            connection.request("GET", "/version")
            connection.getresponse()
        connection.close()


def test_nodes_and_etcd_listen_on_loopback(tls_cluster):
    hosts = [
        connection.laddr.ip
        for process in list_processes(tls_cluster)
        for connection in process.net_connections()
        if connection.status == psutil.CONN_LISTEN
    ]
    assert len(hosts) >= 9 and set(hosts) == {"127.0.0.1"}


def test_secrets_stay_private_and_revocation_survives_restarts(tls_cluster, create_rows):
    admin = tls_cluster.create_client()
    admin.create_part_type("secrets", 16, 100)
    issued, rows = admin.create_credential("station", "s1"), create_rows(200, 0)
    station = tls_cluster.create_client(issued.token)
    admin.wait_until_published(
        station.submit_contribution("secrets", rows, station_id="s1", sequence=1)
    )
    assert station.score_patches("secrets", rows).version == 1
    admin.revoke_credential(issued.credential.credential_id)
    # The HTTP parser rejects this header before refbank sees the request.
    context = ssl.create_default_context(cafile=tls_cluster.ca_certificate)
    connection = HTTPSConnection(urlsplit(tls_cluster.endpoints[0]).netloc, context=context)
    connection.request("GET", "/v1/status", headers={"Authorization": f"Bearer {issued.token}\x01"})
    assert connection.getresponse().status in (400, 401)
    connection.close()

    for index in range(tls_cluster.node_count):
        tls_cluster.stop_node(index)
    for index in range(tls_cluster.node_count):
        tls_cluster.start_node(index)
    tls_cluster.wait_until_ready()
    with pytest.raises(errors.AuthenticationError, match="revoked"):
        station.score_patches("secrets", rows)

    config = read_node_config(tls_cluster.get_config_path(0))
    signatures = [token.rpartition("~")[2] for token in (tls_cluster.admin_token, issued.token)]
    secrets = [
        config.read_secrets().cluster_secret,
        config.private_key.read_text().splitlines()[1],
        *signatures,
    ]
    command_lines = str([process.cmdline() for process in list_processes(tls_cluster)])
    assert not any(secret in command_lines for secret in secrets)
    for index in range(tls_cluster.node_count):
        tls_cluster.pause_node(index)
    for path in tls_cluster.directory.path.rglob("*"):
        assert stat.S_IMODE(path.stat().st_mode) & 0o077 == 0, path
        if path.is_file() and path.name not in (
            "cluster.secret",
            "keys.json",
            "node.key",
            "client.toml",
        ):
            content = path.read_bytes()
            assert not any(secret.encode() in content for secret in secrets), path
    for index in range(tls_cluster.node_count):
        tls_cluster.resume_node(index)
