"""A wrong endpoint, a refusing proxy, a wrong array and a missing quorum are named."""

import contextlib
import http.server
import socket
import threading
import time
from urllib.parse import urlsplit

import numpy as np
import pytest

from refbank import AsyncClient, Client, Station, errors
from refbank.testing import LocalCluster


@contextlib.contextmanager
def serve_status(status):
    """Yield the URL of a server that is no node, and the paths that it was asked for."""
    paths = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            paths.append(self.path)
            self.send_response(status)
            self.send_header("Content-Type", "text/html")
            self.end_headers()

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}", paths
        server.shutdown()


@pytest.mark.parametrize(
    "url", ["http://a:1,http://b:1", "http://a:1 http://b:1", "a:7700", "http://a:70000", "http://"]
)
def test_a_malformed_endpoint_is_refused(url):
    with pytest.raises(errors.InvalidInputError, match="endpoints has the item"):
        Client([url], "token")


@pytest.mark.parametrize("status", [200, 301, 403, 404, 413])
def test_a_permanent_refusal_is_not_retried(status):
    error_type = errors.InvalidInputError if status == 413 else errors.UnavailableError
    with serve_status(status) as (url, paths), Client([url], "token") as client:
        with pytest.raises(error_type, match=f"proxy or another server.*HTTP {status}"):
            client.list_part_types()
        assert paths.count("/v1/part-types") == 1


@pytest.mark.parametrize("status", [429, 502])
def test_a_temporary_refusal_is_retried(status):
    with serve_status(status) as (url, _), Client([url], "token") as client:  # noqa: SIM117
        with pytest.raises(errors.UnavailableError, match="timeout_seconds"):
            client.list_part_types(timeout_seconds=0.3)


def test_a_refusing_proxy_does_not_hide_other_endpoints(shared_cluster, admin_client):
    token = admin_client.create_credential("reader", "reader").token
    with serve_status(403) as (url, _):
        for _ in range(8):
            with Client([url, shared_cluster.endpoints[0]], token) as client:
                assert client.get_status().has_quorum


def test_https_to_a_plain_port_is_named(shared_cluster):
    with Client([shared_cluster.endpoints[0].replace("http:", "https:")], "token") as client:  # noqa: SIM117
        with pytest.raises(errors.UnavailableError, match=r"serves no TLS(?!.*timeout_seconds)"):
            client.list_part_types()


def test_errors_quote_the_callers_shape(admin_client, published_bank, tmp_path):
    part, pattern = np.ones((16, 5, 7)), r"has shape \(16, 5, 7\).*come first"
    with pytest.raises(errors.InvalidInputError, match=pattern):
        admin_client.score_patches("published", part)
    with pytest.raises(errors.InvalidInputError, match=pattern):
        admin_client.submit_contribution("published", part, station_id="s1", sequence=99)
    for scoring in ("cluster", "local"):
        options = {"station_id": "s1", "state_directory": tmp_path, "scoring": scoring}
        with Station(admin_client, "published", **options) as station:
            station.wait_until_ready()
            assert "patches has shape (16, 5, 7)" in station.inspect_part(part).reason


def test_a_station_names_an_async_client(tmp_path):
    client = AsyncClient(["http://127.0.0.1:1"], "token")
    with pytest.raises(errors.InvalidInputError, match="AsyncClient; Station needs a Client"):
        Station(client, "any", station_id="s1", state_directory=tmp_path)


def test_a_short_timeout_names_a_missing_quorum(tmp_path):
    with LocalCluster(tmp_path, 3, metadata="etcd") as cluster, cluster.create_client() as client:
        cluster.kill_node(0)
        cluster.kill_node(1)
        deadline, message = time.monotonic() + 60, ""
        while "no quorum" not in message:  # The node needs a few heartbeats to notice.
            assert time.monotonic() < deadline, message
            with pytest.raises(errors.UnavailableError) as raised:
                client.create_part_type("any", 8, timeout_seconds=1)
            message = str(raised.value)


def test_http_1_0_gets_no_100_continue(shared_cluster, admin_client, published_bank, encode_npy):
    token, body = admin_client.create_credential("reader", "r").token, encode_npy(np.ones((1, 16)))
    header = (
        f"POST /v1/part-types/published/scores HTTP/1.0\r\nAuthorization: Bearer {token}\r\n"
        f"Expect: 100-continue\r\nContent-Length: {len(body)}\r\n\r\n"
    )
    address = urlsplit(shared_cluster.endpoints[0])
    with socket.create_connection((address.hostname, address.port)) as connection:
        connection.sendall(header.encode() + body)
        assert connection.makefile("rb").readline().split()[1] == b"200"
