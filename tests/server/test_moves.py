"""The transactions of a move. `nodes` is the target group, `main`."""

import asyncio
import threading
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from refbank.errors import ConflictError, InvalidInputError, UnavailableError
from refbank.protocol.layout_rules import check_move
from refbank.protocol.messages import Member
from refbank.protocol.moves import Move
from refbank.server.archive.store_requests import StoreRequest
from refbank.server.cluster import keys, move_space
from refbank.server.cluster.audit_records import Attribution
from refbank.server.cluster.moves import MoveSnapshot, start_move
from refbank.server.cluster.part_types import read_revision
from refbank.server.mover import Mover

OTHER_MEMBERS = [Member(node_id=i, url=f"http://{i}", group="other", voting=False) for i in "987"]


async def write_state(nodes, group, move=None, other_count=3):
    """No node's catalog has the result."""
    part_type = msgspec.structs.replace(nodes[0].archive.part_type, group=group)
    values = {
        keys.MEMBERS: [*(node.member for node in nodes), *OTHER_MEMBERS[:other_count]],
        keys.PART_TYPES + "p": part_type,
        **({keys.MOVES + "p": move} if move else {}),
    }
    await nodes[0].coordinator.transact(puts={k: msgspec.json.encode(v) for k, v in values.items()})


async def write_members(nodes):
    members = [*(node.member for node in nodes), *OTHER_MEMBERS]
    await nodes[0].coordinator.write_catalog({}, {keys.MEMBERS: msgspec.json.encode(members)})


async def read_snapshot(node):
    return await MoveSnapshot.read(node.archive.coordinator, "p")


async def record_copy(node):
    await (await read_snapshot(node)).record_copy()
    return (await read_snapshot(node)).move.state


async def reset_disk(node):
    await node.coordinator.transact(puts={keys.DISK_RESETS + node.member.node_id: b""})


def set_free_bytes(monkeypatch, free_bytes):
    usage = move_space.DiskUsage(stored_bytes=0, free_bytes=free_bytes)
    monkeypatch.setattr(move_space, "_request_usage", AsyncMock(return_value=usage))


async def move_to(node, group, revision=None):
    part_type = node.archive.part_type
    return await start_move(node.coordinator, part_type, group, revision, Attribution("admin"))


async def test_node_with_an_outdated_catalog_does_not_count_the_former_group(nodes):
    await write_state(nodes, "other", other_count=1)
    nodes.extend([nodes[2]] * 7)  # The other group's only node is down too.
    with pytest.raises(UnavailableError, match="9: "):
        await nodes[0].submit_rows(1)
    assert await nodes[0].read_record(keys.PENDING + "p") is None


async def test_only_copies_of_the_current_state_and_disk_count(nodes):
    await write_state(nodes, "other", Move(source="other", target="main", state="copying"))
    early_snapshot = await read_snapshot(nodes[2])
    assert await record_copy(nodes[0]) == "copying"
    await reset_disk(nodes[0])
    assert await record_copy(nodes[1]) == "copying"
    assert await record_copy(nodes[0]) == "switched"
    assert nodes[0].archive.is_in_group
    assert await nodes[0].read_record(keys.DISK_RESETS + OTHER_MEMBERS[0].node_id)

    await early_snapshot.record_copy()
    lost_snapshot = await read_snapshot(nodes[1])
    await reset_disk(nodes[1])
    await lost_snapshot.record_copy()
    assert await record_copy(nodes[0]) == "switched"
    assert await record_copy(nodes[2]) == "complete"


async def test_move_is_refused_without_a_usable_target(nodes, monkeypatch):
    await write_state(nodes, "main")
    await nodes[0].submit_rows(1)
    await nodes[0].publish_version()
    with pytest.raises(InvalidInputError, match="has no storage node"):
        await move_to(nodes[0], "third")
    with pytest.raises(ConflictError, match="no live majority"):
        await move_to(nodes[0], "other")
    set_free_bytes(monkeypatch, 300)
    with pytest.raises(ConflictError, match="free for uploads"):
        await move_to(nodes[0], "other")
    await nodes[0].coordinator.transact(puts={keys.HOLDS + "p": keys.RESTORE_HOLD})
    with pytest.raises(ConflictError, match="refbank restore"):
        await move_to(nodes[0], "other")


@pytest.mark.parametrize("node_count", [1, 2])
async def test_move_to_a_group_that_survives_no_failure_is_refused(nodes, monkeypatch, node_count):
    set_free_bytes(monkeypatch, 2**40)
    await write_state(nodes, "main", other_count=node_count)
    with pytest.raises(ConflictError, match=f"'other' with node_count={node_count} cannot survive"):
        await move_to(nodes[0], "other")
    assert await nodes[0].read_record(keys.MOVES + "p") is None


@pytest.mark.parametrize(("source_count", "target_count"), [(1, 1), (1, 2), (2, 2), (5, 3)])
def test_move_that_loses_no_redundancy_is_accepted(source_count, target_count):
    groups = ["source"] * source_count + ["target"] * target_count
    members = [Member(node_id=str(i), url=f"http://{i}", group=g) for i, g in enumerate(groups)]
    assert check_move(members, "source", "target") is None


@pytest.mark.parametrize(
    ("group", "state", "next_state"),
    [("other", "copying", "switched"), ("main", "switched", "complete")],
)
async def test_move_waits_while_its_target_lacks_a_node(nodes, group, state, next_state):
    move = Move(source="other", target="main", state=state)
    await write_state(nodes, group, move)
    assert await record_copy(nodes[0]) == state
    snapshot = await read_snapshot(nodes[1])  # This copy began before the removal.
    await write_members(nodes[:2])
    with pytest.raises(ConflictError, match="'main' with node_count=2 cannot survive"):
        await snapshot.record_copy()
    assert (await read_snapshot(nodes[0])).move.state == state
    await write_members(nodes)
    assert await record_copy(nodes[1]) == next_state


async def test_source_keeps_its_files_while_the_target_lacks_a_node(nodes):
    await nodes[0].submit_rows(1)
    await write_state(nodes, "other", Move(source="main", target="other"), other_count=2)
    mover = Mover(nodes[0].coordinator, Mock(), Mock(), Mock(), lambda _: False)
    mover._check_group_copies = AsyncMock()  # Both remaining nodes have every blob.
    with pytest.raises(ConflictError, match="cannot survive"):
        await mover._delete_archive(nodes[0].archive)
    assert nodes[0].archive.copies.directory.exists()
    await write_members(nodes)
    await mover._delete_archive(nodes[0].archive)
    assert not nodes[0].archive.copies.directory.exists()


async def test_delayed_request_does_not_restart_a_cancelled_move(nodes, monkeypatch):
    set_free_bytes(monkeypatch, 2**40)
    await write_state(nodes, "main")
    revision = await read_revision(nodes[0].coordinator, "p")
    move = await move_to(nodes[0], "other", revision)
    assert await move_to(nodes[1], "other", revision) == move
    assert (await move_to(nodes[0], "main")).list_groups() == ("main",)
    with pytest.raises(ConflictError, match="has changed since"):
        await move_to(nodes[1], "other", revision)


async def test_deletion_of_a_former_copy_precedes_the_writes_after_a_return(nodes):
    archive, loop = nodes[0].archive, asyncio.get_running_loop()
    await archive.delete_unless_kept(pytest.fail)
    await write_state(nodes, "other")
    await archive.read_head()
    has_started, may_end = asyncio.Event(), threading.Event()

    def delete_files():
        loop.call_soon_threadsafe(has_started.set)
        may_end.wait()

    deletion = asyncio.create_task(archive.delete_unless_kept(delete_files))
    try:
        await has_started.wait()
        await write_state(nodes, "main")
        await archive.read_head()
        request = StoreRequest(digests=[], source_id="1", head_version=0)
        writes = [archive.store_blobs(request), archive.repair_blobs(is_complete=True)]
        tasks = list(map(asyncio.create_task, writes))
        assert not (await asyncio.wait(tasks, timeout=0.2))[0]
    finally:
        may_end.set()
    await asyncio.gather(deletion, *tasks)
