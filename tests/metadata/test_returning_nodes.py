"""Empty and old disks never vote; current ones resume with a bare majority."""

import asyncio

import pytest

from refbank.deployment.topology import NodeSpec
from refbank.errors import UnavailableError
from refbank.server.config import BOOTSTRAP_MARKER_NAME
from refbank.server.rejoin import exchange


async def check_waits_without_voting(cluster, node):
    await cluster.wait_until(lambda: node.is_stale)
    with pytest.raises(UnavailableError):
        await node.store.transact(puts={"refused": b""})
    assert not node.rejoin.is_admitted and not node.rejoin.can_score
    assert node.find_etcd() is None


async def test_restored_member_and_lagging_peer_lose_no_committed_write(create_cluster):
    """With etcd alone, `restored` and `lagging` elect a leader that lacks all 20 writes."""
    async with create_cluster(3) as cluster:
        restored, current, lagging = cluster.nodes
        await cluster.start(*cluster.nodes)
        await cluster.kill(restored)
        restored.copy_disk()
        await cluster.start(restored)
        await cluster.kill(lagging)
        values = await cluster.write_values(current, "committed", 20)
        await cluster.kill(restored, current)
        restored.restore_disk()

        await lagging.start()
        await restored.start()
        await check_waits_without_voting(cluster, restored)
        # The verdict is durable: it holds while the peer with the evidence is down.
        await cluster.kill(restored, lagging)
        await restored.start()
        await check_waits_without_voting(cluster, restored)

        await cluster.start(current, lagging)
        await cluster.wait_until_admitted(restored)
        assert [node.repair_count for node in cluster.nodes] == [1, 0, 0]
        await cluster.kill(current)
        await cluster.check_values(values, restored, lagging)


async def test_majority_waits_for_a_peer_that_starts_late(create_cluster, monkeypatch):
    monkeypatch.setattr(exchange, "LATE_PEER_WAIT_SECONDS", 600.0)
    async with create_cluster(3) as cluster:
        restored, current, lagging = cluster.nodes
        await cluster.start(*cluster.nodes)
        await cluster.kill(lagging)
        await cluster.wait_for_progress(restored, current)
        (etcd := restored.find_etcd()).suspend()
        restored.copy_disk()  # a snapshot of a running node, which only `current` can disprove
        etcd.resume()
        values = await cluster.write_values(current, "committed")
        await cluster.wait_for_progress(restored, current)
        await cluster.kill(restored, current)
        restored.restore_disk()

        await restored.start()
        await lagging.start()
        await cluster.wait_until(lambda: restored.rejoin.can_score)
        with pytest.raises(UnavailableError):
            await restored.store.transact()
        await cluster.start(current)
        await cluster.wait_until_admitted(*cluster.nodes)
        assert restored.repair_count == 1
        await cluster.check_values(values, *cluster.nodes)


async def test_exactly_three_of_five_resume_after_all_were_killed(create_cluster):
    async with create_cluster(5) as cluster:
        await cluster.start(*cluster.nodes)
        await cluster.kill(*cluster.nodes[3:])
        values = await cluster.write_values(cluster.nodes[0], "committed")
        await cluster.kill(*cluster.nodes)

        await cluster.nodes[2].start()
        await cluster.wait_until(lambda: cluster.nodes[2].rejoin.can_score)
        assert not cluster.nodes[2].rejoin.is_admitted
        await cluster.start(*cluster.nodes[3:])
        values |= await cluster.write_values(cluster.nodes[4], "resumed")
        await cluster.check_values(values, *cluster.nodes[2:])
        assert not any(node.repair_count for node in cluster.nodes)


async def test_two_wiped_nodes_rejoin_and_resume_with_a_node_that_missed_it(create_cluster):
    async with create_cluster(5) as cluster:
        first, second, absent, *others = cluster.nodes
        await cluster.start(*cluster.nodes)
        values = await cluster.write_values(first, "before")
        await cluster.kill(first, second)
        first.wipe_disk()
        second.wipe_disk()
        await cluster.start(first, second)
        await cluster.check_all_vote(first)

        await cluster.kill(absent)
        for node in (first, second):  # one wiped while another is down
            await cluster.kill(node)
            node.wipe_disk()
            await cluster.start(node)
        values |= await cluster.write_values(first, "after")
        await cluster.kill(*cluster.nodes)
        # `absent` knows neither of the two other members by its etcd ID.
        await cluster.start(first, second, absent)
        await cluster.check_values(values, first, second, absent)
        await cluster.start(*others)
        assert [node.repair_count for node in cluster.nodes] == [2, 2, 0, 0, 0]


async def test_empty_directories_never_form_a_cluster(create_cluster):
    async with create_cluster(3) as cluster:
        for node in cluster.nodes:
            node.wipe_disk()
            await node.start()
        await asyncio.gather(*(check_waits_without_voting(cluster, n) for n in cluster.nodes))


async def test_copied_marker_is_harmless(create_cluster):
    async with create_cluster(3) as cluster:
        await cluster.start(*cluster.nodes)
        first, second, third = cluster.nodes
        assert not (first.directory / BOOTSTRAP_MARKER_NAME).exists()
        values = await cluster.write_values(first, "committed")
        await cluster.kill(*cluster.nodes)
        first.wipe_disk()
        for node in cluster.nodes:
            (node.directory / BOOTSTRAP_MARKER_NAME).touch()
        await first.start()
        await second.start()
        await check_waits_without_voting(cluster, first)
        await cluster.start(third)
        await cluster.wait_until_admitted(*cluster.nodes)
        await cluster.check_values(values, *cluster.nodes)
        assert [node.repair_count for node in cluster.nodes] == [1, 0, 0]
        assert not any((node.directory / BOOTSTRAP_MARKER_NAME).exists() for node in cluster.nodes)


async def test_nodes_first_start_at_different_times(create_cluster):
    async with create_cluster(3) as cluster:
        first, second, late = cluster.nodes
        await first.start()
        await cluster.wait_until(lambda: first.state.progress)
        await cluster.kill(first)
        await cluster.start(first, second)
        values = await cluster.write_values(first, "committed")
        await cluster.kill(first)
        await cluster.start(late)
        await cluster.check_values(values, second, late)


@pytest.mark.parametrize("metadata", ["sqlite", "etcd"])
async def test_single_node_restarts(create_cluster, metadata):
    async with create_cluster(1, metadata) as cluster:
        await cluster.start(node := cluster.nodes[0])
        values = await cluster.write_values(node, "committed")
        await cluster.kill(node)
        await cluster.start(node)
        await cluster.check_values(values, node)


@pytest.mark.parametrize("metadata", ["sqlite", "etcd"])
async def test_old_disk_counts_only_after_its_blobs_are_repaired(create_cluster, metadata):
    async with create_cluster(3, metadata) as cluster:
        await cluster.start(*cluster.nodes)
        await cluster.kill(node := cluster.nodes[0])
        node.copy_disk()
        await cluster.start(node)
        await cluster.kill(node)
        node.restore_disk()
        node.can_repair = False
        await node.start()
        await cluster.wait_until(lambda: node.is_stale)
        await cluster.wait_for_progress(*cluster.nodes[1:])
        assert not node.rejoin.is_admitted and not node.rejoin.can_score
        node.can_repair = True
        await cluster.wait_until_admitted(node)
        assert node.rejoin.can_score and node.repair_count == 1


async def test_non_voting_group_exchanges_only_within_itself(create_cluster):
    specs = [NodeSpec()] * 3 + [NodeSpec(voting=False, group="archive")] * 3
    async with create_cluster(specs) as cluster:
        await cluster.start(*cluster.nodes)
        voter, node = cluster.nodes[0], cluster.nodes[3]
        await cluster.wait_for_progress(*cluster.nodes[:3])
        await cluster.wait_for_progress(*cluster.nodes[3:])
        assert sorted(node.state.peer_records) == ["node-4", "node-5"]
        assert sorted(voter.state.peer_records) == ["node-1", "node-2"]
        await cluster.kill(node)
        node.wipe_disk()
        await cluster.start(node)
        assert node.repair_count == 1 and node.find_etcd() is None
        await cluster.check_values(await cluster.write_values(node, "committed"), voter)


async def test_lost_sqlite_file_admits_no_node(create_cluster):
    async with create_cluster(1, "sqlite") as cluster:
        await cluster.start(node := cluster.nodes[0])
        await cluster.write_values(node, "committed")
        await cluster.wait_for_progress(node)
        await cluster.kill(node)
        node.config.sqlite_file.unlink()
        await node.start()
        await cluster.wait_until(lambda: node.rejoin.can_score)
        await cluster.wait_for_calls(node.rejoin._sqlite_check, "check_file", 3)
        assert [p.kind for p in node.rejoin.list_sqlite_problems()] == ["metadata_outdated"]
        assert not node.rejoin.is_admitted


async def test_node_without_a_running_peer_reports_a_lost_sqlite_file(create_cluster):
    async with create_cluster(3, "sqlite") as cluster:
        await cluster.start(*cluster.nodes)
        await cluster.write_values(node := cluster.nodes[0], "committed")
        await cluster.wait_for_progress(*cluster.nodes)
        await cluster.kill(*cluster.nodes)
        node.config.sqlite_file.unlink()
        await node.start()
        await cluster.wait_until(node.rejoin.list_sqlite_problems)
        assert not node.rejoin.is_admitted


@pytest.mark.parametrize(("lost_term_count", "new_term_count"), [(1, 3), (3, 1)])
async def test_paused_member_whose_log_an_old_majority_has_overwritten_is_replaced(
    create_cluster, lost_term_count, new_term_count
):
    async with create_cluster(3) as cluster:
        paused, old, lagging = sorted(cluster.nodes, key=lambda n: n.config.member.etcd_peer_url)
        await cluster.start(*cluster.nodes)
        values = await cluster.write_values(old, "before")
        await cluster.check_values(values, *cluster.nodes)
        await cluster.kill(*cluster.nodes)
        old.copy_disk()
        for _ in range(lost_term_count):  # Each start raises the term.
            await cluster.kill(paused, old)
            await cluster.start(paused, old)
        await cluster.write_values(old, "lost", 60)
        paused.pause()
        await cluster.kill(old)
        old.restore_disk()
        for _ in range(new_term_count):
            await cluster.kill(old, lagging)
            await cluster.start(old, lagging)
        values |= await cluster.write_values(old, "after")
        paused.resume()
        await cluster.wait_until(lambda: old.repair_count and paused.repair_count)
        await cluster.wait_until_admitted(*cluster.nodes)
        await cluster.check_all_vote(lagging)
        await cluster.check_values(values, *cluster.nodes)


async def test_member_whose_log_an_old_majority_has_overwritten_is_replaced(create_cluster):
    async with create_cluster(3) as cluster:
        # A new etcd member takes its ID from the list of the first peer URL.
        returning, old, lagging = sorted(cluster.nodes, key=lambda n: n.config.member.etcd_peer_url)
        await cluster.start(*cluster.nodes)
        values = await cluster.write_values(old, "before")
        await cluster.check_values(values, *cluster.nodes)
        await cluster.kill(*cluster.nodes)
        old.copy_disk()
        await cluster.start(returning, old)
        await cluster.write_values(old, "lost", 60)
        await cluster.kill(returning, old)
        old.restore_disk()
        for _ in range(3):  # Each start raises the term, so that the returning member cannot lead.
            await cluster.kill(old, lagging)
            await cluster.start(old, lagging)
        await returning.start()
        await cluster.wait_until(lambda: old.repair_count and returning.repair_count)
        await cluster.wait_until_admitted(*cluster.nodes)
        await cluster.check_all_vote(lagging)
        await cluster.check_values(values, *cluster.nodes)
