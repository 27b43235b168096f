"""Which shards and versions a node holds in memory and offers to a search."""

from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import numpy as np
import pytest

from refbank.banks.shard_loading import open_shard
from refbank.banks.shards import load_shard, write_base, write_delta
from refbank.errors import InvalidInputError
from refbank.replication.row_files import RowFiles
from refbank.replication.subscriber import LoadedVersion
from refbank.search import ExactIndex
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
