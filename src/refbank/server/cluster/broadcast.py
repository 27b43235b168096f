"""Sends one request to several nodes and waits until enough of them have succeeded."""

from __future__ import annotations

import asyncio
import time
from collections.abc import Awaitable, Callable, Collection, Sequence

from refbank.errors import RefbankError, UnavailableError
from refbank.protocol.messages import Member
from refbank.server.cluster.peers import Peers
from refbank.server.concurrency import start_background_task

_MIN_STRAGGLER_SECONDS = 2.0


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
    calls go on in the background.
    """
    succeeded: list[Member] = []
    failures: list[str] = []

    async def call_member(member: Member) -> None:
        try:
            await call(member)
            succeeded.append(member)
        except (RefbankError, OSError) as error:
            failures.append(f"{member.node_id}: {error}")

    started_at = time.monotonic()
    tasks = {member: start_background_task(call_member(member), activity) for member in members}
    pending = set(tasks.values())
    while not is_enough(succeeded):
        if not pending:
            raise UnavailableError(f"{activity} reached too few nodes ({'; '.join(failures)})")
        pending -= (await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED))[0]
    if stragglers := [
        tasks[m]
        for m in awaited_members
        if (state := peers.get_state(m)) and state.can_write and not peers.is_slow(m)
    ]:
        straggler_seconds = max(_MIN_STRAGGLER_SECONDS, time.monotonic() - started_at)
        await asyncio.wait(stragglers, timeout=straggler_seconds)
