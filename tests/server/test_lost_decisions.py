"""What a voter that missed a recovery repeats from its old etcd directory."""

import shutil
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import pytest

from refbank.banks.store import PartTypeStore
from refbank.errors import UnavailableError
from refbank.protocol.credentials import create_credential, create_unlisted_credential
from refbank.protocol.ledger import Withdrawal, compute_contribution_id
from refbank.protocol.origins import Approval
from refbank.protocol.reviews import HeldContribution
from refbank.server.archive.archives import Archives
from refbank.server.archive.collection import GarbageCollector
from refbank.server.archive.entry_copies import EntryCopies
from refbank.server.cluster import keys
from refbank.server.cluster.administration import list_credentials, revoke_credential
from refbank.server.ingest import lost_decisions
from refbank.server.ingest.orphaned_removals import repeat_removals
from refbank.server.ingest.reviews import Reviews
from refbank.server.ingest.station_uploads import StationUploads
from refbank.server.ledger.held_uploads import HeldEntry, write_held_blob
from refbank.storage.metadata import Record, TransactionResult
from refbank.vectors import compute_vectors_digest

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
        fetcher = (await archives.open_archive("p")).fetcher
        fetcher.local_sources, fetcher._list_sources = [nodes[0].blobs], lambda *_: []
        config = SimpleNamespace(data_directory=tmp_path, metadata="etcd")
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


@pytest.fixture
def old_hold(nodes, create_rows, tmp_path):
    """A held upload of `submit_rows(1)`, whose blob only the returning voter has."""
    rows = create_rows(5, 1)
    digest = compute_vectors_digest(rows)
    contribution_id = compute_contribution_id("p", "s", digest)
    review = msgspec.structs.replace(
        create_held_entry("p").review, contribution_id=contribution_id, digest=digest
    )
    blobs = PartTypeStore(tmp_path / "part-types/p").blobs
    nodes[0].archive.fetcher.local_sources.append(blobs)
    entry = HeldEntry(review=review, blob=write_held_blob(blobs, contribution_id, rows))
    key = keys.format_held_prefix("p") + contribution_id
    return SimpleNamespace(review=review, entry=entry, key=key, blobs=blobs)


async def test_a_returning_voter_restores_its_held_uploads(nodes, create_voter, old_hold):
    contribution_id, node = old_hold.review.contribution_id, nodes[0]
    withdrawal = Withdrawal(
        contribution_id=contribution_id,
        row_indices=(1,),
        withdrawn_by="a",
        reason="r",
        withdrawn_at=0.0,
    )
    deferred_key = keys.format_deferred_withdrawals_key("p", contribution_id)
    voter = await create_voter({old_hold.key: old_hold.entry, deferred_key: [withdrawal]})
    await voter.repeat_decisions()
    assert await node.read_record(old_hold.key), "the held upload is lost"
    reviews = Reviews(node.archive, node.archive.coordinator, node.ingest)
    await reviews.approve_contribution(contribution_id, "a")
    record = await node.ingest.read_contribution(contribution_id)
    assert [item.row_indices for item in record.withdrawals] == [(1,)]


@pytest.mark.parametrize(
    "event", ["acknowledged", "published", "sequence used", "cancelled", "rejected", "blob lost"]
)
async def test_a_superseded_upload_is_not_held_again(nodes, create_voter, old_hold, event):
    node, review = nodes[0], old_hold.review
    if event == "cancelled":
        await StationUploads(node.archive).cancel_sequence("s", 1)
    elif event == "rejected":
        key = keys.format_rejected_key("p", review.contribution_id)
        await node.coordinator.transact(puts={key: msgspec.json.encode(old_hold.entry)})
    elif event == "blob lost":
        old_hold.blobs.delete(old_hold.entry.blob)
    else:
        seed, sequence = (2, 1) if event == "sequence used" else (1, 7)
        await node.submit_rows(seed, sequence)
    if event == "published":
        await node.publish_version()
    await (await create_voter({old_hold.key: old_hold.entry})).repeat_decisions()
    assert not await node.read_record(old_hold.key)


async def test_held_blobs_are_kept_until_the_old_store_is_read(nodes, create_voter, old_hold):
    voter = await create_voter({old_hold.key: old_hold.entry})
    nodes[0].is_admitted, collector = False, GarbageCollector(old_hold.blobs)
    collector.is_suspended = voter.may_need_held_blobs
    for version in (1, 2):
        await collector.delete_unreferenced({old_hold.entry.blob}, version, version)
    await voter.repeat_decisions()
    assert await nodes[0].read_record(old_hold.key)
    assert not voter.may_need_held_blobs()


async def test_withdrawn_approvals_are_repeated(nodes, create_voter, tmp_path):
    approval = Approval(batch_id=3, approved_at=1.0)
    key = keys.format_withdrawn_approvals_prefix("p", "s") + "3"
    await (await create_voter({key: approval})).repeat_decisions()
    nodes[0].archive.orphans = EntryCopies(tmp_path / "part-types/p").list_entries()
    await repeat_removals(nodes[0].archive)
    reviews = await StationUploads(nodes[0].archive).list_reviews("s")
    assert reviews.withdrawn_approvals == [approval]


@pytest.mark.parametrize("is_revoked_in_old_store", [False, True])
async def test_a_credential_that_was_revoked_by_its_id_is_listed_in_full(
    nodes, create_voter, is_revoked_in_old_store
):
    coordinator, credential = nodes[0].coordinator, create_credential("admin", "second-admin")
    revoked, key = msgspec.structs.replace(credential, revoked=True), credential.credential_id
    old = revoked if is_revoked_in_old_store else credential
    voter = await create_voter({keys.CREDENTIALS + key: old})
    await revoke_credential(coordinator, key, create_unlisted_credential(key))
    await voter.repeat_decisions()
    assert await list_credentials(coordinator) == [revoked]
