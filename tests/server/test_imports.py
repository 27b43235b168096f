"""An import is merged once, on a node without another one, and its later steps overlap."""

import asyncio
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from refbank.errors import UnavailableError
from refbank.protocol.messages import Member
from refbank.server.admission.backlog_limits import MergeContext, PendingUpload, PendingUploads
from refbank.server.admission.pending_work import PendingPoller, PendingWork
from refbank.server.cluster import keys
from refbank.server.cluster.peers import rank_members
from refbank.server.ledger.tail import Tail
from refbank.server.merging import progress, publication
from refbank.server.merging.backlog_view import compute_work_batch_end
from refbank.server.merging.decisions import Inflow
from refbank.server.merging.leases import MergeOutdatedError
from refbank.server.merging.publication import Publication
from refbank.server.merging.scheduler import MergeScheduler
from refbank.server.workers.cpu_usage import CpuSample
from refbank.server.workers.pool import WorkerPool

pytestmark = pytest.mark.timeout(120)
PART_TYPE = SimpleNamespace(name="p", group="main", dimension=256, capacity=2_000_000)
MEMBERS = [Member(node_id=name, url=f"http://{name}") for name in "abc"]


def create_tail(row_count):
    return Tail((SimpleNamespace(receipt=SimpleNamespace(row_count=row_count)),))


def create_poller(bank_row_count=0, other_receiving=()):
    catalog = SimpleNamespace(
        part_types={"p": PART_TYPE},
        heads={"p": SimpleNamespace(row_count=bank_row_count)} if bank_row_count else {},
        list_group=lambda _: MEMBERS,
    )
    states = {MEMBERS[1]: SimpleNamespace(receiving=frozenset(other_receiving))}
    peers = SimpleNamespace(member=MEMBERS[0], get_state=states.get)
    return PendingPoller(SimpleNamespace(catalog=catalog, peers=peers))


@pytest.mark.parametrize(
    ("bank_row_count", "row_count", "changed_at", "is_receiving", "expected_time"),
    [
        pytest.param(0, 1_500_000, 70, False, 73, id="an import"),
        pytest.param(0, 1_500_000, 70, True, 100, id="an upload in transit at another node"),
        pytest.param(0, 1_900_000, 179, True, 180, id="a long import"),
        pytest.param(0, 40_000, 10, True, 10.77, id="a slow import"),
        pytest.param(0, 2_000_000, 70, True, 10, id="a bank that is now full"),
        pytest.param(900_000, 800_000, 70, True, 10, id="a bank that is in use"),
        pytest.param(0, 100, 0, True, 1.02, id="a small upload beside a slow one"),
    ],
)
def test_a_merge_waits_for_the_end_of_an_import(
    bank_row_count, row_count, changed_at, is_receiving, expected_time
):
    poller = create_poller(bank_row_count, ["p"] * is_receiving)
    work = PendingWork(0, first_seen_at=0.0, changed_at=changed_at, tail=create_tail(row_count))
    poller.update_receiving()
    poller._classify_work("p", work, changed_at)
    assert compute_work_batch_end(PART_TYPE, work) == pytest.approx(expected_time, abs=0.01)


def test_a_node_reports_an_upload_only_while_it_is_in_transit_or_awaits_a_sample():
    poller = create_poller()
    with pytest.raises(UnavailableError), poller.track_upload("p"):
        with poller.track_upload("p"):
            poller.waiting_counts["q"] += 1
        assert poller.list_receiving() == {"p", "q"}
        raise UnavailableError("the connection was reset")
    poller.waiting_counts["q"] -= 1
    assert not poller.list_receiving()


def test_uploads_that_wait_on_another_node_do_not_end_a_burst():
    assert not Inflow(2**30, 10, 12, 0).is_burst(20)
    assert Inflow(2**30, 10, 12, 0, is_receiving=True).is_burst(20)


def test_a_flood_of_small_uploads_is_a_burst():
    """Otherwise the next round would lock the tail, and all of them would wait for it."""
    assert Inflow(2**24, 19, 20, 19, upload_count=300).is_burst(20)
    assert not Inflow(2**24, 19, 20, 19, upload_count=30).is_burst(20)


@pytest.mark.parametrize("import_seconds", [0, 30, 100, 180])
def test_the_wait_for_an_import_leaves_time_for_a_failed_merge(import_seconds):
    context, admitted = MergeContext(PART_TYPE, 0, 8, import_seconds=import_seconds), []
    while True:
        upload = PendingUpload(f"s{len(admitted)}", 16_384, 1e-9)
        if PendingUploads(admitted).decide_admission(upload, context).refusal:
            break
        admitted.append(upload)
    merge_seconds = PendingUploads(admitted).estimate_seconds(context).sum()
    assert 870 < min(max(import_seconds + 30, 60), 180) + 2 * merge_seconds <= 900


@pytest.mark.parametrize("is_large", [False, True])
def test_a_large_merge_goes_to_a_node_without_another(is_large):
    ranked, now = rank_members(MEMBERS, "p"), time.monotonic()
    catalog = Mock(part_types={"p": PART_TYPE}, heads={}, rollbacks={})
    work = PendingWork(0, first_seen_at=0.0, lease_changed_at=now - 0.1, is_large=is_large)
    starters = []
    for member in MEMBERS:
        peers = Mock(
            member=member, list_writable=lambda _: MEMBERS, list_preferred=lambda _: MEMBERS
        )
        catalog.list_group.return_value = MEMBERS
        services = Mock(coordinator=Mock(catalog=catalog, peers=peers), workers=WorkerPool())
        merges = MergeScheduler(services, None, None, None, Mock(may_publish=True), None)
        merges._large_counts[ranked[0].node_id] = 1
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr("refbank.server.merging.scheduler.time", Mock(monotonic=lambda: now))
            starters += [member] * merges._should_start("p", work, {})
    assert starters == [ranked[1 if is_large else 0]]


async def test_a_merge_that_began_in_a_pause_ends_when_the_import_continues(nodes, monkeypatch):
    monkeypatch.setattr(publication, "POLL_SECONDS", 0.01)
    node, never = nodes[0], asyncio.Event()
    await node.submit_rows(1)

    async def continue_import():
        later = time.monotonic() + 3600
        node._backlog.pending["p"] = PendingWork(
            0, first_seen_at=later, changed_at=later, tail=create_tail(11), is_import=True
        )
        await never.wait()

    node.after_merge = continue_import
    with pytest.raises(MergeOutdatedError, match="has continued"):
        await node.publish_version()


@pytest.mark.parametrize("is_replica_in_group", [False, True])
@pytest.mark.parametrize("has_majority", [False, True])
async def test_replicas_load_during_the_replication_but_only_a_majority_commits(
    nodes, monkeypatch, is_replica_in_group, has_majority
):
    monkeypatch.setattr(publication, "MIN_ASSEMBLED_BYTES", 1)
    node, staged_counts = nodes[0], []
    await node.submit_rows(1)
    services, replicate_blobs = node.create_services(), node.archive.replicate_blobs
    replica = nodes[1].member if is_replica_in_group else MEMBERS[0]
    services.placement.get_replicas = lambda *_: {replica: (0,)}
    nodes[1].is_up, nodes[1].archive.assemble_segments = has_majority, AsyncMock()

    async def count_stagings(*arguments, **options):
        await asyncio.sleep(0)
        staged_counts.append(services.placement.stage_version.await_count)
        return await replicate_blobs(*arguments, **options)

    node.archive.replicate_blobs = count_stagings
    merge = Publication(services, node.archive, await node.take_lease(), node._backlog)
    if has_majority:
        await merge.publish_version()
        segments, leaves, source_id = nodes[1].archive.assemble_segments.await_args.args
        assert (len(segments), [leaf.row_count for leaf in leaves], source_id) == (1, [5], "0")
        assert services.placement.stage_version.await_count == 1
    else:
        with pytest.raises(UnavailableError, match="too few nodes"):
            await merge.publish_version()
    assert staged_counts == [0 if is_replica_in_group else 1]
    assert bool(await node.read_record(keys.HEADS + "p")) == has_majority


@pytest.mark.parametrize(("disk_bytes", "expected_seconds"), [(0, 4), (10**9, 10), (10**11, 15)])
def test_a_merger_gets_time_to_sync_what_it_has_written(monkeypatch, disk_bytes, expected_seconds):
    clock = SimpleNamespace(monotonic=Mock(return_value=0.0))
    monkeypatch.setattr(progress, "time", clock)
    tracker = progress.MergeTracker("p")
    tracker.record_sample(CpuSample(1.0, 8, 1.0, 0.0, disk_bytes=disk_bytes))
    while not tracker.needs_second_merger:
        clock.monotonic.return_value += 1
        tracker.record_sample(CpuSample(1.0, 8, 0.0, 0.0))
    assert clock.monotonic() == expected_seconds
