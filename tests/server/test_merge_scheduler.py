"""A failing node leaves the merge lease to the others."""

import asyncio
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from refbank.server.admission import pending_work
from refbank.server.admission.pending_work import PendingWork
from refbank.server.cluster import keys
from refbank.server.cluster.peers import rank_members
from refbank.server.merging import scheduler
from refbank.server.merging.publication import Publication
from refbank.server.workers.pool import WorkerPool


async def create_scheduler(node):
    tail = await node.archive.reconcile_copies()
    work = PendingWork(0, tail=tail, first_seen_at=0.0, changed_at=0.0)
    node.list_writable = node.list_preferred = node.list_admitted
    merges = scheduler.MergeScheduler(
        Mock(coordinator=node.coordinator, workers=WorkerPool()),
        SimpleNamespace(open_archive=AsyncMock(return_value=node.archive)),
        SimpleNamespace(pending={"p": work}),
        SimpleNamespace(watch_merge_step=lambda step: step, watch_request=lambda call: call),
        SimpleNamespace(may_publish=True),
        Mock(),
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


async def test_a_restarted_node_does_not_wait_again_for_further_uploads(nodes):
    await nodes[0].submit_rows(1)
    merges, _ = await create_scheduler(nodes[0])
    part_type = nodes[0].archive.part_type
    for predates_node in False, True:
        work = PendingWork(0, first_seen_at=5.0, changed_at=5.0, predates_node=predates_node)
        assert (merges._compute_batch_end(part_type, work) == 5.0) == predates_node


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


async def test_a_long_tail_is_read_in_parts_and_again_after_a_commit(nodes, monkeypatch):
    monkeypatch.setattr(pending_work, "_MAX_REREAD_ENTRY_COUNT", 1)
    node, work = nodes[0], PendingWork(0)

    async def read_tail():
        records = (await node.coordinator.store.read_cached(work.list_tail_reads("p"))).records
        return work.update_tail("p", records), sum("/entries/" in key for key in records)

    for seed in (1, 2, 3):
        await node.submit_rows(seed)
    assert await read_tail() == (True, 3)
    await node.submit_rows(4)
    assert await read_tail() == (True, 1)
    assert work.tail == await node.archive.reconcile_copies()
    await node.publish_version()
    await node.submit_rows(5)
    assert [await read_tail() for _ in range(2)] == [(False, 1), (True, 1)]
    assert work.tail == await node.archive.reconcile_copies()


@pytest.mark.parametrize(("entry_count", "starts_at_once"), [(1, True), (2, False)])
async def test_only_a_lone_entry_of_an_idle_bank_waits_for_no_others(
    nodes, monkeypatch, entry_count, starts_at_once
):
    monkeypatch.setattr(scheduler, "_IDLE_PART_TYPE_SECONDS", 0.0)
    await nodes[0].submit_rows(1)
    await nodes[0].publish_version()
    merges, work = await create_scheduler(nodes[0])
    work.entries = dict.fromkeys(range(entry_count))
    batch_end_at = merges._compute_batch_end(nodes[0].archive.part_type, work)
    assert (batch_end_at == work.first_seen_at) == starts_at_once
