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
    timeout_seconds: float | None = None,
) -> None:
    """Return once `is_enough(succeeded members)`, or raise UnavailableError.

    Live `awaited_members` that can write then get as long again to finish. Other calls go on in
    the background. `timeout_seconds` does not include the wait for `awaited_members`.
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
    try:
        async with asyncio.timeout(timeout_seconds):
            while pending and not is_enough(succeeded):
                _, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
    except TimeoutError:
        failures.append(f"timeout after {timeout_seconds:.0f} s")
    if not is_enough(succeeded):
        raise UnavailableError(f"{activity} reached too few nodes ({'; '.join(failures)})")
    if stragglers := [
        tasks[m] for m in awaited_members if (s := peers.get_state(m)) and s.can_write
    ]:
        straggler_seconds = max(_MIN_STRAGGLER_SECONDS, time.monotonic() - started_at)
        await asyncio.wait(stragglers, timeout=straggler_seconds)
