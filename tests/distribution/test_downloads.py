"""Transfers from nodes that fail or lie."""

import contextlib

import msgspec
import numpy as np
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from blake3 import blake3

from refbank.banks.local_rows import HEADER_BYTES
from refbank.banks.shards import build_base, write_base, write_delta
from refbank.client import version_source
from refbank.errors import UnavailableError
from refbank.protocol.connection import Connection
from refbank.protocol.identity import CLUSTER_HEADER, ClusterIdentity, encode_identity
from refbank.protocol.manifests import Manifest, ShardLayout, encode_manifest
from refbank.protocol.messages import PartType
from refbank.protocol.replication import Source
from refbank.replication import reconstruction
from refbank.search.cpu.format.derived_arrays import derive_arrays
from refbank.server.distribution.sender import parse_range
from refbank.storage.blobs import BlobStore

CONTENT = np.random.default_rng(0).bytes(3_000_000)
DIGEST = blake3(CONTENT).hexdigest()
PART_TYPE = PartType(
    name="door",
    dimension=64,
    capacity=1000,
    extractor_id=None,
    epsilon=0.002,
    shard_count=1,
    group="main",
)


class MockNode:
    def __init__(self, content=CONTENT, *, cut_after=None, claimed_size=None):
        self.content, self.cut_after, self.claimed_size = content, cut_after, claimed_size
        self.sent_bytes, self.refusal_count = 0, 0

    async def send_blob(self, request):
        if self.refusal_count:
            self.refusal_count -= 1
            return web.json_response({"code": "unavailable", "message": "no link"}, status=503)
        size = len(self.content)
        try:
            start, stop = parse_range(request.headers["Range"], size)
        except ValueError as error:
            return web.json_response({"code": "invalid_input", "message": str(error)}, status=400)
        headers = {"Content-Range": f"bytes {start}-{stop - 1}/{self.claimed_size or size}"}
        response = web.StreamResponse(status=206, headers=headers)
        response.content_length = stop - start
        await response.prepare(request)
        body = self.content[start:stop][: self.cut_after]
        self.sent_bytes += len(body)
        await response.write(body)
        if len(body) < stop - start:
            request.transport.close()
        return response


async def add_cluster_header(_, response):
    identity = ClusterIdentity(cluster_id="a", created_at_ms=1)
    response.headers[CLUSTER_HEADER] = encode_identity(identity)


@contextlib.asynccontextmanager
async def open_source(blobs, **nodes_by_site):
    """Yield the source of a station at the site `plant`, which has already learned a head."""
    async with contextlib.AsyncExitStack() as stack:
        sources = []
        for site, node in nodes_by_site.items():
            application = web.Application()
            application.router.add_get("/{path:.*}", node.send_blob)
            application.on_response_prepare.append(add_cluster_header)
            server = await stack.enter_async_context(TestServer(application))
            sources.append(Source(str(server.make_url("")), site))
        connection = Connection([sources[0].url], "token", None)
        stack.push_async_callback(connection.close)
        source = version_source.ClusterVersionSource(connection, "door", blobs, "plant")
        source._head = type("Head", (), {"sources": sources, "part_type": PART_TYPE, "digest": ""})
        yield source


@pytest.fixture
def blobs(tmp_path):
    return BlobStore(tmp_path / "blobs")


async def test_a_transfer_resumes_after_a_cut_and_a_restart(blobs):
    async with open_source(blobs, center=(first := MockNode(cut_after=2_000_000))) as source:
        with pytest.raises(UnavailableError):
            await source.fetch_blobs([DIGEST])
    kept_bytes = blobs.get_path(DIGEST).with_suffix(".download").stat().st_size
    assert 0 < kept_bytes <= first.sent_bytes
    async with open_source(blobs, plant=(second := MockNode())) as source:
        await source.fetch_blobs([DIGEST])
    assert blobs.read(DIGEST) == CONTENT
    assert second.sent_bytes == HEADER_BYTES + len(CONTENT) - kept_bytes + 1
    assert [path.name for path in blobs.directory.iterdir()] == [DIGEST]


@pytest.mark.parametrize(
    "node_options",
    [
        {"content": CONTENT[:-1] + b"x"},
        {"content": CONTENT[:1000]},
        {"content": CONTENT + b"x"},
        {"claimed_size": 10**14},
    ],
)
async def test_wrong_bytes_are_discarded_and_their_node_is_avoided(blobs, node_options):
    async with open_source(
        blobs, plant=(plant := MockNode(**node_options)), center=MockNode()
    ) as source:
        await source.fetch_blobs([DIGEST])
        assert blobs.read(DIGEST) == CONTENT
        blobs.delete(DIGEST)
        plant.sent_bytes = 0
        await source.fetch_blobs([DIGEST])
        assert plant.sent_bytes == 0


async def test_a_base_from_before_a_shrink_may_exceed_the_capacity(blobs):
    fields = {field.name: 1 for field in msgspec.structs.fields(Manifest) if field.required}
    texts = "part_type", "previous_digest", "rows_digest", "ledger", "row_changes", "router"
    fields |= dict.fromkeys(texts, "") | dict.fromkeys(("level_radii", "shards", "checkpoint"), ())
    manifest = Manifest(**fields | {"vector_count": 2_000_000})
    async with open_source(blobs, center=MockNode(claimed_size=2_000_000 * 64 * 4)) as source:
        source._head.digest = blobs.write([encode_manifest(manifest)])
        await source.fetch_blobs([DIGEST])
    assert blobs.read(DIGEST) == CONTENT


@pytest.mark.parametrize("partial", [bytes(1000), CONTENT + b"xx", CONTENT])
async def test_a_bad_partial_file_is_not_blamed_on_the_plant_node(blobs, partial):
    blobs.get_path(DIGEST).with_suffix(".download").write_bytes(partial)
    async with open_source(blobs, plant=MockNode(), center=(center := MockNode())) as source:
        await source.fetch_blobs([DIGEST])
    assert (blobs.read(DIGEST), center.sent_bytes) == (CONTENT, 0)


async def test_a_brief_failure_of_the_plant_node_sends_nothing_over_the_link(blobs, monkeypatch):
    monkeypatch.setattr(version_source, "_SITE_RETRY_SECONDS", 600)
    plant, center = MockNode(cut_after=2_000_000), MockNode()
    plant.refusal_count = 1
    async with open_source(blobs, plant=plant, center=center) as source:
        await source.fetch_blobs([DIGEST])
    assert (blobs.read(DIGEST), center.sent_bytes) == (CONTENT, 0)


@pytest.mark.parametrize(
    "fault",
    [None, "station", "nearby", "other training", "other encoding", "corrupt local row", "crash"],
)
async def test_a_base_is_made_from_local_rows(blobs, tmp_path, monkeypatch, fault):
    async def report_old_bases(self):
        return True

    rows = np.random.default_rng(0).standard_normal((3000, 256), np.float32)
    ids, center_blobs = np.arange(len(rows)), BlobStore(tmp_path / "center")
    old = write_base(blobs, build_base(rows.__getitem__, ids[:2500], ids[:9], 1))
    delta = write_delta(blobs, old, rows[2500:], ids[2500:], ids[:100]).deltas[0]
    digest = write_base(
        center_blobs, build_base(rows.__getitem__, ids[100:], ids[::5], 2), ids[::5]
    ).base
    monkeypatch.setattr(reconstruction.Reconstructor, "_fetch_skipped_deltas", report_old_bases)
    if fault == "other training":
        monkeypatch.setattr(
            reconstruction, "build_base", lambda read, ids, *rest: build_base(read, ids[1:], *rest)
        )
    elif fault == "other encoding":
        monkeypatch.setattr(
            reconstruction,
            "derive_arrays",
            lambda *arguments: {n: array + 1 for n, array in derive_arrays(*arguments).items()},
        )
    elif fault == "corrupt local row":
        content = bytearray(blobs.read(delta))
        content[5000] ^= 1
        blobs.get_path(delta).write_bytes(content)
    center = MockNode(bytes(center_blobs.read(digest)))
    if fault == "crash":  # in the middle of the computed codes
        blobs.get_path(digest).with_suffix(".download").write_bytes(center.content[:300_001])
    async with open_source(blobs, **{"plant" if fault == "nearby" else "center": center}) as source:
        if fault in (None, "other training"):  # A plant's node has threads for a rebuild.
            source._reconstructor._thread_count = 1
        await source.fetch_blobs([digest])
    assert blobs.verify(digest)
    code_bytes = len(center.content) - rows[100:].nbytes
    expected_bytes = {
        "nearby": code_bytes,
        "other encoding": code_bytes,
        "corrupt local row": len(center.content),
    }.get(fault, 0)
    assert expected_bytes < center.sent_bytes < expected_bytes + 0.1 * code_bytes


async def test_a_delta_reuses_a_run_of_local_rows_beside_scattered_ones(blobs, tmp_path):
    rows = np.random.default_rng(0).standard_normal((4000, 256), np.float32)
    ids, center_blobs = np.arange(len(rows)), BlobStore(tmp_path / "center")
    layout = ShardLayout(base=DIGEST, row_count=0, base_row_count=0)
    local_ids = np.append(ids[:1000:2], ids[1000:3000])
    write_delta(blobs, layout, rows[local_ids], local_ids, ids[:0])
    (digest,) = write_delta(center_blobs, layout, rows, ids, ids[:0]).deltas
    center = MockNode(bytes(center_blobs.read(digest)))
    async with open_source(blobs, center=center) as source:
        await source.fetch_blobs([digest])
    assert blobs.verify(digest)
    assert center.sent_bytes < 0.55 * len(center.content)
