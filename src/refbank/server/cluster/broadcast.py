"""Sends one request to several nodes and waits until enough of them have succeeded."""

from __future__ import annotations

import asyncio
import time
from collections.abc import Awaitable, Callable, Collection, Iterable, Sequence

from refbank.errors import RefbankError, UnavailableError
from refbank.protocol.messages import Member
from refbank.server.cluster.peers import Peers
from refbank.server.concurrency import start_background_task

_MIN_STRAGGLER_SECONDS = 2.0
_DEFERRAL_SECONDS = 1.0


def _list_deferred_members(
    peers: Peers, members: Sequence[Member], is_enough: Callable[[list[Member]], bool]
) -> list[Member]:
    slow = [m for m in members if m != peers.member and peers.has_slow_link(m)]
    if slow and is_enough([m for m in members if m not in slow and peers.get_state(m)]):
        return slow
    return []


async def call_until_enough(
    peers: Peers,
    activity: str,
    members: Sequence[Member],
    call: Callable[[Member], Awaitable[object]],
    is_enough: Callable[[list[Member]], bool],
    awaited_members: Collection[Member] = (),
) -> None:
    """Return once `is_enough(succeeded members)`, or raise UnavailableError.

    Live `awaited_members` that can write and are not slow then get as long again to finish. Other
    calls go on in the background. A member with a slow link is called only if the others fail or
    are late: it catches up as after an outage, at a rate that leaves room for the Raft log.
    """
    succeeded: list[Member] = []
    failures: list[str] = []

    async def call_member(member: Member) -> None:
        try:
            await call(member)
            succeeded.append(member)
        except (RefbankError, OSError) as error:
            failures.append(f"{member.node_id}: {error}")

    def start_calls(called: Iterable[Member]) -> None:
        for member in called:
            tasks[member] = start_background_task(call_member(member), activity)
            pending.add(tasks[member])

    tasks: dict[Member, asyncio.Task[None]] = {}
    pending: set[asyncio.Task[None]] = set()
    started_at, deferred = time.monotonic(), _list_deferred_members(peers, members, is_enough)
    start_calls(member for member in members if member not in deferred)
    while not is_enough(succeeded):
        remaining_seconds = started_at + _DEFERRAL_SECONDS - time.monotonic()
        if deferred and (failures or remaining_seconds <= 0):
            start_calls(deferred)
            deferred = []
        if not pending:
            raise UnavailableError(f"{activity} reached too few nodes ({'; '.join(failures)})")
        done, _ = await asyncio.wait(
            pending,
            timeout=remaining_seconds if deferred else None,
            return_when=asyncio.FIRST_COMPLETED,
        )
        pending -= done
    if stragglers := [
        tasks[m]
        for m in awaited_members
        if m in tasks
        if (state := peers.get_state(m)) and state.can_write and not peers.is_slow(m)
    ]:
        straggler_seconds = max(_MIN_STRAGGLER_SECONDS, time.monotonic() - started_at)
        await asyncio.wait(stragglers, timeout=straggler_seconds)
