"""Credits, announcements and grants between a real node and its callers."""

import asyncio
import contextlib
import json
import socket
import struct
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import numpy as np
import pytest

from refbank.protocol.frames import BARE_PREFIX, FrameStream
from refbank.protocol.npy import encode_array
from refbank.testing import LocalCluster
from refbank.testing.waiting import wait_until

RNG = np.random.default_rng(0)
BANK, PART = (RNG.normal(size=(count, 64)).astype(np.float32) for count in (50, 400))
DISTANCES = np.linalg.norm(np.float64(PART)[:, None] - BANK, axis=2).min(axis=1)
HEADER = {"part_type": "p", "shards": [0, 1], "query": {}, "patch_count": len(PART)}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("cluster"), 1) as cluster:
        client = cluster.create_client()
        client.create_part_type("p", dimension=64, capacity=100)
        receipt = client.submit_contribution("p", BANK, station_id="s", sequence=1)
        client.wait_until_published(receipt)
        client.score_patches("p", BANK)
        yield cluster


def send_request_head(cluster, first_line, headers):
    url = urlsplit(cluster.endpoints[0])
    with socket.create_connection((url.hostname, url.port), timeout=60) as connection:
        stream = connection.makefile("rwb")
    headers |= {"Host": "node", "Authorization": f"Bearer {cluster.admin_token}"}
    lines = [first_line, *(f"{name}: {value}" for name, value in headers.items()), "", ""]
    stream.write("\r\n".join(lines).encode())
    stream.flush()
    return stream


def read_response_head(stream):
    status, headers = int(stream.readline().split()[1]), {}
    while line := stream.readline().decode().strip():
        name, _, headers[name] = line.partition(": ")
    return status, headers


@contextlib.contextmanager
def open_stream(cluster, version=3, sender="a"):
    headers = {"Connection": "Upgrade", "Upgrade": "tcp", "Refbank-Frame-Version": version}
    headers["Refbank-Sender"] = sender
    with send_request_head(cluster, "GET /v1/shard-scores HTTP/1.1", headers) as stream:
        assert read_response_head(stream)[0] == 101
        yield stream


def exchange_frames(stream, header, body=b""):
    encoded = json.dumps(header).encode()
    stream.write(struct.pack("<II", len(encoded), len(body)) + body + encoded)
    stream.flush()
    while (prefix := stream.read(8)) == BARE_PREFIX:  # a keepalive
        pass
    header_size, body_size = struct.unpack("<II", prefix)
    reply_body = stream.read(body_size)
    return json.loads(stream.read(header_size)), reply_body


def test_granted_request_is_scored_exactly(cluster):
    with open_stream(cluster) as stream:
        assert exchange_frames(stream, HEADER) == ({"is_granted": True}, b"")
        reply, body = exchange_frames(stream, HEADER, PART.tobytes())
    assert reply["version"] == 1
    np.testing.assert_allclose(np.frombuffer(body, "<f8", len(PART)), DISTANCES, rtol=1e-6)


@pytest.mark.parametrize(
    ("fields", "code"),
    [
        ({"query": {"min_version": 2}}, "unavailable"),
        ({"part_type": "q"}, "not_found"),
        ({"shards": [2]}, "invalid_input"),
        ({"patch_count": 2**40}, "invalid_input"),
    ],
)
def test_request_that_would_fail_is_refused_at_its_announcement(cluster, fields, code):
    with open_stream(cluster) as stream:
        assert exchange_frames(stream, HEADER | fields)[0]["error"]["code"] == code
        assert exchange_frames(stream, HEADER)[0] == {"is_granted": True}


def test_caller_of_version_2_gets_neither_credit_nor_grant(cluster):
    with open_stream(cluster, 2) as stream:
        assert "credit" not in exchange_frames(stream, HEADER, PART.tobytes())[0]
        assert exchange_frames(stream, HEADER)[0]["error"]["code"] == "invalid_input"


def test_unused_grants_block_nobody(cluster):
    with contextlib.ExitStack() as stack:
        streams = [stack.enter_context(open_stream(cluster, 3, index)) for index in range(5)]
        for stream in streams:  # Each one alone fills the window.
            assert exchange_frames(stream, HEADER | {"patch_count": 4096})[0]["is_granted"]
        result = cluster.create_client().score_patches("p", PART)
        np.testing.assert_allclose(result.distances, DISTANCES, rtol=1e-6)
        streams[0].write(BARE_PREFIX)  # It returns the grant.
        assert exchange_frames(streams[0], HEADER, PART.tobytes())[0]["version"] == 1


def test_client_announces_only_a_part_beyond_its_credit(cluster, monkeypatch):
    body_sizes, write_frame = [], FrameStream.write_frame

    def record_frame(self, header, body=()):
        if header.startswith(b"{"):  # Others are probes.
            body_sizes.append(sum(map(len, body)))
        write_frame(self, header, body)

    def list_body_sizes(patches):
        body_sizes.clear()
        client.score_patches("p", patches, priority="live")
        return body_sizes

    monkeypatch.setattr(FrameStream, "write_frame", record_frame)
    client, large_part = cluster.create_client(), np.tile(PART, (10, 2)).reshape(-1, 64)
    wait_until(lambda: list_body_sizes(PART) == [PART.nbytes])
    assert list_body_sizes(large_part) == [0, large_part.nbytes]
    assert list_body_sizes(PART[:8]) == [PART[:8].nbytes]


async def test_cancelled_announcements_leave_the_connections_usable(cluster):
    async with cluster.create_async_client() as client:
        large_part = np.tile(PART, (11, 1))
        for step_count in range(0, 200, 5):
            call = asyncio.create_task(client.score_patches("p", large_part))
            for _ in range(step_count):
                await asyncio.sleep(0)
            call.cancel()
            await asyncio.gather(call, return_exceptions=True)
            result = await client.score_patches("p", PART, priority="background")
            np.testing.assert_allclose(result.distances, DISTANCES, rtol=1e-6)


def test_concurrent_parts_get_their_own_answers(cluster):
    client = cluster.create_client()

    def check_part(shift):
        result = client.score_patches("p", np.roll(PART, shift, 0), priority="background")
        np.testing.assert_allclose(result.distances, np.roll(DISTANCES, shift), rtol=1e-6)

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(check_part, range(200)))


def test_http_request_announces_its_body_with_expect(cluster):
    body = b"".join(encode_array(PART))
    headers = {"Content-Length": len(body), "Expect": "100-continue"}
    first_line = "POST /v1/part-types/p/scores?format=json HTTP/1.1"
    with send_request_head(cluster, first_line, headers) as stream:
        assert read_response_head(stream)[0] == 100
        stream.write(body)
        stream.flush()
        status, response_headers = read_response_head(stream)
        response = json.loads(stream.read(int(response_headers["Content-Length"])))
    assert status == 200
    np.testing.assert_allclose(response["distances"], DISTANCES, rtol=1e-6)
