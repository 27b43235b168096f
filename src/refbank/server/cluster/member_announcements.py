"""Voting nodes send the catalog to each member that may not know the current members.

A node sends heartbeats only to the members in its own catalog or bundle. After a change of the
members, a node that was down, or has an old or empty disk, may know none that still runs.
"""

from __future__ import annotations

import contextlib
import functools
import random

import msgspec

from refbank.errors import RefbankError
from refbank.protocol.messages import Member
from refbank.protocol.transport import Transport
from refbank.server.cluster.catalog import Catalog
from refbank.server.cluster.peers import Peers
from refbank.server.concurrency import SingleFlight

CATALOG_PATH = "/internal/catalog"
MAX_CATALOG_BYTES = 2**26
ANNOUNCEMENT_INTERVAL_SECONDS = 1.0
_TIMEOUT_SECONDS = 10.0
_MAX_REQUEST_COUNT = 16  # in flight, so that many stopped nodes cost no more than a few


class MemberAnnouncer:
    def __init__(self, catalog: Catalog, peers: Peers, transport: Transport) -> None:
        self._catalog, self._peers, self._transport = catalog, peers, transport
        self._requests = SingleFlight()

    def _may_lack_members(self, member: Member) -> bool:
        state = self._peers.get_state(member)
        return state is None or not state.knows_members(self._catalog.members_revision)

    async def _send_catalog(self, member: Member, message: msgspec.Raw) -> None:
        has_quorum = self._peers.has_quorum() and self._peers.list_admitted([self._peers.member])
        with contextlib.suppress(RefbankError):
            await self._transport.request_bytes(
                member.url,
                "POST",
                CATALOG_PATH,
                query={"has_quorum": 1 if has_quorum else None},
                message=message,
                timeout_seconds=_TIMEOUT_SECONDS,
            )

    async def announce_members(self) -> None:
        catalog, running_ids = self._catalog, self._requests.tasks.keys()
        is_voter = self._peers.member in catalog.list_voters()
        if not (is_voter and catalog.has_members_record and self._peers.has_completed_round):
            return
        members = [
            member
            for member in catalog.list_members()
            if member.node_id not in running_ids and self._may_lack_members(member)
        ]
        if request_count := min(len(members), _MAX_REQUEST_COUNT - len(running_ids)):
            message = msgspec.Raw(msgspec.json.encode(catalog.create_update((0, 0))))
            for member in random.sample(members, request_count):
                send_catalog = functools.partial(self._send_catalog, member, message)
                self._requests.start_task(member.node_id, send_catalog)
