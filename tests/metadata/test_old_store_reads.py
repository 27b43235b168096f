"""A returning voter reads its old etcd directory despite corrupt values and a lack of resources."""

import asyncio
import errno
import os
import shutil
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from refbank.errors import UnavailableError
from refbank.protocol.ledger import Retraction
from refbank.server.cluster import keys
from refbank.server.etcd import offline_store, process
from refbank.server.identity.store import confine_store
from refbank.server.ingest import lost_decisions

RETRACTIONS = [
    Retraction(contribution_id=digit * 32, retracted_by="a", reason=reason, retracted_at=0.0)
    for digit, reason in (("0", "scratched surface"), ("1", "dented surface"))
]


async def write_old_store(cluster):
    await cluster.start(node := cluster.nodes[0])
    puts = {
        keys.format_unmatched_key("p", item.contribution_id): msgspec.json.encode(item)
        for item in RETRACTIONS
    }
    puts |= {keys.EPOCH: b"1", keys.MEMBERS: msgspec.json.encode(cluster.members)}
    await confine_store(node.store, node.config).transact(puts=puts)
    # Hashing commits the writes to the database file.
    await node.rejoin._etcd_member._etcd.post_request("maintenance/hash", {})
    await cluster.kill(node)


@pytest.fixture
def voter(create_cluster):
    """A stopped node whose store has RETRACTIONS, which a recovered cluster lacks."""
    cluster, catalog = create_cluster(1), SimpleNamespace(part_types={}, tombstones={})
    catalog.position, config = (5, 1), cluster.nodes[0].config
    archives, entries = AsyncMock(list_stored_names=list), []
    archive = archives.open_directory.return_value
    archive.coordinator.transact.return_value.records = {}
    archive.copies.write_entries = entries.extend
    coordinator = AsyncMock(catalog=catalog)
    coordinator.transact.return_value.records = {}
    decisions = lost_decisions.LostDecisions(config, coordinator, archives)

    async def repeat_retractions():
        await decisions.repeat_decisions()
        return entries

    database_path = config.data_directory / "etcd/member/snap/db"
    with asyncio.Runner() as runner:
        try:
            runner.run(write_old_store(cluster))
            yield SimpleNamespace(
                repeat_retractions=repeat_retractions, database_path=database_path
            )
        finally:
            runner.run(cluster.__aexit__())


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        (b"scratched surface", RETRACTIONS[1:]),
        (keys.EPOCH.encode(), RETRACTIONS),
        (keys.CLUSTER_ID.encode(), RETRACTIONS),
    ],
    ids=["value", "epoch", "cluster ID"],
)
async def test_a_corrupt_record_loses_no_other(voter, text, expected):
    content = voter.database_path.read_bytes()
    assert text in content
    voter.database_path.write_bytes(content.replace(text, text[:-1] + b"#"))
    assert await voter.repeat_retractions() == expected


async def test_an_unreadable_database_is_skipped(voter):
    voter.database_path.write_bytes(b"\xff" * voter.database_path.stat().st_size)
    assert await voter.repeat_retractions() == []


@pytest.mark.parametrize("fault", ["copy", "etcd"])
async def test_a_lack_of_file_descriptors_is_not_corruption(voter, monkeypatch, fault):
    message = os.strerror(errno.EMFILE)
    with monkeypatch.context() as patch:
        if fault == "copy":
            patch.setattr(shutil, "copyfile", Mock(side_effect=OSError(errno.EMFILE, message)))
        else:
            command = ["sh", "-c", f"echo {message}; exit 1"]
            patch.setattr(process, "get_launcher_command", lambda: command)
        for _ in range(10):
            with pytest.raises(UnavailableError, match=message):
                await voter.repeat_retractions()
    assert await voter.repeat_retractions() == RETRACTIONS


async def test_a_slow_start_of_etcd_gets_a_longer_timeout(voter, monkeypatch):
    wait_until_serving = offline_store._wait_until_serving

    async def delay_start(etcd, store, timeout_seconds):
        """Simulate a start that takes 100 s."""
        await wait_until_serving(etcd, store, timeout_seconds if timeout_seconds > 100 else 0.0)

    monkeypatch.setattr(offline_store, "_wait_until_serving", delay_start)
    assert await voter.repeat_retractions() == RETRACTIONS
