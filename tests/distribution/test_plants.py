"""A center and a plant of two nodes that do not score the part type."""

import asyncio
import itertools
import re
import secrets
import urllib.request
from contextlib import AsyncExitStack

import numpy as np
import pytest

from refbank.banks.local_rows import list_stored_manifests
from refbank.banks.store import read_manifest
from refbank.deployment.topology import NodeSpec
from refbank.protocol.manifests import list_replica_blobs
from refbank.server.cluster.distribution_tree import list_plant_nodes
from refbank.storage.blobs import BlobStore
from refbank.testing import LocalCluster
from refbank.testing.directories import find_part_type_directory

pytestmark = pytest.mark.timeout(900)

DIMENSION = 256
CENTER = 0


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    nodes = [NodeSpec(), *[NodeSpec(storage=False, site="plant")] * 2]
    with LocalCluster(tmp_path_factory.mktemp("cluster"), nodes=nodes) as cluster:
        yield cluster


def read_sent_bytes(cluster, index):
    headers = {"Authorization": f"Bearer {cluster.admin_token}"}
    request = urllib.request.Request(cluster.endpoints[index] + "/metrics", headers=headers)
    with urllib.request.urlopen(request, timeout=60) as response:
        text = response.read().decode()
    return float(re.search(r"^refbank_replica_sent_bytes_total (.*)", text, re.MULTILINE)[1])


class Bank:
    def __init__(self, cluster):
        self.cluster, self.client = cluster, cluster.create_client()
        self.rng, self.sequences = np.random.default_rng(0), itertools.count(1)
        self.name = f"part-{secrets.token_hex(4)}"
        part_type = self.client.create_part_type(self.name, DIMENSION, 100_000, shard_count=2)
        plant = list_plant_nodes(cluster.members, part_type, "plant")
        self.relay_index = cluster.members.index(plant[0])
        self.head = self.publish_rows(8000)

    def publish_rows(self, row_count):
        rows = self.rng.standard_normal((row_count, DIMENSION), np.float32)
        receipt = self.client.submit_contribution(
            self.name, rows, station_id="s1", sequence=next(self.sequences), skip_review=True
        )
        self.head = self.client.get_manifest(self.name, self.client.wait_until_published(receipt))
        return self.head

    def open_blobs(self, index):
        """A plant's node may not have created the directory yet."""
        name = find_part_type_directory(self.cluster.get_data_directory(CENTER), self.name).name
        return BlobStore(self.cluster.get_data_directory(index) / "part-types" / name / "blobs")

    def measure_bytes(self):
        paths = map(self.open_blobs(CENTER).get_path, list_replica_blobs(self.head))
        return sum(path.stat().st_size for path in paths)

    async def follow_head(self, directory, site="plant", subscriber_count=1):
        """Bring each subscriber's store up to the head; return the bytes that the center sent."""

        async def fetch_head(client, blobs):
            source = client.create_version_source(self.name, blobs)
            notice = await source.wait_for_head(None, 0)
            while notice.version < self.head.version:
                notice = await source.wait_for_head(notice.version, 10)
            await source.fetch_blobs([notice.digest])
            digests = list_replica_blobs(read_manifest(blobs, notice.digest))
            await source.fetch_blobs(digests)
            assert all(map(blobs.verify, digests))

        sent_bytes = read_sent_bytes(self.cluster, CENTER)
        async with AsyncExitStack() as stack, asyncio.TaskGroup() as group:
            for index in range(subscriber_count):
                client = self.cluster.create_async_client(site=site)
                await stack.enter_async_context(client)
                group.create_task(fetch_head(client, BlobStore(directory / str(index))))
        return read_sent_bytes(self.cluster, CENTER) - sent_bytes


@pytest.fixture
def bank(cluster):
    return Bank(cluster)


async def test_a_version_crosses_the_link_once_for_18_stations(bank, tmp_path):
    sent_bytes = await bank.follow_head(tmp_path, subscriber_count=18)
    assert bank.measure_bytes() <= sent_bytes < 1.02 * bank.measure_bytes()


@pytest.mark.parametrize(("site", "skips_versions"), [("plant", False), (None, True)])
async def test_a_compaction_sends_no_row_again(bank, tmp_path, site, skips_versions):
    await bank.follow_head(tmp_path, site)
    first_bases, sent_bytes, added_bytes = {shard.base for shard in bank.head.shards}, 0, 0
    while first_bases.issuperset(shard.base for shard in bank.head.shards):
        bank.publish_rows(900)
        added_bytes += 900 * 4 * DIMENSION
        if not skips_versions:
            sent_bytes += await bank.follow_head(tmp_path, site)
    sent_bytes += await bank.follow_head(tmp_path, site)
    assert added_bytes < sent_bytes < 1.3 * added_bytes


async def test_a_combined_delta_sends_no_row_again(bank, tmp_path):
    while len(bank.head.shards[0].deltas) < 32:
        bank.publish_rows(30)
    await bank.follow_head(tmp_path)
    assert len(bank.publish_rows(30).shards[0].deltas) == 2
    assert await bank.follow_head(tmp_path) < 0.2 * 32 * 30 * 4 * DIMENSION


async def test_a_plant_node_replaces_its_corrupt_copy(bank, tmp_path):
    await bank.follow_head(tmp_path / "first")
    path = bank.open_blobs(bank.relay_index).get_path(bank.head.shards[0].base)
    path.write_bytes(bytes(size := path.stat().st_size))
    assert await bank.follow_head(tmp_path / "second", subscriber_count=4) < 1.1 * (
        bank.measure_bytes() + size
    )


async def test_a_restarted_plant_node_resumes_its_download(bank, cluster, tmp_path):
    digest = bank.head.shards[0].base
    content = bank.open_blobs(CENTER).read(digest)
    cluster.kill_node(bank.relay_index)
    partial_path = bank.open_blobs(bank.relay_index).get_path(digest).with_suffix(".download")
    partial_path.write_bytes(content[:-1000])
    cluster.start_node(bank.relay_index)
    cluster.wait_until_ready()
    await wait_until_relay_is_listed(bank)
    assert await bank.follow_head(tmp_path) < 1.05 * bank.measure_bytes() - len(content)


async def wait_until_relay_is_listed(bank):
    async with bank.cluster.create_async_client(site="plant") as client:
        for url in bank.cluster.endpoints:
            path = f"/v1/part-types/{bank.name}/replica/head?site=plant"
            expected = f'"sources":[{{"url":"{bank.cluster.endpoints[bank.relay_index]}"'.encode()
            request = client._connection.transport.request_bytes
            while expected not in await request(url, "GET", path, timeout_seconds=60):
                await asyncio.sleep(0.1)


async def test_stations_use_the_next_node_and_then_the_center(bank, cluster, tmp_path):
    other_index = 3 - bank.relay_index
    try:
        cluster.kill_node(bank.relay_index)
        sent_bytes = await bank.follow_head(tmp_path / "first", subscriber_count=4)
        assert sent_bytes < 1.02 * bank.measure_bytes()
        assert list_stored_manifests(bank.open_blobs(other_index)) == [bank.head]
        cluster.kill_node(other_index)
        assert await bank.follow_head(tmp_path / "second") >= bank.measure_bytes()
    finally:
        cluster.start_node(1)
        cluster.start_node(2)
        cluster.wait_until_ready()
