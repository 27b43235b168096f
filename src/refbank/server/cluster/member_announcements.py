"""Voting nodes send the catalog to each member that may not know the current members.

A node sends heartbeats only to the members in its own catalog or bundle. After a change of the
members, a node that was down, or has an old or empty disk, may know none that still runs.
A removed node is told only that, since it may no longer read the catalog.
"""

from __future__ import annotations

import asyncio
import contextlib
import functools
import random

import msgspec

from refbank.errors import RefbankError
from refbank.protocol.messages import Member
from refbank.protocol.transport import Transport
from refbank.server.cluster.catalog import Catalog
from refbank.server.cluster.peers import CATALOG_PATH as CATALOG_PATH
from refbank.server.cluster.peers import Peers
from refbank.server.concurrency import SingleFlight

REMOVAL_PATH = "/internal/removal"
MAX_CATALOG_BYTES = 2**26
ANNOUNCEMENT_INTERVAL_SECONDS = 1.0
_TIMEOUT_SECONDS = 10.0
_MAX_REQUEST_COUNT = 16  # in flight, so that many stopped nodes cost no more than a few


class MemberAnnouncer:
    def __init__(self, catalog: Catalog, peers: Peers, transport: Transport) -> None:
        self._catalog, self._peers, self._transport = catalog, peers, transport
        self._requests = SingleFlight()
        self._message: tuple[int, msgspec.Raw] | None = None  # with the catalog's change count
        self._notified: set[Member] = set()  # removed members that have stored their removal

    def _may_lack_members(self, member: Member) -> bool:
        state = self._peers.get_state(member)
        return state is None or state.members_revision != self._catalog.members_revision

    def _has_quorum(self) -> bool:
        return self._peers.has_quorum() and bool(self._peers.list_admitted([self._peers.member]))

    async def _send_catalog(self, member: Member, message: msgspec.Raw) -> None:
        with contextlib.suppress(RefbankError):
            await self._transport.request_bytes(
                member.url,
                "POST",
                CATALOG_PATH,
                query={"has_quorum": 1 if self._has_quorum() else None},
                message=message,
                timeout_seconds=_TIMEOUT_SECONDS,
            )

    async def _send_removal(self, member: Member) -> None:
        with contextlib.suppress(RefbankError):
            await self._transport.request_bytes(
                member.url, "POST", REMOVAL_PATH, timeout_seconds=_TIMEOUT_SECONDS
            )
            self._notified.add(member)

    async def announce_removals(self) -> None:
        self._notified.intersection_update(self._catalog.removed_members)
        if self._peers.member.is_voter and self._has_quorum():
            members = [m for m in self._catalog.removed_members if m not in self._notified]
            sample = random.sample(members, min(len(members), _MAX_REQUEST_COUNT))
            await asyncio.gather(*map(self._send_removal, sample))

    def _encode_catalog(self) -> msgspec.Raw:
        """A member may stay down for days, and the catalog have megabytes."""
        if self._message is None or self._message[0] != self._catalog.changed.count:
            content = msgspec.json.encode(self._catalog.create_update((0, 0)))
            self._message = self._catalog.changed.count, msgspec.Raw(content)
        return self._message[1]

    async def announce_members(self) -> None:
        catalog, running_ids = self._catalog, self._requests.tasks.keys()
        is_voter = self._peers.member in catalog.list_voters()
        if not (is_voter and catalog.has_members_record and self._peers.has_completed_round):
            return
        own = self._peers.get_state(self._peers.member)
        is_current = own is not None and (own.admitted or own.can_score)
        members = [
            member
            for member in catalog.list_members()
            if member.node_id not in running_ids and self._may_lack_members(member)
            if is_current or member.group is not None  # Others would score from a stale catalog.
        ]
        if request_count := min(len(members), _MAX_REQUEST_COUNT - len(running_ids)):
            message = self._encode_catalog()
            for member in random.sample(members, request_count):
                send_catalog = functools.partial(self._send_catalog, member, message)
                self._requests.start_task(member.node_id, send_catalog)
