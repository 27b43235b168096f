"""The verification of chunks, their schedule, and downloads from sources with faults."""

import asyncio
import contextlib
import errno
import functools
import os
import random
import socket
import socketserver
import ssl
import sys
import threading
from types import SimpleNamespace

import numpy as np
import pytest
from blake3 import blake3

from refbank.protocol.messages import Member
from refbank.protocol.paced_writes import PacedWriter
from refbank.server.chunks import connection as chunk_connection
from refbank.server.chunks import download as chunk_download
from refbank.server.chunks.connection import ChunkSupply, SourceConnection, serve_chunks
from refbank.server.chunks.digests import ChunkLayout, ChunkTree, compute_chunk_digest
from refbank.server.chunks.download import ChunkedDownload, NoChunksError
from refbank.server.chunks.offers import ChunkOffer, ChunkOffers, is_direct_receiver, select_peers
from refbank.server.chunks.schedule import ABSENT, ChunkSchedule, compute_batch_count
from refbank.server.network import openssl
from refbank.server.network.certificates import create_authority, issue_node_certificate
from refbank.server.network.streams import PythonTlsStream, Stream
from refbank.storage.blobs import BlobStore, CorruptBlobError

pytestmark = pytest.mark.timeout(300)

CHUNK_BYTES = ChunkLayout(1).chunk_bytes
CONTENT = np.random.default_rng(0).bytes(24 * CHUNK_BYTES + 1000)
DIGEST = blake3(CONTENT).hexdigest()


def create_tree(content):
    layout = ChunkLayout(len(content))
    ranges = map(layout.get_range, range(layout.chunk_count))
    digests = [compute_chunk_digest(content[at : at + length], at) for at, length in ranges]
    return ChunkTree(len(content), b"".join(digests))


@pytest.mark.parametrize("chunk_count", [1, 2, 4, 6, 33])
@pytest.mark.parametrize("last_bytes", [1, 63, 64, 65, 1024, 1025, 17 * 1024 + 1, CHUNK_BYTES])
def test_chunk_digests_hash_to_the_digest_of_the_blob(chunk_count, last_bytes):
    content = np.random.default_rng(last_bytes).bytes(chunk_count * CHUNK_BYTES + last_bytes)
    assert create_tree(content).matches_blob(blake3(content).hexdigest())


def test_a_large_blob_has_larger_chunks():
    content = CONTENT * 30
    assert (tree := create_tree(content)).chunk_bytes > CHUNK_BYTES
    assert tree.matches_blob(blake3(content).hexdigest())


def test_only_the_right_bytes_at_the_right_index_match():
    tree, rng = create_tree(CONTENT), random.Random(0)
    for index in range(tree.chunk_count):
        offset, length = tree.get_range(index)
        chunk = bytearray(CONTENT[offset : offset + length])
        assert tree.matches_chunk(index, chunk)
        assert not tree.matches_chunk((index + 1) % tree.chunk_count, chunk)
        assert not tree.matches_chunk(index, chunk[:-1])
        chunk[rng.randrange(length)] ^= 1 << rng.randrange(8)
        assert not tree.matches_chunk(index, chunk)


def test_the_digest_pins_the_tree():
    digests = create_tree(CONTENT).chunk_digests
    assert not create_tree(b"\0" + CONTENT[1:]).matches_blob(DIGEST)
    assert not ChunkTree(len(CONTENT), digests[32:] + digests[:32]).matches_blob(DIGEST)
    assert not ChunkTree(len(CONTENT), digests[:-32]).matches_blob(DIGEST)
    assert not ChunkTree(1, bytes.fromhex(DIGEST)).matches_blob(DIGEST)


def test_a_source_is_asked_for_the_chunks_that_it_has_sent_least():
    schedule, counts = ChunkSchedule(5), bytes([3, ABSENT, 0, 7, 1])
    assert schedule.claim_chunks(counts, 2, 0.0) == [2, 4]
    assert schedule.claim_chunks(counts, 9, 0.0) == [0, 3]
    assert schedule.claim_chunks(counts, 9, 0.0) == []


def test_a_late_claim_goes_to_further_sources_at_doubling_intervals():
    schedule = ChunkSchedule(1)
    for _ in range(20):
        schedule.record_request(1.0)
    times = [now / 2 for now in range(40) if schedule.claim_chunks(b"\0", 1, now / 2)]
    assert times == [0.0, 2.5, 7.0, 15.5]


def test_only_the_missing_chunks_of_a_failed_request_are_claimed_again():
    schedule = ChunkSchedule(2)
    first, second = schedule.claim_chunks(bytes(2), 2, 0.0)
    schedule.record_chunk(first)
    schedule.release_chunks([first, second])
    assert schedule.claim_chunks(bytes(2), 2, 0.0) == [second] and not schedule.is_complete
    schedule.record_chunk(second)
    assert schedule.is_complete


def test_another_thread_never_sees_a_schedule_with_a_missing_chunk_as_complete():
    schedule, observations, previous_trace = ChunkSchedule(1), set(), sys.gettrace()

    def observe_line(*_):
        observations.add(schedule.is_complete)
        return observe_line

    sys.settrace(observe_line)
    try:
        schedule.release_chunks(schedule.claim_chunks(b"\0", 1, 0.0))
    finally:
        sys.settrace(previous_trace)
    assert observations == {False}


def test_requests_grow_on_a_fast_or_long_link_and_shrink_on_a_slow_one():
    assert compute_batch_count(4, 0.001, 0.0001) == compute_batch_count(4, 0.1, 0.05) == 8
    assert compute_batch_count(16, 0.001, 0.0001) == 16
    assert compute_batch_count(16, 2.0, 0.0001) == 1


def create_member(index, site):
    return Member(node_id=f"node-{index}", url=f"https://node-{index}", site=site, group=None)


def test_peers_connect_each_site_and_never_cross_one():
    members = [create_member(index, "ab"[index % 2]) for index in range(40)]
    for index, member in enumerate(members):
        peers = select_peers(members, member)
        assert peers[0] == members[index - 2] and member not in peers
        assert len(set(peers)) == 8 and {peer.site for peer in peers} == {member.site}


def test_of_the_receivers_that_start_together_only_the_first_read_from_storage():
    times = {create_member(index, "a"): 0.01 * index for index in range(40)}
    times |= {create_member(40, "b"): 0.5, create_member(41, "a"): 60.0}
    direct = [index for index, member in enumerate(times) if is_direct_receiver(times, member)]
    assert direct == [*range(8), 40, 41]


async def test_a_corrupt_copy_is_not_offered_but_removed(tmp_path):
    offers = ChunkOffers(blobs := BlobStore(tmp_path))
    blobs.get_path(DIGEST).write_bytes(CONTENT[:-1] + b"?")
    with pytest.raises(CorruptBlobError):
        await offers.get_offer(DIGEST, None)
    assert DIGEST not in blobs


class Source(socketserver.ThreadingTCPServer):
    """Serves the chunks of `supply`. `read_range` can have a fault."""

    daemon_threads = True

    def __init__(self, read_range, supply=None, create_stream=Stream, scheme="http"):
        super().__init__(("127.0.0.1", 0), None)
        self.url, self._create_stream = (
            f"{scheme}://127.0.0.1:{self.server_address[1]}",
            create_stream,
        )
        self.supply = supply or ChunkSupply(ChunkLayout(len(CONTENT)), is_complete=True)
        self._read_range, self.read_count, self.connection_count = read_range, 0, 0
        self.has_read = threading.Event()

    def read_range(self, offset, length):
        self.read_count += 1
        self.has_read.set()
        return self._read_range(offset, length)

    def finish_request(self, request, _):
        self.connection_count += 1
        with (
            contextlib.suppress(OSError),
            contextlib.closing(self._create_stream(request)) as stream,
        ):
            stream.start_blocking(200)
            stream.continue_handshake()
            headers, byte = b"", memoryview(bytearray(1))
            while not headers.endswith(b"\r\n\r\n"):
                stream.read_exactly(byte)
                headers += byte
            serve_chunks(stream, PacedWriter(), self.supply, self)


def read_content(offset, length):
    return CONTENT[offset : offset + length]


@pytest.fixture
def start_source():
    with contextlib.ExitStack() as stack:

        def start(*arguments, **options):
            source = stack.enter_context(Source(*arguments, **options))
            threading.Thread(target=source.serve_forever, args=(0.01,), daemon=True).start()
            stack.callback(source.shutdown)
            return source

        yield start


def create_download(directory, ca_certificate=None, *, is_direct=True):
    offer = ChunkOffer(create_tree(CONTENT), is_replica_blob=True, is_direct=is_direct)
    return ChunkedDownload(
        BlobStore(directory),
        DIGEST,
        offer,
        lambda url: SourceConnection(url, "/", {}, ca_certificate),
    )


async def run_download(download, holders, peers=()):
    try:
        await download.fetch_blob(lambda: [s.url for s in holders], [s.url for s in peers])
    finally:
        download.discard()


def start_holder_after(start_source, event):
    """Return a holder that sends nothing before `event`."""
    return start_source(lambda *extent: event.wait() and read_content(*extent))


@pytest.mark.parametrize("fault", ["wrong bytes", "silence", "half a chunk", "reset"])
async def test_a_faulty_peer_costs_only_its_chunk(tmp_path, start_source, monkeypatch, fault):
    monkeypatch.setattr(chunk_connection, "IDLE_TIMEOUT_SECONDS", 3600)
    has_ended = threading.Event()

    def read_range(offset, length):
        if fault == "reset":
            raise ConnectionResetError
        if fault == "silence":
            has_ended.wait()
        return bytes(length) if fault == "wrong bytes" else read_content(offset, length // 2)

    peer = start_source(read_range)
    holder = start_holder_after(start_source, peer.has_read)
    await run_download(create_download(tmp_path), [holder], [peer])
    has_ended.set()
    assert [path.read_bytes() for path in tmp_path.iterdir()] == [CONTENT]
    assert (peer.connection_count, peer.read_count) == (1, 1)


@pytest.mark.parametrize("have_chunks", [True, False])
async def test_storage_is_read_only_if_the_peers_send_nothing(
    tmp_path, start_source, monkeypatch, have_chunks
):
    monkeypatch.setattr(chunk_download, "_MAX_PEER_DELAY_SECONDS", 3600 if have_chunks else 0.1)
    supply = ChunkSupply(ChunkLayout(len(CONTENT)), is_complete=have_chunks)
    holder, peers = start_source(read_content), [start_source(read_content, supply) for _ in "abc"]
    await run_download(create_download(tmp_path, is_direct=False), [holder], peers)
    assert (tmp_path / DIGEST).read_bytes() == CONTENT
    assert (holder.read_count == 0) == have_chunks


async def test_a_receiver_whose_first_peers_are_all_slow_adds_another(
    tmp_path, start_source, monkeypatch
):
    monkeypatch.setattr(chunk_connection, "IDLE_TIMEOUT_SECONDS", 3600)
    monkeypatch.setattr(chunk_download, "_MAX_PEER_DELAY_SECONDS", 3600)
    monkeypatch.setattr(chunk_download, "_PEER_INTERVAL_SECONDS", 0.1)
    fast = start_source(read_content)
    peers = [*(start_holder_after(start_source, fast.has_read) for _ in range(3)), fast]
    await run_download(create_download(tmp_path, is_direct=False), [], peers)
    assert (tmp_path / DIGEST).read_bytes() == CONTENT


async def test_a_receiver_passes_chunks_on_before_it_has_all(tmp_path, start_source):
    """The holder keeps its last chunk until the second receiver has read all others."""
    holder = start_source(read_content, ChunkSupply(ChunkLayout(len(CONTENT)), is_complete=False))
    first, second = create_download(tmp_path / "first"), create_download(tmp_path / "second")
    last_index = holder.supply.layout.chunk_count - 1
    for index in range(last_index):
        holder.supply.add_chunk(index)
    with contextlib.closing(first.open_file()) as file:

        def read_range(offset, length):
            if peer.read_count >= last_index:
                holder.supply.add_chunk(last_index)
            return file.read_range(offset, length)

        peer = start_source(read_range, first.supply)
        await asyncio.gather(run_download(first, [holder]), run_download(second, [], [peer]))
    assert (tmp_path / "second" / DIGEST).read_bytes() == CONTENT
    assert holder.read_count == last_index + 1


async def test_wrong_bytes_are_neither_stored_nor_passed_on(tmp_path, start_source, monkeypatch):
    monkeypatch.setattr(chunk_download, "IDLE_TIMEOUT_SECONDS", 0.0)
    holder, download = start_source(lambda _, length: bytes(length)), create_download(tmp_path)
    monkeypatch.setattr(download, "_progressed_at", float("inf"))
    task = asyncio.create_task(run_download(download, [holder]))
    await asyncio.to_thread(holder.has_read.wait)
    download._progressed_at = 0.0
    with pytest.raises(NoChunksError, match="no node sends the missing chunks"):
        await task
    assert set(download.supply.read_send_counts()) == {ABSENT} and not list(tmp_path.iterdir())
    with pytest.raises(ConnectionError, match="absent chunk 0"):
        download.supply.record_sends([0])


async def test_a_holder_is_asked_again_after_a_failure(tmp_path, start_source):
    def read_range(*extent):
        if holder.read_count == 3:
            raise ConnectionResetError
        return read_content(*extent)

    await run_download(create_download(tmp_path), [holder := start_source(read_range)])
    assert (tmp_path / DIGEST).read_bytes() == CONTENT and holder.connection_count == 2


async def test_a_spare_peer_replaces_one_that_is_down(tmp_path, start_source):
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        port = closed.getsockname()[1]
        peers = [SimpleNamespace(url=f"http://127.0.0.1:{port}/{index}") for index in range(5)]
        await run_download(create_download(tmp_path), [], [*peers, start_source(read_content)])
    assert (tmp_path / DIGEST).read_bytes() == CONTENT


async def test_a_disk_error_ends_the_download(tmp_path, start_source, monkeypatch):
    def fail_write(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(os, "pwrite", fail_write)
    with pytest.raises(OSError, match="No space"):
        await run_download(create_download(tmp_path), [start_source(read_content)])
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("library", ["openssl", "ssl"])
@pytest.mark.parametrize(
    ("host", "certified_host", "is_trusted"),
    [
        ("127.0.0.2", "127.0.0.2", True),
        ("a.invalid", "a.invalid", True),
        ("127.0.0.2", "127.0.0.2", False),
        ("127.0.0.2", "127.0.0.3", True),
        ("a.invalid", "b.invalid", True),
    ],
)
async def test_a_source_needs_a_certificate_for_its_host(
    tmp_path, start_source, monkeypatch, library, host, certified_host, is_trusted
):
    authority = create_authority()
    node = issue_node_certificate(authority, "node", [certified_host])
    paths = tmp_path / "node.crt", tmp_path / "node.key", tmp_path / "ca.crt"
    trusted = authority if is_trusted else create_authority()
    for path, content in zip(
        paths, [node.certificate, node.private_key, trusted.certificate], strict=True
    ):
        path.write_bytes(content)
    if library == "ssl":
        monkeypatch.setattr(openssl, "_LIBRARY_NAME", "libmissing.so")
    create_stream = openssl.create_tls_factory(*paths[:2])
    assert (create_stream.func is PythonTlsStream) == (library == "ssl")
    source = start_source(read_content, create_stream=create_stream, scheme="https")
    source.url = source.url.replace("127.0.0.1", host)
    connect = functools.partial(socket.create_connection, source.server_address)
    monkeypatch.setattr(socket, "create_connection", lambda *_: connect())
    if is_trusted and host == certified_host:
        await run_download(create_download(tmp_path / "blobs", paths[2]), [source])
        assert (tmp_path / "blobs" / DIGEST).read_bytes() == CONTENT
    else:
        connection = SourceConnection(source.url, "/", {}, paths[2])
        with contextlib.closing(connection), pytest.raises((ssl.SSLError, ConnectionResetError)):
            connection.open()
