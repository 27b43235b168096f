"""Versions whose shards and routers have been collected."""

from unittest.mock import AsyncMock, Mock

import pytest

from refbank.errors import UnavailableError
from refbank.protocol.manifests import decode_manifest, encode_manifest
from refbank.server.archive.archive import Archive
from refbank.server.scoring.replica import BankReplica
from refbank.server.scoring.service import ScoringService
from refbank.storage.blobs import MissingBlobError


async def create_replica(node):
    """Return a replica of a bank with two versions."""
    for seed in 1, 2:
        await node.submit_rows(seed)
        await node.publish_version()
    peers = Mock(member=node.member, list_writable=lambda _: [node.member])
    return BankReplica(node.archive, peers, 1)


def create_service(node, replica):
    host = Mock(open_replica=AsyncMock(return_value=replica))
    return ScoringService(node.coordinator, Mock(), Mock(), host, Mock(thread_count=1), Mock())


async def test_a_pinned_version_without_shards_is_rebuilt(nodes, monkeypatch):
    replica, head = await create_replica(nodes[0]), nodes[0].catalog.heads["p"]
    load_version, manifest = replica.load_version, await replica.find_manifest(1)

    async def load_head_only(digest, shards):
        if digest != head.digest:
            raise MissingBlobError(manifest.shards[0].base)
        return await load_version(digest, shards)

    replica.load_version, replica.request_old_version = load_head_only, Mock()
    part_type = Mock(group="main", settings=Mock(pinned_versions=(1,)))
    monkeypatch.setattr(Archive, "part_type", part_type)
    await replica.follow_head(head, shards=[])
    replica.request_old_version.assert_called_once_with(manifest)


async def test_a_collected_router_is_not_reported_as_corrupt(nodes):
    replica = await create_replica(nodes[0])
    for node in nodes:
        node.blobs.delete((await replica.find_manifest(1)).router)
    nodes[0].archive.fetcher.fetch_blobs = AsyncMock(side_effect=MissingBlobError("0"))
    with pytest.raises(UnavailableError, match="router of the superseded version=1"):
        await create_service(nodes[0], replica).read_version_file("p", 1, "router")


async def test_a_node_that_cannot_store_a_manifest_serves_it(nodes):
    replica = await create_replica(nodes[0])
    expected = encode_manifest(await replica.find_manifest(1))
    replica.find_manifest = AsyncMock(return_value=decode_manifest(expected))
    replica.archive.fetcher.read_locally = AsyncMock(side_effect=OSError("the disk is full"))
    encoded = await create_service(nodes[0], replica).read_version_file("p", 1, "manifest")
    assert encoded == expected
