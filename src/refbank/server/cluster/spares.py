"""A spare node takes over the roles of a storage node that stays unreachable.

The spare only asks. A voting node checks the request and swaps the two members in one transaction.
The spare then restarts with its new roles, and catches up like any node with an empty disk.
"""

from __future__ import annotations

import logging
import random
import time

import msgspec

from refbank.errors import UnavailableError
from refbank.protocol.messages import Member
from refbank.quorum import is_majority
from refbank.server.cluster.catalog import CATALOG_FILE_NAME, Catalog
from refbank.server.cluster.peers import Peers
from refbank.server.config import NodeConfig

REPLACEMENT_PATH = "/internal/replacements"

logger = logging.getLogger(__name__)


class ReplacementRequest(msgspec.Struct, frozen=True, kw_only=True):
    failed_id: str
    spare_id: str


def apply_assigned_roles(config: NodeConfig) -> NodeConfig:
    """Return `config`; for a spare, with the roles that the node's saved catalog assigns to it."""
    if not config.member.is_spare:
        return config
    catalog = Catalog(config.data_directory / CATALOG_FILE_NAME, config.members)
    if config.node_id not in catalog.members:
        return config
    return msgspec.structs.replace(config, members=tuple(catalog.list_members()))


class Spare:
    def __init__(self, catalog: Catalog, peers: Peers, delay_seconds: float) -> None:
        self._catalog, self._peers, self._delay_seconds = catalog, peers, delay_seconds
        self._unreachable_since: dict[Member, float] = {}

    def find_failed_member(self, now: float) -> Member | None:
        """Return a storage node of this site that has been unreachable for the delay.

        Time counts only while a majority of the voters is admitted. After a partition or a power
        loss, every node therefore has the whole delay to return.
        """
        voters, own = self._catalog.list_voters(), self._peers.member
        has_quorum = is_majority(len(self._peers.list_admitted(voters)), len(voters))
        self._unreachable_since = {
            member: self._unreachable_since.get(member, now)
            for member in self._catalog.list_members()
            if has_quorum and member.group is not None and member.site == own.site
            if self._peers.get_state(member) is None
        }
        failed = [m for m, at in self._unreachable_since.items() if now - at >= self._delay_seconds]
        # A group without a majority refuses every request, and must not block the other groups.
        return random.choice(failed) if failed else None

    async def request_replacement(self) -> None:
        if (failed := self.find_failed_member(time.monotonic())) is None:
            return
        if not self._peers.list_writable([self._peers.member]):
            raise UnavailableError("this spare cannot write to its disk")
        voter = random.choice(self._peers.list_admitted(self._catalog.list_voters()))
        request = ReplacementRequest(failed_id=failed.node_id, spare_id=self._peers.member.node_id)
        await self._peers.call_peer(voter, "POST", REPLACEMENT_PATH, message=request)

    async def wait_until_assigned(self) -> None:
        """Return once the saved catalog gives this node a role."""
        own, catalog = self._peers.member, self._catalog
        while catalog.members.get(own.node_id, own).is_spare:
            await catalog.changed.wait_after(catalog.changed.count, 3600.0)
        await catalog.save_catalog()
        logger.warning("this spare replaces a storage node; restarting with its roles")
