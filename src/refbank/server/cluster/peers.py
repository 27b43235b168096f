"""Heartbeats: liveness, loaded shards and catalog changes travel here, without a quorum.

A node exchanges heartbeats with the voting nodes and its storage group. One voting node relays
the state of all others, as changes only, so that traffic per node stays flat as the cluster grows.
A node that reaches no voting node contacts the other nodes of its site instead.
"""

from __future__ import annotations

import asyncio
import functools
import logging
import secrets
import time
from collections.abc import Awaitable, Callable, Iterable
from typing import Any, TypeVar

import msgspec
from blake3 import blake3

from refbank.errors import RefbankError
from refbank.protocol.messages import Member
from refbank.protocol.transport import NodeUnreachableError, Transport
from refbank.server.cluster.catalog import Catalog, CatalogUpdate, Position
from refbank.server.concurrency import Signal, SingleFlight

T = TypeVar("T")

HEARTBEAT_INTERVAL_SECONDS = 0.8
LIVENESS_TIMEOUT_SECONDS = 2.5
_CALL_GRACE_SECONDS = 2.0

logger = logging.getLogger(__name__)


class LoadedShards(msgspec.Struct, frozen=True):
    version: int
    shards: tuple[int, ...]


class NodeState(msgspec.Struct, frozen=True, kw_only=True):
    node_id: str
    boot_id: str  # changes with each start of the process
    admitted: bool
    can_score: bool
    can_write: bool  # its disk is neither full nor stalled
    can_load: bool  # it can write, and does not keep failing to load a head
    core_count: int
    shard_memory_bytes: int
    loaded: dict[str, LoadedShards]


class Heartbeat(msgspec.Struct, frozen=True, kw_only=True):
    state: NodeState
    position: Position
    relay_cursor: tuple[str, int] | None  # asks for other nodes' states


class HeartbeatReply(msgspec.Struct, frozen=True, kw_only=True):
    state: NodeState
    catalog: CatalogUpdate | None
    relay_cursor: tuple[str, int]
    relayed: dict[str, NodeState | None]  # None: no longer live


def rank_members(members: Iterable[Member], key: str) -> list[Member]:
    """Order `members` by rendezvous hashing: every node computes the same order for `key`."""
    return sorted(members, key=lambda m: blake3(f"{key}/{m.node_id}".encode()).digest())


class Peers:
    def __init__(
        self,
        member: Member,
        catalog: Catalog,
        transport: Transport,
        get_own_state: Callable[[], NodeState],
    ) -> None:
        self.member, self._catalog, self._transport = member, catalog, transport
        self._get_own_state = get_own_state
        self.own_state_changed = Signal()
        self.has_completed_round = False
        self._direct: dict[str, tuple[NodeState, float]] = {}
        self._exchanges = SingleFlight()
        # What this node relays to others: each state with the number of its last change.
        self._incarnation, self._change_count = secrets.token_hex(8), 0
        self._table: dict[str, tuple[NodeState | None, int]] = {}
        # What a voting node has relayed to this one.
        self._relay_id, self._relay_cursor = "", ("", 0)
        self._relayed: dict[str, NodeState | None] = {}

    def _get_direct_state(self, node_id: str) -> NodeState | None:
        state, contacted_at = self._direct.get(node_id, (None, 0.0))
        return state if time.monotonic() - contacted_at < LIVENESS_TIMEOUT_SECONDS else None

    def _is_direct_peer(self, member: Member) -> bool:
        return member.group is not None and (member.voting or member.group == self.member.group)

    def get_state(self, member: Member) -> NodeState | None:
        """Return the state of `member`, or None if it is not live."""
        if member.node_id == self.member.node_id:
            return self._get_own_state()
        state = self._get_direct_state(member.node_id)
        if state or self._is_direct_peer(member) or not self._get_direct_state(self._relay_id):
            return state
        return self._relayed.get(member.node_id)

    def list_admitted(self, members: Iterable[Member]) -> list[Member]:
        return [m for m in members if (state := self.get_state(m)) and state.admitted]

    def list_writable(self, members: Iterable[Member]) -> list[Member]:
        """Return the admitted `members` whose disks accept writes."""
        return [m for m in members if (s := self.get_state(m)) and s.admitted and s.can_write]

    def answer_heartbeat(self, heartbeat: Heartbeat) -> HeartbeatReply:
        state, sender = heartbeat.state, self._catalog.members.get(heartbeat.state.node_id)
        if sender is None or not self._is_direct_peer(sender):
            self._record_state(state, time.monotonic())
        elif self._get_direct_state(state.node_id):
            # Only a reply shows that this node can call the peer, so its liveness is unchanged.
            self._record_state(state, self._direct[state.node_id][1])
        relayed = {}
        if heartbeat.relay_cursor is not None:
            incarnation, count = heartbeat.relay_cursor
            count = count if incarnation == self._incarnation else 0
            relayed = {key: state for key, (state, number) in self._table.items() if number > count}
        return HeartbeatReply(
            state=self._get_own_state(),
            catalog=self._catalog.create_update(heartbeat.position),
            relay_cursor=(self._incarnation, self._change_count),
            relayed=relayed,
        )

    def _record_state(self, state: NodeState, contacted_at: float) -> None:
        self._direct[state.node_id] = (state, contacted_at)
        self._update_table(state.node_id, state)

    def _update_table(self, node_id: str, state: NodeState | None) -> None:
        previous = self._table.get(node_id, (None, 0))[0]
        if previous != state:
            self._change_count += 1
            self._table[node_id] = (state, self._change_count)
        if (previous is None) != (state is None):
            logger.info("node %s is %s", node_id, "live" if state else "unreachable")

    async def _exchange_heartbeat(self, member: Member) -> None:
        is_relay = member.node_id == self._relay_id
        heartbeat = Heartbeat(
            state=self._get_own_state(),
            position=self._catalog.position,
            relay_cursor=self._relay_cursor if is_relay else None,
        )
        try:
            reply = await self._transport.request_json(
                member.url,
                "POST",
                "/internal/heartbeats",
                HeartbeatReply,
                message=heartbeat,
                timeout_seconds=LIVENESS_TIMEOUT_SECONDS,
            )
        except RefbankError:
            return
        self._record_state(reply.state, time.monotonic())
        self._catalog.apply_update(reply.catalog)
        if is_relay and member.node_id == self._relay_id:
            if reply.relay_cursor[0] != self._relay_cursor[0]:
                self._relayed = {}
            self._relayed.update(reply.relayed)
            self._relay_cursor = reply.relay_cursor

    async def send_heartbeats(self) -> None:
        self.member = self._catalog.members.get(self.member.node_id, self.member)
        for node_id in self._table:
            self._update_table(node_id, self._get_direct_state(node_id))
        others = [m for m in self._catalog.list_members() if m.node_id != self.member.node_id]
        voters = rank_members(self._catalog.list_voters(), self.member.node_id)
        live_voters = [voter for voter in voters if self._get_direct_state(voter.node_id)]
        if not self.member.voting and not self._get_direct_state(self._relay_id):
            self._relay_id = (live_voters or voters)[0].node_id
        is_cut_off = not live_voters and not self.member.voting
        tasks = [
            self._exchanges.start_task(
                member.node_id,
                functools.partial(self._exchange_heartbeat, member),
            )
            for member in others
            if self._is_direct_peer(member) or (is_cut_off and member.site == self.member.site)
        ]
        if not self.has_completed_round:
            await asyncio.gather(*tasks)
            self.has_completed_round = True

    async def watch_call(self, member: Member, call: Awaitable[T]) -> T:
        """Await `call`, and abandon it when `member` stops answering heartbeats or restarts."""
        task, boot_ids = asyncio.ensure_future(call), set()
        try:
            while True:
                if was_live := self.get_state(member):
                    boot_ids.add(was_live.boot_id)
                if len(boot_ids) > 1:
                    raise NodeUnreachableError(f"node {member.node_id} has restarted")
                await asyncio.wait([task], timeout=_CALL_GRACE_SECONDS)
                if task.done():
                    return task.result()
                if not was_live and self.get_state(member) is None:
                    raise NodeUnreachableError(f"node {member.node_id} is unreachable")
        finally:
            task.cancel()

    async def call_peer(self, member: Member, method: str, path: str, **options: Any) -> bytes:
        """Send a request that may take as long as `member` stays live, or `timeout_seconds`."""
        options.setdefault("timeout_seconds", 3600.0)
        call = self._transport.request_bytes(member.url, method, path, **options)
        return await self.watch_call(member, call)
