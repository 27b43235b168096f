"""A station's subscriber frees each old base as soon as its replacement is loaded."""

import gc
import weakref
from types import SimpleNamespace
from unittest.mock import AsyncMock

import numpy as np

from refbank.banks.shards import write_base
from refbank.protocol.scores import ScoreQuery
from refbank.replication.memory import MemoryGuard
from refbank.replication.subscriber import Subscriber
from refbank.search import ExactIndex, search_indexes
from refbank.storage.blobs import BlobStore


class TrackingStore(BlobStore):
    def __init__(self, directory):
        super().__init__(directory)
        self.buffers = {}

    def read(self, digest):
        content = super().read(digest)
        self.buffers[digest] = weakref.ref(content.obj.base)
        return content


async def test_current_version_keeps_its_rows_on_the_new_bases(tmp_path, create_rows):
    blobs, rows = TrackingStore(tmp_path), create_rows(2000, 0)

    def create_manifest(version, id_ranges):
        ids = [np.arange(*id_range) for id_range in id_ranges]
        shards = [write_base(blobs, ExactIndex.build(rows[i], row_ids=i)) for i in ids]
        return SimpleNamespace(version=version, digest=str(version), router="", shards=shards)

    old = create_manifest(1, [(0, 900), (1000, 1900)])
    new = create_manifest(2, [(50, 950), (1050, 1950)])
    subscriber = Subscriber(tmp_path, blobs, AsyncMock(), MemoryGuard(gc.collect), rebases=True)
    subscriber.fetch_manifest = AsyncMock(side_effect=[old, new])
    subscriber.switch_version(await subscriber.load_version("1", range(2)))
    expected = search_indexes(subscriber.select_version(ScoreQuery(), range(2))[1], rows)

    await subscriber.load_version("2", range(2))
    manifest, indexes = subscriber.select_version(ScoreQuery(), range(2))
    assert manifest is old
    np.testing.assert_array_equal(search_indexes(indexes, rows), expected)
    gc.collect()
    assert [blobs.buffers[shard.base]() is None for shard in old.shards].count(True) == 1
