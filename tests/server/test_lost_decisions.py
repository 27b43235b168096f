"""What a voter that missed a recovery repeats from its old etcd directory."""

import shutil
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import pytest

from refbank.errors import UnavailableError
from refbank.protocol.ledger import Withdrawal
from refbank.protocol.reviews import HeldContribution
from refbank.server.archive.archives import Archives
from refbank.server.archive.entry_copies import EntryCopies
from refbank.server.cluster import keys
from refbank.server.ingest import lost_decisions
from refbank.server.ledger.held_uploads import HeldEntry
from refbank.storage.metadata import Record, TransactionResult

CONTRIBUTION_ID = "0" * 32


def create_held_entry(name):
    review = HeldContribution(
        contribution_id=CONTRIBUTION_ID,
        part_type=name,
        station_id="s",
        sequence=1,
        digest="d",
        row_count=5,
        residual_radius=0.0,
        held_at=0.0,
        reason="r",
    )
    return HeldEntry(review=review, blob="b")


@pytest.fixture
def create_voter(nodes, tmp_path, monkeypatch):
    """Return a factory of `LostDecisions`, whose old store has `part_type` and `values`."""

    async def create_decisions(values, part_type=nodes[0].archive.part_type):
        coordinator = nodes[0].coordinator
        await coordinator.write_catalog({}, {keys.EPOCH: b"5"})
        values = {keys.PART_TYPES + part_type.name: part_type, **values}
        records = {key: Record(msgspec.json.encode(value), 1) for key, value in values.items()}
        read_snapshot = AsyncMock(return_value=TransactionResult(True, 1, records))
        monkeypatch.setattr(lost_decisions, "read_own_snapshot", read_snapshot)
        archives = Archives(tmp_path / "part-types", coordinator, None)
        config = SimpleNamespace(data_directory=tmp_path)
        return lost_decisions.LostDecisions(config, coordinator, archives)

    return create_decisions


async def test_decisions_on_a_lost_part_type_are_repeated(nodes, create_voter, tmp_path):
    key = keys.format_rejected_key("lost", CONTRIBUTION_ID)
    withdrawal = Withdrawal(
        contribution_id="1" * 32,
        row_indices=(1,),
        withdrawn_by="a",
        reason="r",
        withdrawn_at=0.0,
    )
    values = {
        key: create_held_entry("lost"),
        keys.format_deferred_withdrawals_key("lost", withdrawal.contribution_id): [withdrawal],
    }
    part_type = msgspec.structs.replace(
        nodes[0].archive.part_type, name="lost", part_type_id="lost"
    )
    await (await create_voter(values, part_type)).repeat_decisions()
    assert await nodes[0].read_record(key)
    assert EntryCopies(tmp_path / "part-types/lost").list_entries() == [withdrawal]


async def test_a_voter_waits_for_the_space_to_read_its_directory(
    nodes, create_voter, tmp_path, monkeypatch
):
    key, usage = keys.format_rejected_key("p", CONTRIBUTION_ID), SimpleNamespace(free=2**20)
    voter = await create_voter({key: create_held_entry("p")})
    (tmp_path / "etcd/member/wal").mkdir(parents=True)
    (tmp_path / "etcd/member/wal/0.wal").touch()
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    with pytest.raises(UnavailableError, match="1 MB free"):
        await voter.repeat_decisions()
    usage.free = 2**30
    await voter.repeat_decisions()
    assert await nodes[0].read_record(key)


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="the held upload is lost"),
    reason="a voter that returns after the recovery repeats only rejections and removals",
)
async def test_a_returning_voter_restores_its_held_uploads(nodes, create_voter):
    key = keys.format_held_prefix("p") + CONTRIBUTION_ID
    await (await create_voter({key: create_held_entry("p")})).repeat_decisions()
    assert await nodes[0].read_record(key), "the held upload is lost"
