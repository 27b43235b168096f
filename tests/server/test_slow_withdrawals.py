"""Withdrawals that were too slow for one version take several. The merges are real."""

import asyncio
import pkgutil
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock

import numpy as np
import pytest

from refbank.banks.verify import verify_version
from refbank.errors import OverloadedError
from refbank.protocol.ledger import ContributionQuery, Withdrawal
from refbank.protocol.withdrawals import RowSelection, WithdrawalRequest
from refbank.server.admission.pending_work import PendingWork
from refbank.server.cluster import keys
from refbank.server.ingest.withdrawals import Withdrawals
from refbank.server.merging import publication, removal_merge
from refbank.server.merging.retraction_budget import RetractionBudget
from refbank.server.merging.tree_tasks import TreeRunner
from refbank.server.merging.withdrawal_budget import select_withdrawals

pytestmark = pytest.mark.timeout(300)
LARGE_ROWS = range(2100)  # of each of two contributions


async def publish_version(node, before_removals=None):
    """`before_removals` delays each merge that withdraws many rows."""

    async def run_function(_, name, *arguments, **options):
        for key in "group", "answer_request", "is_optional", "is_urgent":
            options.pop(key, None)
        row_count = sum(len(item.row_indices) for item in options.get("withdrawals", ()))
        if before_removals and row_count > 100:
            await before_removals()
        return pkgutil.resolve_name(name)(*arguments, **options)

    workers = SimpleNamespace(run_function=run_function)
    services = publication.MergeServices(
        coordinator=node.coordinator,
        placement=SimpleNamespace(stage_version=AsyncMock(), get_replicas=lambda _: {}),
        workers=workers,
        tree_runner=TreeRunner(node.coordinator.peers, workers, 1),
        space=AsyncMock(),
        thread_count=1,
    )
    lease = await node.take_lease()
    await publication.Publication(services, node.archive, lease, node._backlog).publish_version()
    return await node.archive.find_manifest(None)


async def publish_interrupted_version(node, before_removals=None):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(removal_merge, "BUDGETED_MERGE_SECONDS", 0.0)
        return await publish_version(node, before_removals or asyncio.Event().wait)


async def withdraw_rows(node, contribution_ids, rows):
    items = [RowSelection(contribution_id=key, row_indices=tuple(rows)) for key in contribution_ids]
    await Withdrawals(node.archive).withdraw_rows(
        WithdrawalRequest(reason="a scratch", contributions=tuple(items)),
        SimpleNamespace(role="admin", subject="a"),
    )


async def start_large_withdrawal(node, monkeypatch):
    monkeypatch.setattr(removal_merge, "INITIAL_BUDGET", 1000)
    ids = []
    for sequence, rows in enumerate(np.random.default_rng(0).random((2, 3000, 16), np.float32)):
        query = ContributionQuery(station_id="import", sequence=sequence, skip_review=True)
        ids.append((await node.ingest.submit_contribution(query, rows)).contribution_id)
    await publish_version(node)
    await withdraw_rows(node, ids, LARGE_ROWS)
    return ids


def list_withdrawn_ids(node, head):
    return sorted(node.archive.store.history.list_withdrawn_ids(head.version))


async def poll_tail(node):
    node._backlog.pending["p"] = PendingWork(1, tail=await node.archive.reconcile_copies())


async def test_a_large_withdrawal_that_is_not_slow_takes_one_version(nodes, monkeypatch):
    await start_large_withdrawal(node := nodes[0], monkeypatch)
    await node.submit_rows(1)
    assert len(list_withdrawn_ids(node, await publish_version(node))) == 2 * len(LARGE_ROWS)


async def test_a_slow_withdrawal_is_split_and_delays_no_other_entry(nodes, monkeypatch):
    ids = await start_large_withdrawal(node := nodes[0], monkeypatch)
    await node.submit_rows(1)
    await withdraw_rows(node, ids, [2999])
    assert list_withdrawn_ids(node, await publish_interrupted_version(node)) == [2999, 5999]

    await withdraw_rows(node, ids, range(2599, 2999))  # an ordinary part
    small_ids = {*range(2599, 3000), *range(5599, 6000)}
    expected = small_ids | {start + row for start in (0, 3000) for row in LARGE_ROWS}
    previous, version_count = small_ids, 0
    while await node.read_record(keys.PENDING + "p"):
        version_count += 1
        receipt = await node.submit_rows(1 + version_count)
        head = await publish_version(node)
        assert (await node.ingest.read_contribution(receipt.contribution_id)).version
        assert verify_version(node.archive.store, head, 1).passed
        withdrawn = set(list_withdrawn_ids(node, head))
        record = await node.ingest.read_contribution(ids[0])
        assert len(record.withdrawals) == 3
        assert withdrawn == expected if record.withdrawn_version else previous < withdrawn
        previous = withdrawn
    assert version_count > 1 and record.withdrawn_version == head.version


async def test_a_part_of_a_withdrawal_is_signed_as_a_withdrawal_of_its_rows(nodes, monkeypatch):
    """After a restore, the cluster repeats the signed removals that stations present."""
    await start_large_withdrawal(node := nodes[0], monkeypatch)
    await node.submit_rows(1)
    await publish_interrupted_version(node)
    head = await publish_version(node)
    removals = node.archive.store.history.read_removals(head.version)
    assert {item.kind for item in removals} == {"withdrawal"}
    assert {item.author for item in removals} == {"a"}
    row_count = sum(len(item.row_indices) for item in removals)
    assert row_count == len(list_withdrawn_ids(node, head)) < 2 * len(LARGE_ROWS)


async def test_steady_uploads_cannot_interrupt_a_withdrawal_in_every_version(nodes, monkeypatch):
    await start_large_withdrawal(node := nodes[0], monkeypatch)
    for seed in 1, 2:
        await node.submit_rows(seed)
        await publish_interrupted_version(node)
    with pytest.raises(OverloadedError):
        await node.submit_rows(3)
    assert 0 < len(list_withdrawn_ids(node, await publish_version(node))) < 2 * len(LARGE_ROWS)
    await node.submit_rows(3)


async def test_a_small_withdrawal_overtakes_a_running_large_one(nodes, monkeypatch):
    ids = await start_large_withdrawal(node := nodes[0], monkeypatch)

    async def withdraw_and_block():
        await withdraw_rows(node, ids, [2999])
        await poll_tail(node)
        await asyncio.Event().wait()

    head = await publish_interrupted_version(node, withdraw_and_block)
    assert list_withdrawn_ids(node, head) == [2999, 5999]


@pytest.mark.parametrize(("is_limited", "expected"), [(False, [2, 1, 0]), (True, [2])])
def test_small_requests_wait_only_after_another_interruption(is_limited, expected):
    fields = {"contribution_id": "c", "withdrawn_by": "a", "reason": "r"}
    costs = {Withdrawal(row_indices=(i,), withdrawn_at=i, **fields): np.r_[10**6] for i in range(3)}
    budget = RetractionBudget(10)
    selected = select_withdrawals(costs, budget, limits_small_requests=is_limited)
    assert [item.withdrawn_at for item in selected] == expected
    assert budget.has_deferred_withdrawals == is_limited


async def test_a_long_removal_does_not_count_as_a_slow_merge_of_uploads(nodes, monkeypatch):
    await start_large_withdrawal(node := nodes[0], monkeypatch)
    await node.submit_rows(1)
    clock = SimpleNamespace(time=time.time, monotonic=lambda: 0.0)
    monkeypatch.setattr(publication, "time", clock)
    monkeypatch.setattr(removal_merge, "time", clock)

    async def advance_clock():
        clock.monotonic = lambda: 200.0

    await publish_version(node, advance_clock)
    assert node.catalog.heads["p"].merge_slowdown == 1


async def test_uploads_that_only_other_nodes_sampled_interrupt_no_removal(nodes, monkeypatch):
    await start_large_withdrawal(node := nodes[0], monkeypatch)
    has_estimated = asyncio.Event()

    def estimate_worst_case(_, tail):
        has_estimated.set()
        return [200.0] * len(tail.contributions)

    async def submit_burst():
        for seed in range(1, 5):
            await node.submit_rows(seed)
        await poll_tail(node)
        await has_estimated.wait()

    node._backlog.estimate_seconds = estimate_worst_case
    head = await publish_version(node, submit_burst)
    assert len(list_withdrawn_ids(node, head)) == 2 * len(LARGE_ROWS)
