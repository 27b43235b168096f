"""Which shards and versions a node holds in memory and offers to a search."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import numpy as np
import pytest

from refbank.banks.shard_loading import open_shard
from refbank.banks.shards import load_shard, write_base, write_delta
from refbank.errors import InvalidInputError
from refbank.replication.row_files import RowFiles
from refbank.replication.subscriber import LoadedVersion
from refbank.search import ExactIndex
from refbank.server.archive.downloader import Downloader
from refbank.server.chunks.download import NoChunksError
from refbank.server.scoring.replica import BankReplica
from refbank.storage.blobs import BlobStore


def test_version_is_searched_only_with_all_requested_shards():
    manifest = SimpleNamespace(shards=range(3), layout_digest=None)
    loaded = LoadedVersion(manifest, {shard: SimpleNamespace(index=shard) for shard in (0, 2)})
    assert loaded.get_indexes([0, 2]) == [0, 2]
    assert loaded.get_indexes([0, 1, 2]) is None
    assert loaded.get_indexes([0, 2], "another layout, whose shards have other rows") is None


async def test_current_version_never_decreases(nodes):
    heads = []
    for seed in (1, 2):
        await nodes[0].submit_rows(seed)
        await nodes[0].publish_version()
        heads.append(nodes[0].catalog.heads["p"])
    replica = BankReplica(nodes[0].archive, Mock(), 1)
    for head in reversed(heads):
        await replica.follow_head(head, shards=[])
    assert replica.current.manifest.version == 2


async def test_restarted_replica_counts_the_bases_on_its_disk(nodes):
    await nodes[0].submit_rows(1)
    await nodes[0].publish_version()
    replica, restarted = (BankReplica(nodes[0].archive, Mock(), 1) for _ in range(2))
    assert await restarted.count_stored_shards() == 0
    await replica.follow_head(nodes[0].catalog.heads["p"], shards=[])
    layouts = replica.current.manifest.shards
    assert await restarted.count_stored_shards() == len(layouts)
    for layout in layouts:
        replica.blobs.delete(layout.base)
    assert await restarted.count_stored_shards() == 0


@pytest.mark.timeout(300)
async def test_a_base_is_opened_once_while_the_next_one_arrives(nodes, monkeypatch, create_rows):
    await nodes[0].submit_rows(1)
    await nodes[0].publish_version()
    replica, has_opened = BankReplica(nodes[0].archive, Mock(), 1), asyncio.Event()
    manifest = await replica.fetch_manifest(nodes[0].catalog.heads["p"].digest)
    shards = [write_base(replica.blobs, ExactIndex.build(create_rows(9, seed))) for seed in (0, 1)]
    manifest = msgspec.structs.replace(manifest, shards=tuple(shards))
    replica.fetch_manifest = AsyncMock(return_value=manifest)
    opened_bases, open_layout = [], replica._open_shard

    async def fetch_blobs(digests):
        if manifest.shards[1].base in digests:
            await has_opened.wait()

    async def record_opening(layout, previous, thread_count=1):
        opened_bases.extend([] if previous else [layout.base])
        has_opened.set()
        return await open_layout(layout, previous, thread_count)

    monkeypatch.setattr("refbank.server.scoring.replica._MIN_OVERLAPPED_VALUE_COUNT", 0)
    replica._source, replica._open_shard = SimpleNamespace(fetch_blobs=fetch_blobs), record_opening
    loads = [replica.load_version(manifest.digest, [0, 1]) for _ in range(2)]
    first, second = await asyncio.gather(*loads)
    assert first is second and opened_bases == [shard.base for shard in shards]
    assert [shard.index.residency for shard in first.shards.values()] == ["rows", "rows"]


@pytest.mark.parametrize("release", ["0.6.0", "behind a proxy"])
async def test_a_large_blob_is_read_whole_from_a_node_that_sends_no_chunks(nodes, release):
    digest, fetcher = nodes[1].write_rows(1), nodes[2].archive.fetcher
    fetcher._sends_chunks = lambda _: release != "0.6.0"
    fetcher.chunks.fetch_blob = AsyncMock(side_effect=NoChunksError("HTTP 400"))
    fetcher._downloader, fetcher._download_whole_blob = Downloader(Mock()), AsyncMock()
    nodes[2].watch_call = lambda _, call: call
    await fetcher._download_large_blob(nodes[1].member, digest, 2**29)
    fetcher._download_whole_blob.assert_awaited_once_with(nodes[1].member, digest, None)
    assert fetcher.chunks.fetch_blob.await_count == (release != "0.6.0")


def open_row_files(blobs, layout, previous=None):
    return open_shard(RowFiles(blobs), layout, previous)


@pytest.mark.parametrize("load", [load_shard, open_row_files])
def test_shard_does_not_extend_the_shard_of_an_abandoned_draft(tmp_path, create_rows, load):
    blobs, rows, no_ids = BlobStore(tmp_path), create_rows(12, 0), np.empty(0, np.int64)
    base = write_base(blobs, ExactIndex.build(rows[:10]))
    abandoned, committed = (
        write_delta(blobs, base, rows[[index]], np.array([index]), no_ids) for index in (10, 11)
    )
    shard = load(blobs, committed, load(blobs, abandoned))
    assert shard.index.get_row_ids().tolist() == [*range(10), 11]
    with pytest.raises(InvalidInputError, match="expected row_count=12"):
        load(blobs, msgspec.structs.replace(committed, row_count=12))
