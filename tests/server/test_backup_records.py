"""What the cluster records of backups, followers and the decisions that they lack."""

import asyncio
import math
from types import SimpleNamespace

import msgspec
import pytest

from refbank.protocol.backups import BackupConfirmation, Decision, FollowerHeartbeat
from refbank.protocol.decision_replies import RevocationReply, combine_backup_states
from refbank.protocol.messages import Credential
from refbank.server.cluster import backups as backups_module
from refbank.server.cluster import keys
from refbank.server.cluster.backups import FOLLOWER_TIMEOUT_SECONDS, Backups, list_backup_problems
from refbank.server.cluster.pending_decisions import encode_pending_decision

HEARTBEAT = FollowerHeartbeat(location="nas")


class Registry(Backups):
    def __init__(self, coordinator):
        super().__init__(coordinator, lambda: self.now)
        self.now, self.transact = 0.0, coordinator.transact

    async def add_decision(self, decision_id, subject="door"):
        decision = Decision(
            kind="retraction",
            subject=subject,
            decision_id=decision_id,
            description=decision_id,
            author="alice",
            created_at=0.0,
        )
        await self.transact(puts=encode_pending_decision(decision))

    async def take_backup(self):
        await self.confirm_backup(BackupConfirmation(position=await self.begin_backup()))

    async def copy_subject(self, follower_id, changes=None, subject="door"):
        position = (changes or await self.read_changes(follower_id)).position
        await self.confirm_backup(
            BackupConfirmation(position=position, subject=subject, follower_id=follower_id)
        )

    async def list_problems(self):
        records = (await self.transact(reads=[keys.BACKUP])).records
        return {(p.kind, p.subject): p.message for p in list_backup_problems(records, math.inf)}

    async def count_records(self):
        return len((await self.transact(reads=[keys.PENDING_DECISIONS])).records)

    async def start_waiting(self):
        """Return a reply that has read the records twice, so it is waiting."""

        async def count_read(**arguments):
            result = await self.transact(**arguments)
            reads.put_nowait(result)
            return result

        reads, waiter = asyncio.Queue(), Backups(SimpleNamespace(transact=count_read))
        task = asyncio.create_task(waiter.wait_until_backed_up("door"))
        await asyncio.wait_for(asyncio.gather(reads.get(), reads.get()), 180)
        return task


@pytest.fixture
def registry(nodes, monkeypatch):
    """A reply that waits in vain fails the test by its timeout."""
    monkeypatch.setattr(backups_module, "BACKUP_WAIT_SECONDS", 3600)
    asyncio.run(nodes[0].coordinator.transact(puts={keys.CLUSTER_ID: b"cluster"}))
    return Registry(nodes[0].coordinator)


def run_async(test):
    def run_test(registry, monkeypatch):
        asyncio.run(asyncio.wait_for(test(registry, monkeypatch), 180))

    return run_test


@run_async
async def test_a_cluster_without_a_backup_keeps_no_records(registry, _):
    await registry.add_decision("early")
    assert await registry.wait_until_backed_up("door") is None
    assert await registry.list_problems() == {}
    await registry.maintain_records()
    assert await registry.count_records() == 0


@run_async
async def test_a_backup_confirms_only_the_decisions_before_its_start(registry, _):
    await registry.add_decision("before")
    position = await registry.begin_backup()
    await registry.add_decision("during")
    await registry.maintain_records()
    await registry.confirm_backup(BackupConfirmation(position=position))
    assert await registry.wait_until_backed_up("door") is False
    assert await registry.wait_until_backed_up("hood") is True
    (message,) = (await registry.list_problems()).values()
    assert "during by alice" in message and "before" not in message


@run_async
async def test_a_position_of_another_history_confirms_nothing(registry, _):
    await registry.take_backup()
    await registry.add_decision("first")
    position = await registry.begin_backup()
    for change in ({"epoch": 1}, {"cluster_id": "lost"}, {"revision": position.revision + 100}):
        other = msgspec.structs.replace(position, **change)
        await registry.confirm_backup(BackupConfirmation(position=other))
    assert await registry.wait_until_backed_up("door") is False


@run_async
async def test_a_reply_waits_for_its_own_decision_only(registry, _):
    await registry.take_backup()
    await registry.register_follower("f", HEARTBEAT)
    earlier = await registry.read_changes("f")
    await registry.add_decision("first")
    await registry.copy_subject("f", earlier)
    await registry.copy_subject("f", subject="hood")
    reply, changes = await registry.start_waiting(), await registry.read_changes("f")
    await registry.add_decision("second")
    await registry.copy_subject("f", changes)
    assert await reply is True
    assert (await registry.read_changes("f")).subjects == ("door",)


@run_async
async def test_another_backup_hides_no_decision_from_a_follower(registry, _):
    await registry.take_backup()
    for follower_id in "fg":
        await registry.register_follower(follower_id, HEARTBEAT)
    await registry.add_decision("first")
    await registry.take_backup()
    await registry.copy_subject("f")
    assert [(await registry.read_changes(key)).subjects for key in "fg"] == [(), ("door",)]
    assert await registry.list_problems() == {}
    reply = await registry.start_waiting()
    await registry.copy_subject("g")
    assert await reply is True and await registry.count_records() == 0


@run_async
async def test_a_silent_follower_delays_replies_only_until_it_is_down(registry, monkeypatch):
    await registry.take_backup()
    registration_id = await registry.register_follower("f", HEARTBEAT)
    for _ in range(3):
        assert await registry.register_follower("f", HEARTBEAT) == registration_id
        await registry.maintain_records()
        registry.now += FOLLOWER_TIMEOUT_SECONDS + 1
    await registry.add_decision("first")
    with monkeypatch.context() as patch:
        patch.setattr(backups_module, "BACKUP_WAIT_SECONDS", 0.2)
        assert await registry.wait_until_backed_up("door") is False
    await registry.maintain_records()
    assert await registry.wait_until_backed_up("door") is False
    expected = {("backup_follower_down", "nas"), ("decisions_not_backed_up", "door")}
    assert set(await registry.list_problems()) == expected
    assert await registry.register_follower("f", HEARTBEAT) != registration_id
    await registry.copy_subject("f")
    assert await registry.list_problems() == {}


@run_async
async def test_a_followers_error_is_listed_until_a_backup_succeeds(registry, _):
    await registry.register_follower("f", FollowerHeartbeat(location="nas", error="disk full"))
    assert await registry.list_problems() == {("backup_failing", "nas"): "disk full"}
    await registry.unregister_follower("f")
    assert "disk full" in (await registry.list_problems())["backup_follower_down", "nas"]
    await registry.take_backup()
    assert await registry.list_problems() == {}


@run_async
async def test_a_stopped_follower_stays_listed_while_another_restarts(registry, _):
    await registry.register_follower("f", HEARTBEAT)
    await registry.unregister_follower("f")
    await registry.register_follower("g", FollowerHeartbeat(location="bucket"))
    assert set(await registry.list_problems()) == {("backup_follower_down", "nas")}
    await registry.register_follower("successor", HEARTBEAT)
    assert await registry.list_problems() == {}


@run_async
async def test_combined_records_are_bounded_and_still_pending(registry, monkeypatch):
    monkeypatch.setattr(backups_module, "MAX_PENDING_COUNT", 5)
    await registry.take_backup()
    await registry.register_follower("f", HEARTBEAT)
    for index in range(120):
        await registry.add_decision(f"decision-{index}")
    reply = await registry.start_waiting()
    for _ in range(2):
        await registry.maintain_records()
    assert await registry.count_records() == 1
    assert "119 earlier ones" in (await registry.list_problems())["decisions_not_backed_up", "door"]
    await registry.unregister_follower("f")
    assert await reply is False
    await registry.take_backup()
    assert await registry.count_records() == 0


def test_a_reply_equals_its_record():
    fields = {"credential_id": "c", "role": "reader", "subject": "alice"}
    record, reply = Credential(**fields), RevocationReply(**fields, is_backed_up=True)
    assert record == reply == RevocationReply(**fields) and len({record, reply}) == 1
    assert not record != reply  # noqa: SIM202
    assert reply != Credential(**fields, revoked=True)


def test_a_decision_is_backed_up_only_if_all_its_requests_are():
    states = ([], [None], [True, True], [True, False], [None, True])
    assert list(map(combine_backup_states, states)) == [None, None, True, False, False]
