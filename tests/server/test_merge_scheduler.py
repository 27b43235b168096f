"""A slow or failing node leaves the merge lease to the others."""

import asyncio
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from refbank.errors import UnavailableError
from refbank.server.admission.backlog import Backlog, PendingWork
from refbank.server.cluster import keys
from refbank.server.cluster.peers import rank_members
from refbank.server.merging import decisions, scheduler
from refbank.server.merging.publication import Publication


async def create_scheduler(node):
    tail = await node.archive.reconcile_copies()
    work = PendingWork(0, tail=tail, first_seen_at=0.0, changed_at=0.0)
    node.list_writable = node.list_admitted
    merges = scheduler.MergeScheduler(
        Mock(coordinator=node.coordinator, workers=SimpleNamespace(is_full=False)),
        SimpleNamespace(open_archive=AsyncMock(return_value=node.archive)),
        SimpleNamespace(pending={"p": work}),
        SimpleNamespace(watch_merge_step=lambda step: step),
        SimpleNamespace(may_publish=True),
    )
    return merges, work


async def test_node_holds_no_lease_while_it_fetches_the_uploads(nodes):
    await nodes[0].submit_rows(1)
    merges, work = await create_scheduler(nodes[2])
    is_fetching, may_finish = asyncio.Event(), asyncio.Event()

    async def fetch_slowly(_):
        is_fetching.set()
        await may_finish.wait()

    nodes[2].archive.fetcher.fetch_blobs = fetch_slowly
    merge = asyncio.create_task(merges._run_merge("p", work))
    await is_fetching.wait()
    assert await nodes[0].read_record(keys.LEASES + "p") is None
    await nodes[0].take_lease()
    work.lease = await nodes[0].read_record(keys.LEASES + "p")
    may_finish.set()
    await merge
    assert await nodes[0].read_record(keys.LEASES + "p") == work.lease


@pytest.mark.timeout(120)
@pytest.mark.parametrize("failure_count", [0, 1])
async def test_node_gives_up_the_lease_once_if_it_fetches_a_later_upload_slowly(
    nodes, monkeypatch, failure_count
):
    await nodes[0].submit_rows(1)
    merges, work = await create_scheduler(nodes[2])
    work.failure_count = failure_count  # with another cause, such as a lost quorum
    monkeypatch.setattr(scheduler, "_MIN_FETCH_TIMEOUT_SECONDS", 0.0)
    monkeypatch.setattr(scheduler, "_FETCH_INTERVAL_SECONDS", 0.0)
    fetcher, may_finish = nodes[2].archive.fetcher, asyncio.Event()

    async def publish_version(_):
        fetcher.fetch_blobs = lambda _: may_finish.wait()
        await may_finish.wait()

    monkeypatch.setattr(Publication, "publish_version", publish_version)
    with pytest.raises(UnavailableError, match="fetching the uploads"):
        await merges._run_merge("p", work)
    assert await nodes[0].read_record(keys.LEASES + "p") is None
    assert work.failure_count == failure_count + 1

    del fetcher.fetch_blobs  # If every node is slow, one must still finish.
    asyncio.get_running_loop().call_later(0.5, may_finish.set)
    await merges._run_merge("p", work)
    assert may_finish.is_set() and work.failure_count == failure_count + 1


async def test_node_whose_merge_failed_starts_after_the_others(nodes, monkeypatch):
    await nodes[0].submit_rows(1)
    ranked = [nodes[int(m.node_id)] for m in rank_members([node.member for node in nodes], "p")]
    schedulers = [await create_scheduler(node) for node in ranked]
    clock = SimpleNamespace(monotonic=Mock(return_value=0.0))
    monkeypatch.setattr(scheduler, "time", clock)
    monkeypatch.setattr(Publication, "publish_version", AsyncMock(side_effect=OSError("full")))
    for merges, work in schedulers[:2]:
        with pytest.raises(OSError, match="full"):
            await merges._run_merge("p", work)

    def find_start_time(merges, work):
        work.lease_changed_at = clock.monotonic.return_value = 1000.0
        while not merges._should_start("p", work, {}):
            clock.monotonic.return_value += 1
        return clock.monotonic()

    first, second, healthy = (find_start_time(*item) for item in schedulers)
    assert healthy < first < second


@pytest.mark.timeout(120)
def test_node_gives_up_the_lease_if_it_cannot_replicate_its_draft_in_time(nodes, monkeypatch):
    node, is_replicating, offset_seconds = nodes[0], asyncio.Event(), 0.0
    call_peer, read_clock = node.call_peer, time.monotonic
    monkeypatch.setattr(time, "monotonic", lambda: read_clock() + offset_seconds)
    draft = Mock(row_count=5, list_blobs=list)
    monkeypatch.setattr(Publication, "_build_draft", AsyncMock(return_value=draft))

    async def call_peer_slowly(member, method, path, **options):
        if path.endswith("/blobs"):
            is_replicating.set()
            await asyncio.sleep(3000)
        return await call_peer(member, method, path, **options)

    async def run_merge():
        nonlocal offset_seconds
        await node.submit_rows(1)
        merges, work = await create_scheduler(node)
        node.call_peer = call_peer_slowly
        node.archive.fetcher.fetch_blobs = AsyncMock()  # A thread could time out on the fast clock.
        merge = asyncio.create_task(merges._run_merge("p", work))
        await is_replicating.wait()
        while offset_seconds < 780:  # With the test's timeout, that is 15 minutes.
            offset_seconds += 10
            await asyncio.sleep(0.001)
        with pytest.raises(UnavailableError):
            await merge

    asyncio.run(run_merge())


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the timeout ignores the publication deadline"
)
def test_a_long_merge_can_be_repeated_in_time_after_a_replication_timeout():
    merge_seconds = 300.0  # within admission's limit
    assert 2 * merge_seconds + decisions.compute_replication_timeout(merge_seconds) <= 900


async def publish_on_slow_link(node, monkeypatch, *, should_time_out):
    """Unless `should_time_out`, the replication finishes after its timeout has been evaluated."""
    monkeypatch.setattr(decisions, "_MIN_REPLICATION_TIMEOUT_SECONDS", 0.0)
    may_finish = asyncio.Event()

    async def call_peer_slowly(member, method, path, **options):
        if path.endswith("/blobs"):
            await may_finish.wait()
        return await type(node).call_peer(node, member, method, path, **options)

    def list_writable(members):
        if not should_time_out:
            may_finish.set()
        return node.list_admitted(members)

    node.call_peer, node.list_writable = call_peer_slowly, list_writable
    if should_time_out:
        with pytest.raises(UnavailableError, match="timeout"):
            await node.publish_version()
    else:
        assert (await node.publish_version()).version == 1


@pytest.mark.timeout(120)
@pytest.mark.parametrize("next_index", [0, 1])
async def test_a_later_attempt_publishes_however_slow_the_links_are(nodes, monkeypatch, next_index):
    await nodes[0].submit_rows(1)
    await publish_on_slow_link(nodes[0], monkeypatch, should_time_out=True)
    await publish_on_slow_link(nodes[next_index], monkeypatch, should_time_out=False)


@pytest.mark.timeout(120)
async def test_an_earlier_crash_or_failure_does_not_disable_the_timeout(nodes, monkeypatch):
    await (node := nodes[0]).submit_rows(1)
    await nodes[1].take_lease()
    node.coordinator.poll_catalog, backlog = AsyncMock(), Backlog(node.coordinator, 1)
    await backlog.poll_backlog()
    node._backlog.pending, backlog.pending["p"].failure_count = backlog.pending, 1
    await publish_on_slow_link(node, monkeypatch, should_time_out=True)


@pytest.mark.timeout(120)
async def test_a_draft_is_kept_if_every_live_majority_needs_the_slow_link(nodes, monkeypatch):
    await nodes[0].submit_rows(1)
    nodes[0]._backlog.pending["p"], nodes[2].is_admitted = PendingWork(0), False
    await publish_on_slow_link(nodes[0], monkeypatch, should_time_out=False)


@pytest.mark.timeout(60)
async def test_a_fetch_from_a_slow_merger_does_not_delay_one_from_its_successor(nodes):
    digest, fetcher = nodes[1].write_rows(1), nodes[2].archive.fetcher

    async def download_blob(member, digest, _):
        if member.node_id == "0":
            await asyncio.Event().wait()
        nodes[2].blobs.write(nodes[1].blobs.read_chunks(digest))

    fetcher.local_sources, fetcher._download = [], download_blob
    nodes[2].list_writable, nodes[2].watch_call = list, lambda _, call: call
    slow_fetch = fetcher.start_fetch(digest, "0")
    assert fetcher.start_fetch(digest) is fetcher.start_fetch(digest, "0") is slow_fetch
    await fetcher.fetch_blobs([digest], "1")
    assert digest in nodes[2].blobs


async def test_a_part_type_whose_inputs_cannot_be_fetched_gets_a_backoff(nodes, monkeypatch):
    await nodes[0].submit_rows(1)
    merges, work = await create_scheduler(nodes[0])
    now = time.monotonic() + 1000
    monkeypatch.setattr(scheduler, "time", SimpleNamespace(monotonic=lambda: now))
    nodes[0].archive.fetcher.fetch_blobs = AsyncMock(side_effect=OSError("read error"))
    assert merges._should_start("p", work, {})
    with pytest.raises(OSError, match="read error"):
        await merges._run_merge("p", work)
    assert not merges._should_start("p", work, {})
