"""A node whose budget holds the rows of only one of its banks."""

import asyncio
import shutil
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest

from refbank.banks.shards import write_base
from refbank.errors import UnavailableError
from refbank.protocol.scores import ScoreQuery
from refbank.search import ExactIndex, search_indexes
from refbank.server.cluster.catalog import Catalog
from refbank.server.scoring import residencies
from refbank.server.scoring.replica import BankReplica
from refbank.storage.blobs import BlobStore

ROWS = np.random.default_rng(0).random((2000, 64), np.float32)


async def load_replica(directory):
    blobs, origin = BlobStore(directory / "blobs"), BlobStore(directory / "origin")
    layout = write_base(origin, ExactIndex.build(ROWS))

    async def fetch_blobs(digests):
        for digest in digests:
            shutil.copy(origin.get_path(digest), blobs.get_path(digest))

    archive = Mock(
        store=Mock(directory=directory, blobs=blobs), fetcher=Mock(fetch_blobs=fetch_blobs)
    )
    archive.coordinator.catalog = Catalog(directory / "catalog", [])
    replica = BankReplica(archive, Mock(), 1)
    manifest = Mock(version=1, digest="1", shards=(layout,))
    replica.switch_version(await replica.load_layouts(manifest, {0: layout}))
    return replica


def search_replica(replica):
    return search_indexes(replica.select_version(ScoreQuery(), [0])[1], ROWS[:50])[1].tolist()


async def test_rows_follow_the_demand(tmp_path, monkeypatch):
    monkeypatch.setattr(residencies, "_PLAN_INTERVAL_SECONDS", 0.0)
    replicas = {name: await load_replica(tmp_path / name) for name in "ab"}
    catalog = SimpleNamespace(
        part_types=dict.fromkeys(replicas, SimpleNamespace(dimension=64, shard_count=1)),
        heads=dict.fromkeys(replicas, SimpleNamespace(row_count=len(ROWS))),
    )
    manager, sizes = (
        residencies.ResidencyManager(catalog),
        replicas["a"].current.shards[0].byte_counts,
    )
    budget_bytes = 1.5 * sizes["rows"] + 0.5 * sizes["codes"]
    for busy, idle in ("ab", "ba"):
        async with asyncio.timeout(120):
            while [replicas[name].get_residency() == "rows" for name in (busy, idle)] != [1, 0]:
                assert search_replica(replicas[busy]) == list(range(50))
                manager.update_residencies(replicas, dict.fromkeys(replicas, (0,)), budget_bytes)
                await asyncio.sleep(0.01)
        assert sum(replica.count_bytes() for replica in replicas.values()) <= budget_bytes
        assert search_replica(replicas[idle]) == list(range(50))


async def test_node_refuses_damaged_rows_and_fetches_them_again(tmp_path):
    replica = await load_replica(tmp_path)
    await replica.change_residency("codes")
    (path,) = replica.blobs.directory.iterdir()
    path.write_bytes(b"\1" * path.stat().st_size)
    with pytest.raises(UnavailableError, match="corrupt"):
        search_replica(replica)
    replica.start_repair()
    await asyncio.gather(*replica._loads.tasks.values())
    assert search_replica(replica) == list(range(50))
