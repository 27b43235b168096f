"""The endpoints that subscribers call, and the client's source on top of them."""

import asyncio
import json
import time

import pytest

from refbank import AsyncClient, errors
from refbank.client import version_source
from refbank.protocol.manifests import decode_manifest, list_replica_blobs
from refbank.protocol.transport import NodeUnreachableError
from refbank.storage.blobs import BlobStore
from refbank.testing.directories import find_part_type_directory

PATH = "/v1/part-types/published/replica"


async def test_source_follows_the_head_and_fetches_its_blobs(
    shared_cluster, empty_part_type, create_rows, tmp_path
):
    async with shared_cluster.create_async_client() as client:
        blobs = BlobStore(tmp_path)
        source = client.create_version_source(empty_part_type, blobs)
        assert (await source.wait_for_head(None, 0)).version == 0
        waiting = asyncio.create_task(source.wait_for_head(0, 60))
        await client.submit_contribution(
            empty_part_type, create_rows(50, 0), station_id="s1", sequence=1
        )
        notice = await waiting
        while notice.version == 0:
            notice = await source.wait_for_head(0, 60)
        await source.fetch_blobs([notice.digest])
        manifest = decode_manifest(bytes(blobs.read(notice.digest)))
        assert manifest == await client.get_manifest(empty_part_type)
        assert notice.cluster == await client.get_cluster_identity()
        await source.fetch_blobs(list_replica_blobs(manifest))
        assert all(map(blobs.verify, list_replica_blobs(manifest)))
        with pytest.raises(errors.NotFoundError):
            await client.create_version_source("absent", blobs).wait_for_head(None, 0)


def test_every_node_answers_with_the_age_of_its_head(send_request, shared_cluster, published_bank):
    for index in range(shared_cluster.node_count):
        deadline, head = time.monotonic() + 60, {"age_seconds": None}
        while head["age_seconds"] is None and time.monotonic() < deadline:
            query = "?known_version=1&wait_seconds=0.2"
            head = json.loads(send_request("GET", f"{PATH}/head{query}", index=index).body)
        assert head["version"] == 1
        assert head["age_seconds"] > 0
        assert head["sources"][0]["url"] == shared_cluster.endpoints[3]  # It does not vote.


def test_only_the_blobs_of_a_replica_are_served(
    send_request, shared_cluster, admin_client, published_bank
):
    manifest = admin_client.get_manifest("published")
    offered = [*list_replica_blobs(manifest), manifest.row_changes]
    stored = BlobStore(
        find_part_type_directory(shared_cluster.get_data_directory(0), "published") / "blobs"
    )
    others = set(stored.list_digests()) - set(offered)
    assert len(others) >= 3  # the contribution, the ledger chunk and the checkpoint
    for digest in others:
        assert send_request("GET", f"{PATH}/blobs/{digest}").get_error() == (404, "not_found")
    for digest in offered:
        assert send_request("GET", f"{PATH}/blobs/{digest}", index=3).body == stored.read(digest)


def test_ranges(send_request, admin_client, published_bank):
    path = f"{PATH}/blobs/{admin_client.get_manifest('published').shards[0].base}"
    content = send_request("GET", path).body
    for header, expected in (("5-", content[5:]), ("5-9", content[5:10]), ("0-0", content[:1])):
        response = send_request("GET", path, headers={"Range": f"bytes={header}"})
        assert (response.status, response.body) == (206, expected)
    for header in (f"bytes={len(content)}-", "bytes=9-5", "bytes=-5", "rows=1-2"):
        response = send_request("GET", path, headers={"Range": header})
        assert response.get_error() == (400, "invalid_input")


async def test_an_unreachable_source_gets_only_probes_until_it_answers(
    shared_cluster, published_bank, tmp_path, monkeypatch
):
    def open_behind_firewall(url, method, path, **options):
        if url == proxy_url:
            url = shared_cluster.endpoints[0]
        elif is_blocked:
            if path != "/health":
                blocked_urls.append(url)
            raise NodeUnreachableError(f"{url} did not answer")
        return open_response(url, method, path, **options)

    monkeypatch.setattr(version_source, "_FAILURE_PENALTY_SECONDS", 0.0)
    proxy_url, is_blocked, blocked_urls = f"{shared_cluster.endpoints[0]}/proxy", True, []
    async with AsyncClient([proxy_url], shared_cluster.admin_token) as client, asyncio.timeout(120):
        open_response = client._connection.transport.open_response
        client._connection.transport.open_response = open_behind_firewall
        blobs = BlobStore(tmp_path)
        source = client.create_version_source("published", blobs)
        while not (notice := await source.wait_for_head(None, 0)).digest:
            await asyncio.sleep(0.05)
        await source.fetch_blobs([notice.digest])
        assert blocked_urls
        blocked_urls.clear()
        blobs.delete(notice.digest)
        await source.fetch_blobs([notice.digest])
        assert blocked_urls == [] and blobs.verify(notice.digest)
        is_blocked = False
        while source.head_url == proxy_url:
            await source.wait_for_head(notice.version, 0.05)
