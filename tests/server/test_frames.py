"""The framed score protocol, over a raw socket to a real node."""

import contextlib
import json
import socket
import struct
from urllib.parse import urlsplit

import numpy as np
import pytest

from refbank.errors import InvalidInputError
from refbank.protocol.transport import NodeUnreachableError, Transport
from refbank.testing import LocalCluster

BANK = np.eye(4, dtype=np.float32)
HEADER = {"part_type": "p", "shards": [0, 1], "query": {}, "patch_count": 4}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("cluster"), 1) as cluster:
        client = cluster.create_client()
        client.create_part_type("p", dimension=4, capacity=10)
        client.wait_until_published(
            client.submit_contribution("p", BANK, station_id="s", sequence=1)
        )
        client.score_patches("p", BANK)
        yield cluster


def open_stream(cluster, token=None):
    url = urlsplit(cluster.endpoints[0])
    with socket.create_connection((url.hostname, url.port), timeout=60) as connection:
        stream = connection.makefile("rwb")
    stream.write(
        b"GET /v1/shard-scores HTTP/1.1\r\nHost: node\r\nConnection: Upgrade\r\nUpgrade: tcp\r\n"
        + f"Authorization: Bearer {token or cluster.admin_token}\r\n\r\n".encode()
    )
    stream.flush()
    assert b" 101 " in stream.readline()
    while stream.readline().strip():
        pass
    return stream


def exchange_frames(stream, header, body):
    encoded = header if isinstance(header, bytes) else json.dumps(header).encode()
    stream.write(struct.pack("<II", len(encoded), len(body)) + body + encoded)
    stream.flush()
    header_size, body_size = struct.unpack("<II", stream.read(8))
    reply_body = stream.read(body_size)
    return json.loads(stream.read(header_size)), reply_body


def test_upper_bounds_exclude_farther_rows(cluster):
    body = (2 * BANK).tobytes() + np.array([0.5, 1, 2, np.inf]).tobytes()
    with open_stream(cluster) as stream:
        reply, scores = exchange_frames(stream, HEADER | {"has_bounds": True}, body)
    assert reply["version"] == 1
    assert np.frombuffer(scores[:32], "<f8").tolist() == [np.inf, 1, 1, 1]
    assert np.frombuffer(scores[32:], "<i8").tolist() == [-1, 1, 2, 3]


@pytest.mark.parametrize(
    ("header", "body", "code"),
    [
        (b"", BANK.tobytes(), "invalid_input"),
        (b"\xff{", BANK.tobytes(), "invalid_input"),
        (HEADER, BANK.tobytes()[:-1], "invalid_input"),
        (HEADER, (BANK * np.nan).tobytes(), "invalid_input"),
        (HEADER | {"shards": [2]}, BANK.tobytes(), "invalid_input"),
        (HEADER | {"shards": []}, BANK.tobytes(), "invalid_input"),
        (HEADER | {"part_type": "../p"}, BANK.tobytes(), "invalid_input"),
        (HEADER | {"part_type": "q"}, BANK.tobytes(), "not_found"),
        (HEADER | {"query": {"min_version": 2}}, BANK.tobytes(), "unavailable"),
        (HEADER | {"has_bounds": True}, BANK.tobytes() + np.full(4, np.nan).data, "invalid_input"),
        (HEADER, BANK.tobytes() + bytes(4), "invalid_input"),
    ],
    ids=range(11),
)
def test_refusal_leaves_the_connection_usable(cluster, header, body, code):
    with open_stream(cluster) as stream:
        assert exchange_frames(stream, header, body)[0]["error"]["code"] == code
        assert exchange_frames(stream, HEADER, BANK.tobytes())[1][:32] == bytes(32)


def test_empty_frame_reports_the_backlog(cluster):
    with open_stream(cluster) as stream:
        assert exchange_frames(stream, b"", b"") == ({"backlog_seconds": 0, "is_full": False}, b"")
        assert exchange_frames(stream, HEADER, BANK.tobytes())[0]["seconds"] > 0


def test_oversized_frame_is_refused_before_its_body(cluster):
    with open_stream(cluster) as stream:
        stream.write(struct.pack("<II", 10, 2**32 - 1))
        stream.flush()
        assert stream.read() == b""
    assert cluster.create_client().score_patches("p", BANK).version == 1


def test_revocation_closes_an_open_connection(cluster):
    client = cluster.create_client()
    issued = client.create_credential("station", "s")
    with open_stream(cluster, issued.token) as stream:
        assert "error" not in exchange_frames(stream, HEADER, BANK.tobytes())[0]
        client.revoke_credential(issued.credential.credential_id)
        with contextlib.suppress(ConnectionResetError):
            assert stream.read() == b""


@pytest.mark.parametrize("uses_gateway", [False, True])
def test_each_patch_ignores_its_excluded_row(cluster, monkeypatch, uses_gateway):
    async def refuse_connection(*_):
        raise NodeUnreachableError("no frames")

    if uses_gateway:
        monkeypatch.setattr(Transport, "exchange_frames", refuse_connection)
    client = cluster.create_client()
    result = client.score_patches("p", BANK, excluded_vector_ids=[0, 0, -1, 3])
    second_distances = np.sort(np.linalg.norm(BANK[:, None] - BANK, axis=2))[:, 1]
    np.testing.assert_allclose(result.distances, second_distances * [1, 0, 0, 1], rtol=1e-6)
    result = client.score_patches("p", BANK, excluded_vector_ids=[[0, 1], [1, 0], [-1, 2], [0, 1]])
    assert result.vector_ids.tolist() == [2, 2, 0, 3]
    for invalid_ids in ([[0, 1, 2, 3], [1, 0, 3, 2]], [0], [0.5] * 4, [0] * 12):
        with pytest.raises(InvalidInputError, match=r"expected integers of shape \(4,\)"):
            client.score_patches("p", BANK, excluded_vector_ids=invalid_ids)
