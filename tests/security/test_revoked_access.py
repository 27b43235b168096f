"""Which claims of a revocation a station believes, and the limits of a revocation."""

import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from refbank import Client, Station
from refbank.errors import AuthenticationError, NotFoundError
from refbank.protocol.config_files import ClientConfig, read_config_file
from refbank.protocol.credentials import (
    create_credential,
    read_claims,
    sign_token,
    validate_unlisted_id,
)
from refbank.protocol.identity import CLUSTER_HEADER, encode_identity, sign_lineage
from refbank.protocol.messages import Credential
from refbank.protocol.node_health import NodeHealth
from refbank.server.api.error_responses import create_error_response
from refbank.testing import LocalCluster
from refbank.testing.waiting import wait_until


@pytest.fixture
def signing_key(shared_cluster):
    return shared_cluster.directory.keys.read_signing_key()


@pytest.fixture
def refusing_url(admin_client, signing_key):
    """A server that calls every token revoked, with the cluster's signed identity."""
    identity = admin_client.fetch_cluster_identity()
    header = encode_identity(identity, [sign_lineage(signing_key, identity)])
    body = create_error_response(AuthenticationError("the credential is revoked")).body

    class RefusingHandler(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(401)
            self.send_header(CLUSTER_HEADER, header)
            self.send_header("Content-Type", "application/json")
            self.end_headers()
            self.wfile.write(body)

    with ThreadingHTTPServer(("127.0.0.1", 0), RefusingHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


@pytest.mark.parametrize("is_named_scoring_only", [False, True])
def test_one_nodes_claim_of_a_revocation_deletes_no_replica(
    shared_cluster,
    published_bank,
    signing_key,
    refusing_url,
    tmp_path,
    monkeypatch,
    is_named_scoring_only,
):
    credential = create_credential("station", "s1", may_replicate=True)
    token = sign_token(signing_key, credential, scoring_urls=[refusing_url] * is_named_scoring_only)

    def load_replica(endpoints):
        options = {"station_id": "s1", "state_directory": tmp_path, "scoring": "local"}
        with Client(endpoints, token) as client, Station(client, "published", **options) as station:
            station.wait_until_ready()

    load_replica(shared_cluster.endpoints[:1])
    assert (expected := set((tmp_path / "replica" / "blobs").iterdir()))
    monkeypatch.setattr(NodeHealth, "sort_urls", lambda _, urls, *__: list(urls))
    endpoints = [refusing_url, *shared_cluster.endpoints[:2]]
    if is_named_scoring_only:
        load_replica(endpoints)
    else:
        with pytest.raises(AuthenticationError):
            load_replica(endpoints)
    assert set((tmp_path / "replica" / "blobs").glob("*")) >= expected


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="no message reaches the node")
def test_a_cut_off_node_refuses_a_revoked_token(tmp_path):
    with LocalCluster(tmp_path, 1, scoring_node_count=1) as cluster:
        admin = cluster.create_client()
        issued = admin.create_credential("reader", "alice")
        cluster.stop_node(1)
        admin.revoke_credential(issued.credential.credential_id)
        cluster.stop_node(0)
        cluster.start_node(1)
        with (
            Client(cluster.endpoints[1:], issued.token) as client,
            pytest.raises(AuthenticationError),
        ):
            client.list_part_types(timeout_seconds=180)


def test_the_first_administrator_is_listed_from_the_start(shared_cluster, admin_client):
    assert read_claims(shared_cluster.admin_token) in admin_client.list_credentials()


@pytest.mark.parametrize("is_renewed", [False, True])
def test_another_administrator_revokes_the_first_before_its_first_use(tmp_path, is_renewed):
    cluster = LocalCluster(tmp_path, 1)
    if is_renewed:  # as by `rotate-secret --finish`
        cluster.directory.renew_admin_token()
        cluster.directory.rewrite_secret_files()
    first_token = read_config_file(cluster.client_config_path, ClientConfig).token
    first, second = read_claims(first_token), create_credential("admin", "alice")
    with cluster:
        client = cluster.create_client(
            sign_token(cluster.directory.keys.read_signing_key(), second)
        )
        assert client.list_credentials() == [first]
        revoked = client.revoke_credential(first.credential_id)
        with pytest.raises(AuthenticationError, match="revoked"):
            cluster.create_client(first_token).list_credentials()
        station = client.create_credential("station", "s1").credential
        assert client.list_credentials() == [revoked, second, station]


def test_a_mistyped_id_without_a_checksum_is_refused_if_the_correct_one_is_listed():
    listed = [Credential(credential_id="0123456789abcdef", role="admin", subject="alice")]
    with pytest.raises(NotFoundError, match="did you mean '0123456789abcdef'"):
        validate_unlisted_id("0123456798abcdef", listed)
    assert validate_unlisted_id("9f3c07d1e25b68a4", listed) == "9f3c07d1e25b68a4"


@pytest.mark.xfail(strict=True, reason="any 16 digits can be a lost ID of release 0.4.0")
def test_a_mistyped_id_without_a_checksum_is_refused_if_the_correct_one_is_lost():
    with pytest.raises(NotFoundError):
        validate_unlisted_id("0123456798abcdef", [])


def test_a_first_administrator_from_release_0_4_is_listed_once_it_is_used(
    shared_cluster, admin_client, signing_key
):
    credential = Credential(credential_id="5be0a7c41d9e3f62", role="admin", subject="admin")
    with Client(shared_cluster.endpoints[:1], sign_token(signing_key, credential)) as client:
        wait_until(lambda: client.get_status() and credential in admin_client.list_credentials())
    assert admin_client.revoke_credential(credential.credential_id).subject == "admin"
