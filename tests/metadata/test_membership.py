import msgspec
import pytest

from refbank.deployment.topology import NodeSpec
from refbank.errors import ConflictError, InvalidInputError, UnavailableError
from refbank.protocol.messages import PartType
from refbank.server.cluster import keys
from refbank.server.etcd import member as etcd_member
from refbank.server.etcd.cluster import EtcdCluster
from refbank.server.membership import rejoin as admission

BOTH_STORES = pytest.mark.parametrize("metadata", ["sqlite", "etcd"])


async def add_node(cluster, through, **fields):
    node = cluster.create_node(**fields)
    for _ in range(2):
        await cluster.retry(lambda: through.rejoin.add_member(node.config.member))
    await cluster.refresh_members(through)
    return node


async def remove_node(cluster, through, node):
    for _ in range(2):
        await cluster.retry(lambda: through.rejoin.remove_member(node.config.node_id))
    await cluster.refresh_members(through)


async def create_part_type(cluster, node):
    part_type = PartType(
        name="a",
        dimension=1,
        capacity=1,
        extractor_id=None,
        epsilon=0.01,
        shard_count=1,
        group="main",
    )
    await cluster.transact(node, puts={keys.PART_TYPES + "a": msgspec.json.encode(part_type)})


@BOTH_STORES
async def test_one_node_grows_to_three_and_is_removed(create_cluster, metadata):
    async with create_cluster(1, metadata) as cluster:
        await cluster.start(first := cluster.nodes[0])
        values = await cluster.write_values(first, "committed")
        for _ in range(2):
            await cluster.start(node := await add_node(cluster, first))
            assert node.repair_count == 1
        await remove_node(cluster, first, first)
        await cluster.kill(first)
        assert [member.node_id for member in cluster.members] == ["node-1", "node-2"]
        await cluster.check_values(values, *cluster.nodes[1:])
        if metadata == "etcd":
            assert len(await cluster.list_etcd_members(node)) == 2


@BOTH_STORES
async def test_unsafe_changes_are_refused(create_cluster, metadata):
    async with create_cluster(3, metadata) as cluster:
        await cluster.start(*cluster.nodes)
        node, live, dead = cluster.nodes
        await create_part_type(cluster, node)
        await cluster.kill(dead)
        await cluster.transact(node)
        new = cluster.create_node().config.member
        with pytest.raises(ConflictError, match="1 of 2 are up"):
            await node.rejoin.remove_member(live.config.node_id)
        with pytest.raises(ConflictError, match="first start or remove node-2"):
            await node.rejoin.add_member(new)
        for changes in ({"node_id": "node-1"}, {"url": live.config.member.url}):
            with pytest.raises(ConflictError, match="same node_id or URL"):
                await node.rejoin.add_member(msgspec.structs.replace(new, **changes))
        for changes in ({"url": "127.0.0.1"}, {"url": new.url + "/path"}, {"group": None}):
            with pytest.raises(InvalidInputError):
                await node.rejoin.add_member(msgspec.structs.replace(new, **changes))
        for changes in ({"node_id": "Node-1"}, {"group": "Main"}, {"site": "MAIN"}):
            with pytest.raises(InvalidInputError, match="only by case"):
                await node.rejoin.add_member(msgspec.structs.replace(new, **changes))
        live.can_repair = False
        with pytest.raises(UnavailableError, match="only 1 of the 2 remaining"):
            await node.rejoin.remove_member(dead.config.node_id)
        assert not (await cluster.transact(node, reads=[keys.MEMBERS])).records

        live.can_repair = True
        await remove_node(cluster, node, dead)
        await remove_node(cluster, node, live)
        with pytest.raises(ConflictError, match="0 of 0"):
            await node.rejoin.remove_member(node.config.node_id)


async def test_no_node_is_removed_for_a_replacement_that_could_not_be_added(create_cluster):
    async with create_cluster(4, "sqlite") as cluster:
        await cluster.start(*cluster.nodes)
        await cluster.kill(cluster.nodes[3])
        with pytest.raises(UnavailableError, match="first start or remove node-3"):
            await cluster.nodes[0].rejoin.remove_member("node-1", is_replaced=True)


async def test_a_used_group_shrinks_only_for_a_replacement_or_a_failed_node(create_cluster):
    specs = [NodeSpec(group="voters")] * 3 + [NodeSpec(voting=False)] * 3
    for is_failed in (False, True):
        async with create_cluster(specs, "sqlite") as cluster:
            await cluster.start(*cluster.nodes)
            node, removed = cluster.nodes[0], cluster.nodes[5]
            await create_part_type(cluster, node)
            with pytest.raises(ConflictError, match="group='main' with node_count=2"):
                await node.rejoin.remove_member("node-5")
            if is_failed:
                await cluster.kill(removed)
            await node.rejoin.remove_member("node-5", is_replaced=not is_failed)
            await cluster.refresh_members(node)
            assert removed.config.member not in cluster.members


async def test_removal_can_be_retried_while_the_majority_is_down(create_cluster):
    async with create_cluster(3, "sqlite") as cluster:
        await cluster.start(*cluster.nodes)
        node, other, removed = cluster.nodes
        await cluster.kill(other, removed)
        with pytest.raises(UnavailableError, match="1 of 2 are up"):
            await node.rejoin.remove_member(removed.config.node_id)
        await cluster.start(other)
        await remove_node(cluster, node, removed)
        assert [member.node_id for member in cluster.members] == ["node-0", "node-1"]


async def test_interrupted_removal_completes_and_the_node_stays_out(create_cluster, monkeypatch):
    monkeypatch.setattr(admission, "_RECONCILIATION_INTERVAL_SECONDS", 0.5)
    async with create_cluster(3) as cluster:
        await cluster.start(*cluster.nodes)
        node, other, removed = cluster.nodes
        await cluster.transact(node, puts={keys.MEMBERS: msgspec.json.encode(cluster.members[:2])})
        await cluster.wait_until(lambda: removed.is_stale)
        await cluster.wait_for_progress(node, other)
        assert len(await cluster.list_etcd_members(node)) == 2
        assert not removed.rejoin.is_admitted and removed.repair_count == 0


async def test_abandoned_learner_does_not_block_a_rejoin(create_cluster):
    async with create_cluster(3) as cluster:
        await cluster.start(*cluster.nodes)
        node, wiped, _ = cluster.nodes
        never_started = await add_node(cluster, node)
        await node.rejoin._etcd_cluster.add_learner(never_started.config.member.etcd_peer_url)
        await cluster.kill(wiped)
        wiped.wipe_disk()
        await cluster.start(wiped)
        await cluster.start(never_started)
        assert [m.is_learner for m in await cluster.list_etcd_members(node)] == [False] * 4


async def start_unpromoted_learner(cluster, monkeypatch):
    """Return a node that runs as a learner, and stays one until `monkeypatch` is undone."""

    async def refuse_promotion(*_):
        raise UnavailableError("the learner is not in sync")

    await cluster.start(*cluster.nodes)
    await cluster.kill(node := cluster.nodes[0])
    node.wipe_disk()
    monkeypatch.setattr(EtcdCluster, "promote_learner", refuse_promotion)
    await node.start()
    await cluster.wait_until(lambda: list(node.directory.glob("etcd/member/wal/*.wal")))
    return node


async def test_learner_with_the_id_of_a_removed_member_rejoins(create_cluster, monkeypatch):
    async with create_cluster(3) as cluster:
        node = await start_unpromoted_learner(cluster, monkeypatch)
        await cluster.kill(node)
        etcd_cluster = cluster.nodes[1].rejoin._etcd_cluster
        (learner,) = (m for m in await cluster.list_etcd_members(cluster.nodes[1]) if m.is_learner)
        await etcd_cluster.remove_member(learner)
        await cluster.retry(lambda: etcd_cluster.add_learner(learner.peer_url))
        monkeypatch.undo()
        # The ID check alone must suffice: etcd may neither exit nor reach the timeout.
        monkeypatch.setattr(etcd_member, "MAX_FAILURE_SECONDS", 3600.0)
        monkeypatch.setattr(etcd_member, "_MAX_EXIT_COUNT", 10**6)
        await cluster.start(node)
        await cluster.check_all_vote(node)


async def test_learner_that_never_catches_up_is_replaced(create_cluster, monkeypatch):
    async with create_cluster(3) as cluster:
        monkeypatch.setattr(etcd_member, "MAX_FAILURE_SECONDS", 3.0)
        node = await start_unpromoted_learner(cluster, monkeypatch)
        await cluster.wait_until(lambda: node.repair_count > 1)
        monkeypatch.undo()
        await cluster.wait_until_admitted(node)
