"""Heartbeats: liveness, loaded shards and catalog changes travel here, without a quorum.

A node exchanges heartbeats with its storage group and with its parents in a tree whose roots are
the voting nodes. It reports the states of its descendants to each parent, and one parent relays
those of all nodes to it. Only changes are sent, so traffic per node stays flat in a large cluster.
Many changes take several heartbeats, and a large catalog update takes a request of its own.
A node that lacks a parent also contacts the voting nodes, and one that reaches none, its site and
the other members in turn.
"""

from __future__ import annotations

import asyncio
import functools
import logging
import math
import random
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable
from typing import Any, TypeVar

import msgspec
from blake3 import blake3

from refbank.cluster_clock import CLUSTER_CLOCK
from refbank.errors import RefbankError, UnavailableError
from refbank.protocol.messages import Member
from refbank.protocol.transport import NodeUnreachableError, Transport
from refbank.quorum import is_majority
from refbank.server.cluster.catalog import (
    FEATURE_LEVEL_0_6,
    MIN_FEATURE_LEVEL,
    Catalog,
    CatalogUpdate,
    Position,
)
from refbank.server.cluster.delays import DelayMonitor, compute_max_delay
from refbank.server.cluster.heartbeat_tree import (
    INITIAL_CURSOR,
    MAX_PAGE_BYTES,
    Cursor,
    StateChanges,
    StateReplica,
    StateTable,
    list_descendant_ids,
    list_parents,
)
from refbank.server.cluster.node_state import LoadedShards as LoadedShards
from refbank.server.cluster.node_state import NodeState as NodeState
from refbank.server.cluster.own_removal import OwnRemoval
from refbank.server.concurrency import Signal, SingleFlight

T = TypeVar("T")

HEARTBEAT_PATH = "/internal/heartbeats"
CATALOG_PATH = "/internal/catalog"
HEARTBEAT_INTERVAL_SECONDS = 0.8
MIN_HEARTBEAT_INTERVAL_SECONDS = 0.1  # while this node's state keeps changing
LIVENESS_TIMEOUT_SECONDS = 2.5
_RELAY_TIMEOUT_SECONDS = 2 * LIVENESS_TIMEOUT_SECONDS  # outlasts the change to another parent
_CALL_GRACE_SECONDS = 2.0
_CATALOG_TIMEOUT_SECONDS, _CATALOG_IDLE_SECONDS = 600.0, 10.0
_LINK_SAMPLE_COUNT = 3
TAKEOVER_SECONDS = 15.0
_CUT_OFF_SECONDS = 5.0  # of failures, which outlasts an election
_ISOLATION_SECONDS = 10.0  # without a voter, after which a node accepts that it is cut off

logger = logging.getLogger(__name__)


class Heartbeat(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    state: NodeState
    position: Position
    descendants: StateChanges | None = None  # sent to parents
    relay_cursor: Cursor | None = None  # asks for the states of all nodes
    # Once every node runs release 0.6.0, `state.loaded` is empty and these carry its changes.
    own_changes: StateChanges | None = None
    peer_cursor: Cursor | None = None  # of the sender's copy of the receiver's state
    fetches_catalog: bool = False  # if the reply has `has_large_catalog`; not in release 0.6.0


class HeartbeatReply(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    state: NodeState
    reaches_voter: bool
    catalog: CatalogUpdate | None = None
    catalog_age_seconds: float | None = None  # since a quorum confirmed it
    has_large_catalog: bool = False  # The update exceeds a page, so `catalog` is None.
    descendants_cursor: Cursor | None = None
    relayed: StateChanges | None = None
    own_changes: StateChanges | None = None  # as in Heartbeat
    peer_cursor: Cursor | None = None
    unix_time: float | None = None  # by its own clock
    is_time_agreed: bool = False


def rank_members(members: Iterable[Member], key: str) -> list[Member]:
    """Order `members` by rendezvous hashing: every node computes the same order for `key`."""
    return sorted(members, key=lambda m: blake3(f"{key}/{m.node_id}".encode()).digest())


def is_due_by_rank(
    own: Member, members: Iterable[Member], key: str, waiting_seconds: float
) -> bool:
    """Return whether `own` runs the job `key`, which has shown no progress for `waiting_seconds`.

    The node of rank n starts after n delays, so a live node that is stuck costs only one of them.
    """
    ranked = rank_members(members, key)
    return own in ranked and waiting_seconds >= ranked.index(own) * TAKEOVER_SECONDS


class Peers:
    def __init__(
        self,
        member: Member,
        catalog: Catalog,
        transport: Transport,
        get_own_state: Callable[[], NodeState],
        removal: OwnRemoval | None = None,
    ) -> None:
        self.member, self._catalog, self._transport = member, catalog, transport
        self._get_own_state, self._removal = get_own_state, removal
        self.own_state_changed = Signal()
        self.has_completed_round = False
        self._direct: dict[str, tuple[NodeState, float]] = {}
        self._exchanges, self._catalog_fetches = SingleFlight(), SingleFlight()
        self._refusing_ids: set[str] = set()  # whose refusal of a heartbeat has been logged
        self._parent_ids: set[str] = set()
        # The parents that reach a voter, each with the cursor of its copy of `_descendants`.
        # The first one has answered for the longest time, and is the relay.
        self._uplinks: dict[str, Cursor] = {}
        self._children: dict[str, StateReplica] = {}  # with their descendants
        self._relayed, self._relayed_at = StateReplica(), 0.0
        self._descendants = StateTable()
        self._live_states = StateTable()
        self._own_state = StateTable()
        self._peer_states: defaultdict[str, StateReplica] = defaultdict(StateReplica)
        self._own_cursors: dict[str, Cursor] = {}  # of each peer's copy of `_own_state`
        self._round_started_at, self._outdated_until = time.monotonic(), 0.0
        self._voter_reached_at = -math.inf
        self._round_trip_seconds: dict[str, float] = {}  # of the last heartbeats in the group
        self.link_delay = DelayMonitor(_LINK_SAMPLE_COUNT)
        self.store_failed_at = math.inf  # the first of the current run of failures
        self._majority_seen_at, self.is_cut_off = time.monotonic(), False

    def _get_direct_state(self, node_id: str) -> NodeState | None:
        state, contacted_at = self._direct.get(node_id, (None, 0.0))
        return state if time.monotonic() - contacted_at < LIVENESS_TIMEOUT_SECONDS else None

    def _is_direct_peer(self, member: Member) -> bool:
        """Return whether `member` is live only if it answers this node's own heartbeats."""
        is_in_group = member.group is not None and member.group == self.member.group
        return is_in_group or member.node_id in self._parent_ids

    @property
    def _reaches_voter(self) -> bool:
        return self.member.voting or any(map(self._get_direct_state, self._uplinks))

    @property
    def has_current_view(self) -> bool:
        """False after this node was paused or lost its parents, when all others seem to be down.

        Also False after its start, until it has all pages of the others' banks.
        """
        now = time.monotonic()
        if now - self._round_started_at > LIVENESS_TIMEOUT_SECONDS or now < self._outdated_until:
            return False
        return self._reaches_voter or now - self._voter_reached_at > _ISOLATION_SECONDS

    def _get_reported_state(self, member: Member) -> NodeState | None:
        state = self._get_direct_state(member.node_id)
        if state is None and not self._is_direct_peer(member):
            return self._live_states.values.get(member.node_id)
        return state

    def list_unsupported_ids(self) -> list[str]:
        """Return the running members that count as down because of their release."""
        states = filter(None, map(self._get_reported_state, self._catalog.list_members()))
        return [state.node_id for state in states if state.feature_level < MIN_FEATURE_LEVEL]

    def get_state(self, member: Member) -> NodeState | None:
        """Return the state of `member`, or None if it is not live or its release is too old."""
        if member.node_id == self.member.node_id:
            return self._get_own_state()
        state = self._get_reported_state(member)
        if state is not None and state.feature_level < MIN_FEATURE_LEVEL:
            return None
        # A spare reports itself as admitted until it learns that it has been assigned a role.
        return state if state and (state.has_role or member.is_spare) else None

    def list_admitted(self, members: Iterable[Member]) -> list[Member]:
        return [m for m in members if (state := self.get_state(m)) and state.admitted]

    def has_quorum(self) -> bool:
        """Return whether a majority of the voters is live and admitted."""
        voters = self._catalog.list_voters()
        return is_majority(len(self.list_admitted(voters)), len(voters))

    def has_majority_with(self, members_revision: int) -> bool:
        """Return whether most of the voters that this node knows have that list of members."""
        states = list(map(self.get_state, self._catalog.list_voters()))
        count = sum(s is not None and s.members_revision == members_revision for s in states)
        return is_majority(count, len(states))

    def list_writable(self, members: Iterable[Member]) -> list[Member]:
        """Return the admitted `members` whose disks accept writes."""
        return [m for m in members if (s := self.get_state(m)) and s.admitted and s.can_write]

    def is_slow(self, member: Member) -> bool:
        """Return whether a majority of its storage group has much faster disks and links."""
        if (state := self.get_state(member)) is None or not state.delay_seconds:
            return False
        group = self._catalog.list_group(member.group)
        delays = [s.delay_seconds for m in self.list_writable(group) if (s := self.get_state(m))]
        return state.delay_seconds >= compute_max_delay(delays, len(group))

    def has_slow_link(self, member: Member) -> bool:
        state = self.get_state(member)
        return state is not None and state.has_link_delay and self.is_slow(member)

    def has_slow_disk(self, member: Member) -> bool:
        """Return whether a node of its group has a much faster disk. The majority may need both."""
        state = self.get_state(member)
        if state is None or not state.delay_seconds or state.has_link_delay:
            return False
        group = self.list_writable(self._catalog.list_group(member.group))
        delays = [s.delay_seconds for m in group if (s := self.get_state(m))]
        return state.delay_seconds >= compute_max_delay(delays, 1)

    def is_congested(self) -> bool:
        """Return whether this node's link is slow, also if that makes it lose heartbeats."""
        if not self.link_delay.get_delay_seconds(time.monotonic()):
            return False
        group = self._catalog.list_group(self.member.group)
        return self.is_slow(self.member) or not is_majority(
            len(self.list_writable(group)), len(group)
        )

    def list_preferred(self, members: Iterable[Member]) -> list[Member]:
        """Return the writable `members` that are not slow, nor cut off unless all of them are."""
        fast = [member for member in self.list_writable(members) if not self.is_slow(member)]
        return [m for m in fast if (state := self.get_state(m)) and not state.is_cut_off] or fast

    def has_group_majority(self, group_name: str | None) -> bool:
        """Return whether a majority of that storage group is live."""
        group = self._catalog.list_group(group_name)
        return is_majority(sum(self.get_state(m) is not None for m in group), len(group))

    def _update_cut_off(self, now: float) -> None:
        """Its peers may still reach this node, and would then wait for it to run its jobs."""
        if self.member.group is None or self.has_group_majority(self.member.group):
            self._majority_seen_at = now
        self.is_cut_off = now - min(self._majority_seen_at, self.store_failed_at) > _CUT_OFF_SECONDS

    @property
    def _sends_deltas(self) -> bool:
        return self._catalog.feature_level >= FEATURE_LEVEL_0_6

    def _encode_own_state(self, cursor: Cursor | None) -> tuple[NodeState, StateChanges | None]:
        """A peer that has sent no `cursor` gets the whole state."""
        state = self._get_own_state()
        if cursor is None or not self._sends_deltas:
            return state, None
        self._own_state.replace_values({state.node_id: state})
        changes = self._own_state.list_changes(cursor, splits_loaded=True)
        return msgspec.structs.replace(state, loaded={}), changes

    def _apply_changes(self, replica: StateReplica, changes: StateChanges) -> None:
        replica.apply_changes(changes)
        if replica.is_partial:
            self._outdated_until = time.monotonic() + LIVENESS_TIMEOUT_SECONDS

    def _decode_peer_state(self, message: Heartbeat | HeartbeatReply) -> NodeState | None:
        """Return None if the changes extend a copy that this node lacks, as after its restart."""
        node_id = message.state.node_id
        if message.peer_cursor is None:
            self._own_cursors.pop(node_id, None)
        else:
            self._own_cursors[node_id] = message.peer_cursor
        if (changes := message.own_changes) is None:
            return message.state
        replica = self._peer_states[node_id]
        self._apply_changes(replica, changes)
        state = replica.values.get(node_id) if replica.cursor[0] == changes.cursor[0] else None
        return state if state is not None and state.node_id == node_id else None

    def _record_sender(self, heartbeat: Heartbeat, state: NodeState) -> None:
        node_id = state.node_id
        sender, previous = self._catalog.members.get(node_id), self._get_direct_state(node_id)
        if sender is None or not self._is_direct_peer(sender):
            self._direct[node_id] = (state, time.monotonic())
        elif previous:
            # Only a reply shows that this node can call the peer, so its liveness is unchanged.
            self._direct[node_id] = (state, self._direct[node_id][1])
        if state != previous or (heartbeat.descendants and heartbeat.descendants.values):
            self._update_tables()

    def answer_heartbeat(self, heartbeat: Heartbeat) -> HeartbeatReply:
        node_id, cursor = heartbeat.state.node_id, heartbeat.relay_cursor
        if heartbeat.descendants is None:
            self._children.pop(node_id, None)
        else:
            replica = self._children.setdefault(node_id, StateReplica())
            self._apply_changes(replica, heartbeat.descendants)
        if (state := self._decode_peer_state(heartbeat)) is not None:
            self._record_sender(heartbeat, state)
        own_state, own_changes = self._encode_own_state(heartbeat.peer_cursor)
        splits_loaded = own_changes is not None
        # After a rollback, the sender's catalog has lost heads, which this node cannot confirm.
        is_sender_ahead = heartbeat.position > self._catalog.position
        update = self._catalog.create_update(heartbeat.position)
        is_large = heartbeat.fetches_catalog and len(msgspec.json.encode(update)) > MAX_PAGE_BYTES
        return HeartbeatReply(
            state=own_state,
            reaches_voter=self._reaches_voter,
            catalog=None if is_large else update,
            catalog_age_seconds=None
            if is_sender_ahead or is_large
            else self._catalog.get_age_seconds(),
            has_large_catalog=is_large,
            descendants_cursor=self._children[node_id].cursor if heartbeat.descendants else None,
            relayed=cursor and self._live_states.list_changes(cursor, splits_loaded=splits_loaded),
            own_changes=own_changes,
            peer_cursor=self._peer_states[node_id].cursor if splits_loaded else None,
            unix_time=time.time(),
            is_time_agreed=CLUSTER_CLOCK.is_agreed(),
        )

    def _filter_descendants(
        self, child_id: str, states: dict[str, NodeState]
    ) -> dict[str, NodeState]:
        """A scoring-only node may report only the nodes below it in the tree."""
        child = self._catalog.members.get(child_id)
        if not states or (child is not None and not child.is_scoring_only):
            return states
        descendant_ids = list_descendant_ids(self._catalog.list_members(), child_id)
        return {node_id: states[node_id] for node_id in states.keys() & descendant_ids}

    def _update_tables(self) -> None:
        direct = {key: state for key in self._direct if (state := self._get_direct_state(key))}
        descendants: dict[str, NodeState] = {}
        for node_id, replica in self._children.items():
            if node_id in direct:
                descendants |= self._filter_descendants(node_id, replica.values)
        descendants |= {node_id: direct[node_id] for node_id in self._children.keys() & direct}
        if self._descendants.replace_values(descendants) and not self.member.voting:
            self.own_state_changed.notify()
        has_relay = time.monotonic() - self._relayed_at < _RELAY_TIMEOUT_SECONDS
        states = (self._relayed.values if has_relay else {}) | descendants | direct
        for node_id in states.keys() ^ self._live_states.values.keys():
            logger.info("node %s is %s", node_id, "live" if node_id in states else "unreachable")
        self._live_states.replace_values(states)

    def _is_relay(self, node_id: str) -> bool:
        return next(iter(self._uplinks), node_id) == node_id

    async def _fetch_catalog(self, member: Member) -> None:
        epoch, revision = self._catalog.get_requested_position()
        body = await self._transport.request_bytes(
            member.url,
            "GET",
            CATALOG_PATH,
            query={"epoch": epoch, "revision": revision, "is_cached": "true"},
            timeout_seconds=_CATALOG_TIMEOUT_SECONDS,
            idle_timeout_seconds=_CATALOG_IDLE_SECONDS,
        )
        self._catalog.apply_peer_update(msgspec.json.decode(body, type=CatalogUpdate | None))
        self.own_state_changed.notify()  # The next heartbeat confirms it.

    async def _exchange_heartbeat(self, member: Member, is_uplink: bool) -> None:
        node_id = member.node_id
        cursor = self._uplinks.get(node_id, INITIAL_CURSOR)
        own_state, own_changes = self._encode_own_state(
            self._own_cursors.get(node_id, INITIAL_CURSOR)
        )
        descendants = self._descendants.list_changes(cursor, splits_loaded=own_changes is not None)
        heartbeat = Heartbeat(
            state=own_state,
            position=self._catalog.get_requested_position(),
            descendants=descendants if is_uplink else None,
            relay_cursor=self._relayed.cursor if is_uplink and self._is_relay(node_id) else None,
            own_changes=own_changes,
            peer_cursor=self._peer_states[node_id].cursor,
            fetches_catalog=True,
        )
        sent_at = time.monotonic()
        try:
            reply = await self._transport.request_json(
                member.url,
                "POST",
                HEARTBEAT_PATH,
                HeartbeatReply,
                message=heartbeat,
                timeout_seconds=LIVENESS_TIMEOUT_SECONDS,
            )
        except RefbankError as error:
            self._uplinks.pop(node_id, None)
            self._record_outcome(member, error)
            return
        if member.is_scoring_only and reply.state.node_id != node_id:
            self._uplinks.pop(node_id, None)
            return
        if member.group is not None and member.group == self.member.group:
            self._round_trip_seconds[node_id] = time.monotonic() - sent_at
        if (state := self._decode_peer_state(reply)) is None:  # Another node has the address.
            self._peer_states.pop(node_id, None)
            self._uplinks.pop(node_id, None)
            return
        if reply.unix_time is not None and member.group is not None and state.node_id == node_id:
            CLUSTER_CLOCK.record_sample(node_id, reply.unix_time, sent_at, reply.is_time_agreed)
        if own_changes and reply.peer_cursor and reply.peer_cursor[0] != own_changes.cursor[0]:
            self.own_state_changed.notify()  # The peer has restarted, and needs the whole state.
        has_changed = state != self._get_direct_state(state.node_id)
        self._direct[state.node_id] = (state, time.monotonic())
        self._catalog.apply_peer_update(reply.catalog)
        is_applied = reply.catalog is None or self._catalog.position >= reply.catalog.position
        is_applied &= reply.state.members_revision == self._catalog.members_revision
        is_trusted = not (self.member.voting and member.is_scoring_only)  # A voter signs the age.
        if reply.catalog_age_seconds is not None and is_applied and is_trusted:
            self._catalog.record_confirmation(sent_at - reply.catalog_age_seconds)
        if reply.reaches_voter and reply.descendants_cursor:
            self._uplinks[node_id] = reply.descendants_cursor
            if reply.relayed and self._is_relay(node_id):
                self._apply_changes(self._relayed, reply.relayed)
                self._relayed_at = time.monotonic()
        else:
            self._uplinks.pop(node_id, None)
        if has_changed or (reply.relayed and reply.relayed.values):
            self._update_tables()
        self._record_outcome(member, None)
        pages = own_changes, heartbeat.descendants, reply.own_changes, reply.relayed
        if reply.peer_cursor and any(page and page.has_more for page in pages):
            self.own_state_changed.notify()
        if reply.has_large_catalog:
            fetch = functools.partial(self._fetch_catalog, member)
            task = self._catalog_fetches.start_task("fetching the catalog", fetch)
            if not self.has_completed_round:  # The node should not start with an old catalog.
                await asyncio.wait([task], timeout=HEARTBEAT_INTERVAL_SECONDS)

    def _record_outcome(self, member: Member, error: RefbankError | None) -> None:
        if error is None:
            self._refusing_ids.discard(member.node_id)
        elif not isinstance(error, UnavailableError) and member.node_id not in self._refusing_ids:
            self._refusing_ids.add(member.node_id)
            logger.warning("node %s refuses this node's heartbeats: %s", member.node_id, error)
        if self._removal is not None:
            self._removal.record_heartbeat(member, error, self._reaches_voter)

    def _start_exchanges(self, *, with_site: bool) -> list[asyncio.Task[None]]:
        own, members = self.member, self._catalog.list_members()
        self._parent_ids = {parent.node_id for parent in list_parents(members, own.node_id)}
        uplink_ids = set() if own.voting else set(self._parent_ids)
        if not uplink_ids <= self._uplinks.keys():
            uplink_ids.update(voter.node_id for voter in self._catalog.list_voters())
        self._uplinks = {key: cursor for key, cursor in self._uplinks.items() if key in uplink_ids}
        # Any member may know voters that this node does not, or that it has been removed.
        sampled = random.choice(members)
        return [
            self._exchanges.start_task(
                m.node_id, functools.partial(self._exchange_heartbeat, m, m.node_id in uplink_ids)
            )
            for m in members
            if m.node_id != own.node_id
            if m.node_id in uplink_ids
            or self._is_direct_peer(m)
            or (with_site and (m.site == own.site or m is sampled))
        ]

    async def send_heartbeats(self) -> None:
        self.member = self._catalog.members.get(self.member.node_id, self.member)
        if (now := time.monotonic()) - self._round_started_at > LIVENESS_TIMEOUT_SECONDS:
            self._outdated_until, self._voter_reached_at = now + LIVENESS_TIMEOUT_SECONDS, now
        elif self._reaches_voter:
            self._voter_reached_at = now
        self._round_started_at = now
        CLUSTER_CLOCK.keep_nodes(self._catalog.members)
        if self._round_trip_seconds:  # If even the fastest peer is slow, this node's link is.
            self.link_delay.record_sample(min(self._round_trip_seconds.values()), now)
            self._round_trip_seconds.clear()
        self._update_tables()
        self._update_cut_off(now)
        if self.has_completed_round:
            self._start_exchanges(with_site=not self._reaches_voter)
            return
        await asyncio.gather(*self._start_exchanges(with_site=False))
        if not self._reaches_voter:
            await asyncio.gather(*self._start_exchanges(with_site=True))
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
