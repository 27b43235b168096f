"""A slow round of a merge delays neither publications nor acknowledgements without a bound."""

import asyncio
import math
from unittest.mock import AsyncMock

import msgspec
import pytest

from refbank.protocol.manifests import encode_manifest
from refbank.server.admission.pending_work import PendingWork
from refbank.server.cluster import keys
from refbank.server.cluster.part_types import update_part_type
from refbank.server.merging import decisions
from refbank.server.merging.drafts import DraftBuilder
from refbank.server.merging.publication import Publication

pytestmark = pytest.mark.timeout(120)


@pytest.fixture
def slow_resizes(monkeypatch):
    """A merge that changes the capacity by over 8 rows never ends."""
    build_draft = DraftBuilder.build_draft

    async def build_resized_draft(self, new, **options):
        capacity, store = self.part_type.capacity, self.archive.store
        if self.draft and abs(capacity - self.draft.capacity) > 8:
            await asyncio.Event().wait()
        draft = msgspec.structs.replace(await build_draft(self, new, **options), capacity=capacity)
        return store.read_manifest(store.blobs.write([encode_manifest(draft)]))

    monkeypatch.setattr(DraftBuilder, "build_draft", build_resized_draft)
    monkeypatch.setattr(decisions, "_MAX_RESIZE_SECONDS", 0.0, raising=False)


@pytest.mark.parametrize("expected", [[2, 2, 6, 10, 14, 18], [18, 18, 14, 10, 6, 2]])
async def test_an_upload_is_published_before_a_slow_resize_ends(nodes, slow_resizes, expected):
    node = nodes[0]
    await update_part_type(node.coordinator, node.archive.part_type, capacity=expected[0])
    for seed in range(1, 5):
        await node.submit_rows(seed)
    manifests = [await node.publish_version()]
    await update_part_type(node.coordinator, node.archive.part_type, capacity=expected[-1])
    await node.submit_rows(5)
    while await node.read_record(keys.PENDING + "p"):
        manifests.append(await node.publish_version())
    assert [manifest.capacity for manifest in manifests] == expected
    assert manifests[1].vector_count == 25


async def test_a_slow_resize_yields_to_a_part_type_without_a_worker(nodes, slow_resizes):
    await (node := nodes[0]).submit_rows(1)
    await node.publish_version()
    await update_part_type(node.coordinator, node.archive.part_type, capacity=1)
    node.workers.is_full = node.workers.has_waiting_part_type = True
    node._backlog.pending["q"] = PendingWork(1)
    await node.publish_version()
    assert node.catalog.heads["p"].resize_step == 1


async def test_a_retraction_is_acknowledged_in_a_round_that_was_expected_to_be_short(
    nodes, monkeypatch
):
    monkeypatch.setattr(decisions, "_SHORT_ROUND_SECONDS", 900.0)
    monkeypatch.setattr(decisions, "_MAX_OPTIONAL_LOCK_SECONDS", 0.0)
    node, other, _ = nodes
    receipt = await node.submit_rows(1)
    calls = [lambda: other.submit_rows(2), lambda: other.retract_contribution(receipt)]

    async def run_next_call():
        if calls:
            await calls.pop(0)()

    node.after_merge = run_next_call
    chunk = node.archive.store.read_ledger_chunk(await node.publish_version())
    assert [item.contribution_id for item in chunk.retractions] == [receipt.contribution_id]


async def test_a_round_that_began_in_a_burst_is_repeated_once_after_its_end(nodes, monkeypatch):
    monkeypatch.setattr(decisions, "_MIN_CANCELLED_ROUND_SECONDS", 0.0)
    monkeypatch.setattr(decisions, "_FLOOD_BYTES_PER_SECOND", 0.0)
    node, other, _ = nodes
    await node.submit_rows(1)
    round_count, is_cancelled = 0, asyncio.Event()

    async def block_first_round():
        nonlocal round_count
        if (round_count := round_count + 1) == 1:
            await other.submit_rows(2)
            tail = await other.archive.reconcile_copies()
            node._backlog.pending["p"] = PendingWork(
                0, tail=tail, first_seen_at=math.inf, changed_at=math.inf
            )
            try:
                await asyncio.Event().wait()
            finally:
                is_cancelled.set()

    node.after_merge = block_first_round
    publication = asyncio.create_task(node.publish_version())
    await is_cancelled.wait()
    await other.submit_rows(3)  # The tail is not locked.
    assert round_count == 1
    node._backlog.pending["p"].changed_at = -math.inf
    assert ((await publication).contribution_count, round_count) == (3, 2)


async def test_steady_uploads_cost_one_round_and_enter_the_next_version(nodes):
    async def start_upload():
        assert await node.read_record(keys.HOLDS + "p")
        uploads.append(asyncio.create_task(other.submit_rows(2)))

    (node, other, _), uploads = nodes, []
    await node.submit_rows(1)
    node.after_merge = start_upload
    services, lease = node.create_services(), await node.take_lease()
    publication = Publication(services, node.archive, lease, node._backlog)
    await publication.publish_version(decisions.LockedRound(0, 5, 3.0, 0.0))
    assert (publication.locked_round.version, publication.locked_round.row_count) == (1, 5)
    (upload,) = uploads
    await upload
    node.after_merge = AsyncMock()
    assert (await node.publish_version()).contribution_count == 2
