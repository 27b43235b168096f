"""A storage node, three scoring nodes at its site and one in a plant exchange a bank's bases."""

import contextlib
import functools

import msgspec
import numpy as np
import pytest

from refbank.deployment.topology import NodeSpec
from refbank.errors import AuthenticationError, NotFoundError
from refbank.protocol.messages import PartTypeSettings
from refbank.protocol.node_tokens import Audience
from refbank.protocol.transport import Transport
from refbank.server.chunks.connection import CHUNKS_PATH, SourceConnection
from refbank.server.chunks.offers import OFFER_PATH, ChunkOffer
from refbank.server.cluster.catalog import FEATURE_LEVEL
from refbank.server.cluster.features import FEATURE_LEVEL_HEADER
from refbank.server.config import read_node_config
from refbank.storage.blobs import BlobStore
from refbank.testing import LocalCluster
from refbank.testing.directories import find_part_type_directory
from refbank.testing.waiting import wait_until

pytestmark = pytest.mark.timeout(900)

STORAGE_INDEX, CENTRAL_INDICES, PLANT_INDEX = 0, (1, 2, 3), 4
ROWS = np.random.default_rng(0).standard_normal((10_000, 256), np.float32)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    nodes = [NodeSpec(scoring=False), *[NodeSpec(storage=False)] * 3]
    nodes.append(NodeSpec(storage=False, site="plant"))
    with LocalCluster(tmp_path_factory.mktemp("cluster"), nodes=nodes) as cluster:
        client = cluster.create_client()
        client.create_part_type("door", 256, len(ROWS))
        client.configure_part_type("door", PartTypeSettings(replica_count=3, sites=("plant",)))
        receipt = client.submit_contribution(
            "door", ROWS, station_id="s1", sequence=1, skip_review=True
        )
        cluster.manifest = client.get_manifest("door", client.wait_until_published(receipt))
        yield cluster


def open_blobs(cluster, index):
    name = find_part_type_directory(cluster.get_data_directory(STORAGE_INDEX), "door").name
    return BlobStore(cluster.get_data_directory(index) / "part-types" / name / "blobs")


def create_headers(cluster, caller_index, url):
    receiver = next(member for member in cluster.members if member.url == url)
    keyring = read_node_config(cluster.get_config_path(caller_index)).read_keyring()
    headers = keyring.create_headers(Audience(receiver.node_id, url))
    return {**headers, FEATURE_LEVEL_HEADER: str(FEATURE_LEVEL)}


async def fetch_offer(cluster, caller_index, source_index, digest):
    transport = Transport(functools.partial(create_headers, cluster, caller_index))
    path = OFFER_PATH.format(part_type="door", digest=digest)
    try:
        url = cluster.endpoints[source_index]
        body = await transport.request_bytes(url, "GET", path, timeout_seconds=120)
    finally:
        await transport.close()
    return msgspec.json.decode(body, type=ChunkOffer)


def read_first_bytes(cluster, source_index, digest, size, headers=None):
    url = cluster.endpoints[source_index]
    path = CHUNKS_PATH.format(part_type="door", digest=digest) + f"?size={size}"
    headers = headers or create_headers(cluster, CENTRAL_INDICES[0], url)
    with contextlib.closing(SourceConnection(url, path, headers, None)) as connection:
        connection.open()
        connection.send_request([0])
        return connection.read_bytes(1000)


def test_replicas_download_the_bases_in_chunks_and_answer_exactly(cluster):
    for index in CENTRAL_INDICES:
        for shard in cluster.manifest.shards:
            line = f'"downloaded a blob in chunks","digest":"{shard.base}"'
            wait_until(lambda: line in cluster.get_log_path(index).read_text())  # noqa: B023
            assert open_blobs(cluster, index).verify(shard.base)
    patches = ROWS[:20] + np.float32(0.25)
    expected = [np.linalg.norm(np.float64(ROWS) - patch, axis=1).min() for patch in patches]
    result = cluster.create_client().score_patches("door", patches, timeout_seconds=120)
    np.testing.assert_allclose(result.distances, expected, rtol=1e-6)


def test_a_scoring_node_passes_a_base_on_to_nodes_only(cluster):
    digest, index = cluster.manifest.shards[0].base, CENTRAL_INDICES[1]
    wait_until(lambda: digest in open_blobs(cluster, index))
    content = open_blobs(cluster, STORAGE_INDEX).read(digest)
    assert read_first_bytes(cluster, index, digest, len(content)) == content[:1000]
    token = cluster.create_client().create_credential("reader", "r").token
    with pytest.raises(ConnectionRefusedError, match="401"):
        read_first_bytes(cluster, index, digest, len(content), {"Authorization": f"Bearer {token}"})
    with pytest.raises(ConnectionRefusedError, match="404"):
        read_first_bytes(cluster, index, digest, len(content) + 1)


async def test_a_plant_is_no_peer_of_the_center(cluster):
    digest = cluster.manifest.shards[0].base
    for index in (*CENTRAL_INDICES, PLANT_INDEX):
        offer = await fetch_offer(cluster, index, STORAGE_INDEX, digest)
    assert offer.peer_ids == () and offer.tree.matches_blob(digest)
    offer = await fetch_offer(cluster, CENTRAL_INDICES[0], STORAGE_INDEX, digest)
    assert cluster.members[PLANT_INDEX].node_id not in offer.peer_ids
    with pytest.raises(NotFoundError, match="offers no chunk digests"):
        await fetch_offer(cluster, CENTRAL_INDICES[0], PLANT_INDEX, digest)


async def test_a_scoring_node_gets_no_chunk_of_an_upload(cluster):
    blobs = open_blobs(cluster, STORAGE_INDEX)
    digest = max(
        set(blobs.list_digests()) - {*cluster.manifest.list_blobs()}, key=blobs.measure_blob
    )
    size = blobs.measure_blob(digest)
    assert size > ROWS.nbytes
    with pytest.raises(AuthenticationError, match="which no replica needs"):
        await fetch_offer(cluster, CENTRAL_INDICES[0], STORAGE_INDEX, digest)
    with pytest.raises(ConnectionRefusedError, match="401"):
        read_first_bytes(cluster, STORAGE_INDEX, digest, size)
