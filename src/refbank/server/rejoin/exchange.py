"""Storage nodes record each other's progress here, over HTTP and independently of etcd."""

from __future__ import annotations

import asyncio
import contextlib
import functools
import time
from collections.abc import Callable, Mapping

import msgspec
from aiohttp import web

from refbank.errors import RefbankError
from refbank.protocol.messages import Member
from refbank.protocol.transport import Transport
from refbank.quorum import compute_majority, is_majority
from refbank.server.concurrency import Signal, SingleFlight
from refbank.server.identity.poller import LATE_PEER_WAIT_SECONDS
from refbank.server.rejoin.progress import Progress, find_staleness, merge_records
from refbank.server.rejoin.state import StateFile
from refbank.server.rejoin.stores import GetMembers

EXCHANGE_PATH = "/internal/admission/progress"
_EXCHANGE_TIMEOUT_SECONDS = 2.0
_RETRY_DELAY_SECONDS = 0.2
_SUSPENSION_SECONDS = 5.0  # Each exchange with the stale node extends it.


class ProgressMessage(msgspec.Struct, frozen=True, kw_only=True):
    records: dict[str, Progress]  # of the sender and its peers
    is_admitted: bool
    durable_boot_ids: dict[str, str]  # the newest boot of each peer that the sender has fsynced
    etcd_link_count: int = 0  # the other members that the sender's etcd is connected to
    # While a sender that voted on an old disk leaves etcd: the voters that resumed with it.
    resumed_node_ids: frozenset[str] = frozenset()
    can_write: bool = True


def _list_boot_ids(records: Mapping[str, Progress]) -> dict[str, str]:
    return {node_id: record.boots[-1].boot_id for node_id, record in records.items()}


class ProgressExchange:
    def __init__(
        self,
        member: Member,
        transport: Transport,
        get_members: GetMembers,
        state_file: StateFile,
        can_write: Callable[[], bool] = lambda: True,
    ) -> None:
        self._member, self._transport, self._can_write = member, transport, can_write
        self._get_members, self._state_file = get_members, state_file
        self._exchanges = SingleFlight()
        self.peer_records = state_file.state.peer_records  # fsynced with the next own record
        self.is_admitted, self.etcd_link_count = False, 0
        self.staleness: str | None = None  # why this disk is stale
        self.staleness_found = Signal()
        self.resumed_node_ids = frozenset[str]()
        self._suspended_until = 0.0
        self.suspension_started = Signal()

    @property
    def is_suspended(self) -> bool:
        """Whether a majority has resumed on an old disk without this node, whose etcd must stop."""
        return time.monotonic() < self._suspended_until

    def list_peers(self) -> list[Member]:
        """Return the other members of the storage group, and for a voter all other voters."""
        own = self._member
        return [
            member
            for member in self._get_members()
            if member.node_id != own.node_id
            and (member.group == own.group or (own.is_voter and member.is_voter))
        ]

    def _create_message(self) -> ProgressMessage:
        state, records = self._state_file.state, dict(self.peer_records)
        if state.progress is not None and self.staleness is None:
            records[state.node_id] = state.progress
        return ProgressMessage(
            records=records,
            is_admitted=self.is_admitted and not self.is_suspended,
            durable_boot_ids=_list_boot_ids(state.peer_records),
            etcd_link_count=self.etcd_link_count,
            resumed_node_ids=self.resumed_node_ids,
            can_write=self._can_write(),
        )

    def _apply_message(self, message: ProgressMessage) -> None:
        state = self._state_file.state
        if self.staleness is None and (state.progress is not None or state.may_bootstrap):
            self.staleness = find_staleness(state.node_id, state.progress, message.records)
            if self.staleness is not None:
                self.staleness_found.notify()
        if message.resumed_node_ids and state.node_id not in message.resumed_node_ids:
            voter_ids = {member.node_id for member in self._get_members() if member.is_voter}
            if is_majority(len(voter_ids & message.resumed_node_ids), len(voter_ids)):
                self._suspended_until = time.monotonic() + _SUSPENSION_SECONDS
                self.suspension_started.notify()
        peer_ids = {peer.node_id for peer in self.list_peers()}
        merged = merge_records(self.peer_records, message.records)
        self.peer_records = {key: record for key, record in merged.items() if key in peer_ids}

    async def answer_exchange(self, request: web.Request) -> web.Response:
        self._apply_message(msgspec.json.decode(await request.read(), type=ProgressMessage))
        if _list_boot_ids(self.peer_records) != _list_boot_ids(self._state_file.state.peer_records):
            # With a full disk, the reply confirms nothing, but still carries this node's evidence.
            with contextlib.suppress(OSError):
                await self._state_file.update_state(peer_records=self.peer_records)
        return web.Response(body=msgspec.json.encode(self._create_message()))

    async def exchange_with_peer(self, peer: Member) -> ProgressMessage | None:
        """Return the reply of `peer`, or None if it is unreachable."""
        try:
            reply = await self._transport.request_json(
                peer.url,
                "POST",
                EXCHANGE_PATH,
                ProgressMessage,
                message=self._create_message(),
                timeout_seconds=_EXCHANGE_TIMEOUT_SECONDS,
            )
        except RefbankError:
            return None
        self._apply_message(reply)
        return reply

    async def exchange_with_all(self) -> dict[str, ProgressMessage]:
        """Return the replies of all reachable peers, by node ID."""
        peers = self.list_peers()
        replies = await asyncio.gather(*map(self.exchange_with_peer, peers))
        return {peer.node_id: reply for peer, reply in zip(peers, replies, strict=True) if reply}

    def start_exchanges(self) -> None:
        """Send the current record to each peer; an unreachable one delays no other."""

        async def send_record(peer: Member) -> None:
            await self.exchange_with_peer(peer)

        for peer in self.list_peers():
            self._exchanges.start_task(peer.node_id, functools.partial(send_record, peer))

    async def wait_until_recorded(self, boot_id: str) -> None:
        """Return once a majority, this node included, has fsynced `boot_id`.

        The majority is that of the voters, or for a non-voting node that of its storage group.
        """
        own, majority_reached_at = self._member, None
        while True:
            replies = await self.exchange_with_all()
            observer_ids = {m.node_id for m in self.list_peers() if m.is_voter or not own.is_voter}
            confirmations = [
                reply
                for node_id, reply in replies.items()
                if node_id in observer_ids and reply.durable_boot_ids.get(own.node_id) == boot_id
            ]
            majority = compute_majority(len(observer_ids) + 1)
            if len(confirmations) + 1 >= majority and self.staleness is None:
                majority_reached_at = majority_reached_at or time.monotonic()
                if (
                    observer_ids <= replies.keys()
                    or sum(reply.is_admitted for reply in confirmations) >= majority
                    or time.monotonic() - majority_reached_at > LATE_PEER_WAIT_SECONDS
                ):
                    return
            await asyncio.sleep(_RETRY_DELAY_SECONDS)

    async def close(self) -> None:
        tasks = list(self._exchanges.tasks.values())
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
