import asyncio

import pytest

from refbank.errors import OverloadedError
from refbank.protocol.messages import Credential
from refbank.server.api import connections, pacing
from refbank.server.api.body_memory import MemoryBudget, Reservation
from refbank.server.api.pacing import (
    MAX_LAG_SECONDS,
    MIN_BYTES_PER_SECOND,
    SlowTransferError,
    extend_deadline,
    write_paced,
)

MIB = 2**20


def fill_share(budget, credential_id, part_type=None):
    """Return how many MiB a new request of the credential gets."""
    reservation, count = Reservation(budget, credential_id, part_type), 0
    while reservation.try_reserve_bytes(MIB):
        count += 1
    return count


def create_budget_without_exemption(wait_seconds=0.0):
    budget = MemoryBudget(96 * MIB, wait_seconds)
    exempt = Reservation(budget, "exempt")
    assert exempt.try_reserve_bytes(1000 * MIB)
    return budget, exempt


def test_each_credential_leaves_memory_for_the_next():
    budget, _ = create_budget_without_exemption()
    assert [fill_share(budget, name) for name in "aabcd"] == [48, 0, 24, 12, 6]
    assert Reservation(budget, "a").try_reserve_bytes(1000), "a small request needs no share"


def test_one_part_type_leaves_a_third():
    budget, _ = create_budget_without_exemption()
    assert [fill_share(budget, name, "door") for name in "abc"] == [48, 16, 0]
    assert fill_share(budget, "c", "hood") == 16


def test_gateway_passes_the_bytes_on_to_its_caller():
    budget, _ = create_budget_without_exemption()
    reservation = Reservation(budget, "gateway")
    assert reservation.try_reserve_bytes(48 * MIB)
    reservation.transfer_bytes("faulty")
    assert [fill_share(budget, name) for name in ("faulty", "gateway")] == [0, 24]


@pytest.mark.parametrize("credential_count", [1, 20])
def test_partly_received_bodies_never_wait_for_each_other_forever(credential_count):
    budget, held_counts, totals = MemoryBudget(96 * MIB, 3600), [0] * 20, []

    async def receive_body(index):
        reservation = Reservation(budget, f"s{index % credential_count}", "door")
        for _ in range(40):
            await reservation.reserve_bytes(MIB)
            held_counts[index] += 1
            totals.append(sum(held_counts))
            await asyncio.sleep(0)
        held_counts[index] = 0
        reservation.release_bytes()

    async def receive_bodies():
        await asyncio.wait_for(asyncio.gather(*map(receive_body, range(20))), 60)

    asyncio.run(receive_bodies())
    assert len(totals) == 800 and max(totals) <= 96 + 40


def test_requests_beyond_the_share_are_refused_after_a_wait_or_if_too_many_wait():
    async def send_requests(wait_seconds):
        budget, _ = create_budget_without_exemption(wait_seconds)
        fill_share(budget, "a")
        waits = [Reservation(budget, "a").reserve_bytes(MIB) for _ in range(1 + 64 * wait_seconds)]
        await asyncio.gather(*waits)

    for wait_seconds in (0, 1):
        with pytest.raises(OverloadedError, match="credential_id='a'"):
            asyncio.run(send_requests(wait_seconds))


@pytest.mark.parametrize(("rate_ratio", "survives"), [(1.1, True), (0.5, False)])
def test_transfer_must_keep_the_minimum_rate_also_after_a_fast_start(rate_ratio, survives):
    deadline = extend_deadline(extend_deadline(float("inf"), 0, 0), 200 * MIB, 0)
    assert deadline == MAX_LAG_SECONDS
    for now in range(1, 100):
        if now <= deadline:
            deadline = extend_deadline(deadline, rate_ratio * MIN_BYTES_PER_SECOND, now)
    assert (deadline > 99) == survives


def test_write_to_a_stalled_reader_is_abandoned(monkeypatch):
    monkeypatch.setattr(pacing, "MAX_LAG_SECONDS", 0.01)
    with pytest.raises(SlowTransferError):
        asyncio.run(write_paced(lambda _: asyncio.Event().wait(), [bytes(MIB)]))


def test_connections_are_limited_for_each_credential(monkeypatch):
    monkeypatch.setattr(connections, "_MAX_CONNECTION_COUNT", 2)
    registry = connections.ConnectionRegistry()
    faulty, healthy = (Credential(credential_id=c, role="station", subject=c) for c in "ab")
    registry.add_connection(faulty, 1)
    registry.add_connection(faulty, 2)
    with pytest.raises(OverloadedError, match="already has 2 connections"):
        registry.add_connection(faulty, 3)
    registry.add_connection(healthy, 4)
    registry.remove_connection("a", 1)
    registry.add_connection(faulty, 3)
