"""Stalled, idle, oversized and abandoned requests, against real nodes."""

import contextlib
import json
import socket
import ssl
import struct
import time
from http.client import HTTPResponse
from urllib.parse import urlsplit

import numpy as np
import psutil
import pytest

from refbank.errors import AuthenticationError, InvalidInputError
from refbank.protocol.limits import (
    MAX_CONTRIBUTION_BYTES,
    MAX_CONTRIBUTION_ROW_COUNT,
    MAX_SCORE_BYTES,
    MAX_SCORE_PATCH_COUNT,
)
from refbank.testing import LocalCluster
from refbank.testing.waiting import wait_until

MIB = 2**20
SCORES_PATH = "/v1/part-types/published/scores"
SCORING_ONLY_INDEX = 3
CANCELLATION = struct.pack("<II", 2**32 - 1, 0)


@pytest.fixture
def connect():
    with contextlib.ExitStack() as stack:

        def connect_to_node(cluster, index=0):
            url = urlsplit(cluster.endpoints[index])
            address = (url.hostname, url.port)
            return stack.enter_context(socket.create_connection(address, timeout=120))

        yield connect_to_node


def send_head(connection, request_line, token, headers=""):
    connection.sendall(
        f"{request_line} HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {token}\r\n"
        f"{headers}\r\n".encode()
    )
    return connection


def open_stream(connection, token):
    send_head(connection, "GET /v1/shard-scores", token, "Connection: Upgrade\r\nUpgrade: tcp\r\n")
    assert b" 101 " in connection.recv(4096)
    return connection


def encode_frame(patches, part_type="published", **extension):
    header = {"part_type": part_type, "shards": [0, 1], "query": {}, "patch_count": len(patches)}
    encoded = json.dumps(header).encode() + b"\0" + json.dumps(extension).encode()
    return struct.pack("<II", len(encoded), patches.nbytes) + patches.tobytes() + encoded


def read_reply(connection):
    with connection.makefile("rb") as stream:
        header_size, body_size = struct.unpack("<II", stream.read(8))
        return json.loads(stream.read(body_size + header_size)[body_size:])


def read_until_closed(connection):
    chunks = []
    with contextlib.suppress(ConnectionResetError, ssl.SSLError):
        while chunk := connection.recv(MIB):
            chunks.append(chunk)
    return b"".join(chunks)


def stall_bodies(cluster, connect, token, index):
    """Start a score, an upload and a frame of the largest sizes."""
    upload_path = "/v1/part-types/published/contributions?station_id=faulty&sequence=1"
    connections = [
        send_head(connect(cluster, index), f"POST {path}", token, f"Content-Length: {size}\r\n")
        for path, size in ((SCORES_PATH, MAX_SCORE_BYTES), (upload_path, MAX_CONTRIBUTION_BYTES))
    ]
    connections.append(open_stream(connect(cluster, index), token))
    connections[-1].sendall(struct.pack("<II", 100, 4 * MAX_SCORE_BYTES))
    for connection in connections:
        connection.sendall(bytes(100_000))
    return connections


def test_concurrent_chunked_scores_succeed(
    shared_cluster, published_bank, connect, create_rows, encode_npy
):
    body, token = encode_npy(create_rows(1600, 0)), shared_cluster.admin_token
    connections = [
        send_head(
            connect(shared_cluster), f"POST {SCORES_PATH}", token, "Transfer-Encoding: chunked\r\n"
        )
        for _ in range(12)
    ]
    for chunk in (body[:90_000], body[90_000:], b""):
        for connection in connections:
            connection.sendall(b"%x\r\n%b\r\n" % (len(chunk), chunk))
    assert [connection.recv(12) for connection in connections] == [b"HTTP/1.1 200"] * 12


def test_stalled_bodies_block_nobody_and_end_with_their_credential(
    shared_cluster,
    admin_client,
    published_bank,
    empty_part_type,
    connect,
    send_request,
    create_rows,
    encode_npy,
):
    issued, body = (
        admin_client.create_credential("station", "faulty"),
        encode_npy(create_rows(2000, 0)),
    )
    stalled = [
        connection
        for index in 5 * [0, SCORING_ONLY_INDEX]
        for connection in stall_bodies(shared_cluster, connect, issued.token, index)
    ]
    upload_path = f"/v1/part-types/{empty_part_type}/contributions?station_id=s&sequence=1"
    for index in (0, SCORING_ONLY_INDEX):
        for path in (SCORES_PATH, upload_path):
            assert send_request("POST", path, body, index=index).status == 200
    # Unlike the stalled bodies, no timeout ends these.
    idle = [open_stream(connect(shared_cluster, index), issued.token) for index in range(4)]
    admin_client.revoke_credential(issued.credential.credential_id)
    assert {read_until_closed(connection) for connection in idle} == {b""}
    for connection in stalled:
        assert b" 200 " not in read_until_closed(connection)


def test_credential_that_revokes_itself_gets_the_response(shared_cluster, admin_client):
    issued = admin_client.create_credential("admin", "leaving")
    client = shared_cluster.create_client(issued.token)
    assert client.revoke_credential(issued.credential.credential_id).subject == "leaving"
    with pytest.raises(AuthenticationError, match="revoked"):
        client.list_part_types()


def test_stalled_and_unauthenticated_connections_are_closed(tmp_path, connect, encode_npy):
    with LocalCluster(tmp_path, 1, tls=True) as cluster:
        client, token = cluster.create_client(), cluster.admin_token
        client.create_part_type("published", 1, 100)
        rows = np.arange(10, dtype=np.float32)[:, None]
        client.wait_until_published(
            client.submit_contribution("published", rows, station_id="s", sequence=1)
        )
        client.score_patches("published", rows)
        context = ssl.create_default_context(cafile=cluster.ca_certificate)

        def connect_securely(cluster, index=0):
            connection = connect(cluster, index)
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2**16)
            return stack.enter_context(context.wrap_socket(connection, server_hostname="127.0.0.1"))

        with contextlib.ExitStack() as stack:
            authenticated = open_stream(connect_securely(cluster), token)
            # Its response is larger than the sockets' buffers, and is not read.
            body = encode_npy(np.full((MAX_SCORE_PATCH_COUNT, 1), 1.2345678e-7, np.float32))
            reader = connect_securely(cluster)
            send_head(
                reader, f"POST {SCORES_PATH}?format=json", token, f"Content-Length: {len(body)}\r\n"
            )
            reader.sendall(body)
            response = HTTPResponse(reader)
            response.begin()
            silent, in_handshake = connect(cluster), connect(cluster)
            in_handshake.sendall(b"\x16\x03\x01")
            after_handshake, in_headers = connect_securely(cluster), connect_securely(cluster)
            in_headers.sendall(b"GET /health HTTP/1.1\r\nHost: ")
            invalid = send_head(connect_securely(cluster), "GET /v1/status", "invalid")
            *bodies, frame = stall_bodies(cluster, connect_securely, token, 0)

            assert b" 401 " in read_until_closed(invalid)
            for connection in (silent, in_handshake, after_handshake, in_headers, frame):
                assert read_until_closed(connection) == b""
            for connection in bodies:
                assert b"minimum rate" in read_until_closed(connection)
            assert len(read_until_closed(reader)) < response.length - MIB
            authenticated.sendall(encode_frame(rows))
            assert read_reply(authenticated)["version"] == 1


def test_row_count_is_bounded_before_the_conversion(
    shared_cluster, admin_client, send_request, encode_npy
):
    admin_client.create_part_type("narrow", 1, 100)
    rows = np.arange(10)[:, None]
    admin_client.wait_until_published(
        admin_client.submit_contribution("narrow", rows, station_id="s", sequence=1)
    )
    body = encode_npy(np.zeros((63 * MIB, 1), np.uint8))
    for path, limit in (
        ("scores", MAX_SCORE_PATCH_COUNT),
        ("contributions?station_id=s&sequence=2", MAX_CONTRIBUTION_ROW_COUNT),
    ):
        response = send_request("POST", f"/v1/part-types/narrow/{path}", body)
        assert response.status == 400 and f"limit is {limit}" in response.decode_json()["message"]
    with pytest.raises(InvalidInputError, match=f"{MAX_CONTRIBUTION_ROW_COUNT} rows"):
        too_many = np.zeros((MAX_CONTRIBUTION_ROW_COUNT + 1, 1))
        admin_client.submit_contribution("narrow", too_many, station_id="s", sequence=2)

    patches = np.arange(MAX_SCORE_PATCH_COUNT + 1)[:, None] % 20
    result = admin_client.score_patches("narrow", patches)
    np.testing.assert_array_equal(result.distances, np.maximum(patches[:, 0] - 9, 0))


@pytest.mark.parametrize(
    "headers", [{"Refbank-Priority": "urgent"}, {"Refbank-Timeout-Seconds": "nan"}]
)
def test_invalid_scheduling_header_is_refused(send_request, published_bank, encode_npy, headers):
    response = send_request("POST", SCORES_PATH, encode_npy(published_bank.rows), headers=headers)
    assert response.get_error() == (400, "invalid_input")


@pytest.fixture(scope="module")
def gateway_cluster(tmp_path_factory):
    """One replica with one thread, and a gateway. A large search takes many seconds."""

    def configure_node(index):
        return {"scoring_thread_count": 1} | ({"shard_memory_bytes": 1} if index else {})

    directory = tmp_path_factory.mktemp("cluster")
    with LocalCluster(
        directory, 1, scoring_node_count=1, config_overrides=configure_node
    ) as cluster:
        client, rows = cluster.create_client(), create_noise(100_000, 0)
        client.create_part_type("noise", 64, len(rows))
        client.wait_until_published(
            client.submit_contribution("noise", rows, station_id="s", sequence=1)
        )
        client.score_patches("noise", rows[:1])
        assert not client.get_status().nodes[1].loaded_shards
        yield cluster


def create_noise(row_count, seed):
    return np.random.default_rng(seed).standard_normal((row_count, 64), np.float32)


def measure_backlog(cluster, connect, token, priority="background"):
    with open_stream(connect(cluster), token) as stream:
        probe = b"\0" + json.dumps({"part_type": "noise", "priority": priority}).encode()
        stream.sendall(struct.pack("<II", len(probe), 0) + probe)
        return read_reply(stream)["backlog_seconds"]


@pytest.mark.parametrize("ending", ["close", "cancellation", "deadline", "gateway"])
def test_search_is_charged_to_its_caller_and_stops_without_it(
    gateway_cluster, connect, encode_npy, ending
):
    cluster = gateway_cluster
    admin, patches = cluster.create_client(), create_noise(250_000, 1)
    token, process = (
        admin.create_credential("station", "s").token,
        psutil.Process(cluster.get_process_id(0)),
    )
    if ending == "gateway":

        def is_forwarding():  # A new gateway refuses parts until it has heard of the replica.
            body = encode_npy(patches[:1])
            headers = f"Content-Length: {len(body)}\r\nConnection: close\r\n"
            request_line = "POST /v1/part-types/noise/scores"
            probe = send_head(connect(cluster, 1), request_line, cluster.admin_token, headers)
            probe.sendall(body)
            return read_until_closed(probe).startswith(b"HTTP/1.1 200")

        wait_until(is_forwarding)
        body, connection = encode_npy(patches), connect(cluster, 1)
        headers = f"Content-Length: {len(body)}\r\n"
        send_head(connection, "POST /v1/part-types/noise/scores", token, headers).sendall(body)
    else:
        connection = open_stream(connect(cluster), token)
        options = {"timeout_seconds": 0.2} if ending == "deadline" else {}
        connection.sendall(encode_frame(patches, "noise", **options))
    if ending != "deadline":
        # Another credential's search would count for at most 0.25 s. A search of unknown cost
        # counts for days at first, and then for almost nothing until its estimate is measured.
        while not 1 <= measure_backlog(cluster, connect, token) < 3600:
            time.sleep(0.01)
        assert admin.score_patches("noise", patches[:10]).version == 1
        assert measure_backlog(cluster, connect, token) > 1

    cpu_seconds = sum(process.cpu_times()[:2])
    if ending == "cancellation":
        connection.sendall(CANCELLATION)
    if ending in ("cancellation", "deadline"):
        assert "was stopped" in read_reply(connection)["error"]["message"]
        # A cancellation that crosses its reply does not affect the next request.
        connection.sendall(CANCELLATION + encode_frame(patches[:10], "noise"))
        assert read_reply(connection)["version"] == 1
    connection.close()
    while measure_backlog(cluster, connect, token) > 0:
        time.sleep(0.05)
    assert sum(process.cpu_times()[:2]) - cpu_seconds < 3


def test_only_a_node_may_name_another_caller(gateway_cluster, connect):
    stream = open_stream(connect(gateway_cluster), gateway_cluster.admin_token)
    caller = {"credential_id": "other", "role": "station", "subject": "s"}
    stream.sendall(encode_frame(create_noise(1, 1), "noise", caller=caller))
    assert read_reply(stream)["error"]["code"] == "authentication"
