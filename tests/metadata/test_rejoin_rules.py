"""The steps of a rejoin and of a removal whose absence only a second fault would expose."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from refbank.deployment.topology import NodeSpec
from refbank.errors import ForeignClusterError, UnavailableError
from refbank.protocol.messages import Member, PartType
from refbank.server.cluster import keys
from refbank.server.identity.label import discard_cluster_state
from refbank.server.identity.monitor import IdentityMonitor
from refbank.server.rejoin.exchange import ProgressExchange, ProgressMessage
from refbank.server.rejoin.state import StateFile


async def test_boot_counts_as_recorded_only_once_a_majority_has_synced_it(tmp_path):
    members = [Member(node_id=str(index), url=f"http://{index}") for index in range(3)]
    replies = [
        ProgressMessage(records={}, is_admitted=True, durable_boot_ids={"0": boot_id})
        for boot_id in ("previous", "previous", "current", "previous")
    ]
    transport = SimpleNamespace(request_json=AsyncMock(side_effect=replies))
    state_file = StateFile(tmp_path, "0", has_marker=False)
    exchange = ProgressExchange(members[0], transport, lambda: members, state_file)
    await exchange.wait_until_recorded("current")
    assert transport.request_json.await_count == len(replies)


async def test_stale_disk_is_recorded_locally_and_in_the_store_before_its_repair(create_cluster):
    async with create_cluster(3, "sqlite") as cluster:
        await cluster.start(*cluster.nodes)
        await cluster.kill(node := cluster.nodes[0])
        node.copy_disk()
        await cluster.start(node)
        await cluster.kill(node)
        node.restore_disk()
        node.repair_blobs = AsyncMock(side_effect=UnavailableError("a blob is missing"))
        await node.start()
        await cluster.wait_until(lambda: node.repair_blobs.await_count)
        assert StateFile(node.directory, "node-0", has_marker=False).state.progress is None
        result = await cluster.transact(node, reads=[keys.DISK_RESETS])
        assert list(result.records) == [keys.DISK_RESETS + "node-0"]


async def test_removal_needs_complete_copies_on_a_majority_and_resets_the_disk(create_cluster):
    part_type = PartType(
        name="p",
        dimension=1,
        capacity=1,
        extractor_id=None,
        epsilon=0.01,
        shard_count=1,
        group="main",
    )
    async with create_cluster(4, "sqlite") as cluster:
        await cluster.start(*cluster.nodes)
        first, second, third, _ = cluster.nodes
        await cluster.transact(first, puts={keys.PART_TYPES + "p": msgspec.json.encode(part_type)})
        second.can_repair = third.can_repair = False
        with pytest.raises(UnavailableError, match="of the 3 remaining nodes hold all blobs"):
            await first.rejoin.remove_member("node-3")
        second.can_repair = True
        await cluster.retry(lambda: first.rejoin.remove_member("node-3"))
        result = await cluster.transact(first, reads=[keys.DISK_RESETS])
        assert list(result.records) == [keys.DISK_RESETS + "node-3"]


async def test_etcd_does_not_start_on_a_log_that_has_lost_entries(create_cluster):
    """It would vote before a comparison with the other members could expose it."""
    async with create_cluster(1) as cluster:
        await cluster.start(node := cluster.nodes[0])
        await cluster.write_values(node, "committed", 3)
        await cluster.wait_for_progress(node)
        await cluster.kill(node)
        (path,) = node.directory.glob("etcd/member/wal/*.wal")
        with path.open("r+b") as file:
            file.truncate(file.read().index(b"value of committed number 2"))
        await node.start()
        await cluster.wait_until(lambda: node.is_stale or node.find_etcd())
        assert node.is_stale and not node.find_etcd()


async def test_node_refuses_a_request_for_another_cluster(create_cluster):
    async with create_cluster(1, "sqlite") as cluster:
        monitor = IdentityMonitor(cluster.nodes[0].config, Mock(catalog=Mock(identity=None)))
        monitor.check_caller(monitor.get_identity().cluster_id)
        with pytest.raises(ForeignClusterError):
            monitor.check_caller("0" * 16)


async def test_only_a_cache_loses_its_banks_when_it_joins_another_cluster(create_cluster):
    async with create_cluster([NodeSpec(), NodeSpec(storage=False)], "sqlite") as cluster:
        for node in cluster.nodes:
            (node.directory / "part-types" / "p").mkdir(parents=True)
            discard_cluster_state(node.config)
        paths = [node.directory / "part-types" / "p" for node in cluster.nodes]
        assert [path.exists() for path in paths] == [True, False]
