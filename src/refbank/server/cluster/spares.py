"""A spare node takes over the roles of a storage node that stays unreachable.

The spare only asks. A voting node checks the request and swaps the two members in one transaction.
The spare then restarts with its new roles, and catches up like any node with an empty disk.

A recovery can lose that assignment. The spare then asks to join a group again, as an additional
node, because only storage nodes report orphans and repeat lost removals.
"""

from __future__ import annotations

import logging
import random
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec

from refbank.errors import UnavailableError
from refbank.protocol.messages import Member, Problem
from refbank.quorum import is_majority
from refbank.server.cluster.catalog import CATALOG_FILE_NAME, Catalog
from refbank.server.cluster.peers import Peers
from refbank.server.config import NodeConfig

REPLACEMENT_PATH = "/internal/replacements"
READMISSION_PATH = "/internal/readmissions"

logger = logging.getLogger(__name__)


class ReplacementRequest(msgspec.Struct, frozen=True, kw_only=True):
    failed_id: str
    spare_id: str


class ReadmissionRequest(msgspec.Struct, frozen=True, kw_only=True):
    spare_id: str
    group: str


def apply_assigned_roles(config: NodeConfig) -> NodeConfig:
    """Return `config`; for a spare, with the roles that the node's saved catalog assigns to it."""
    catalog = Catalog(config.data_directory / CATALOG_FILE_NAME, config.members)
    listed = catalog.members.get(config.node_id)
    if listed is None or not (listed.is_spare or config.member.is_spare):
        return config
    return msgspec.structs.replace(config, members=tuple(catalog.list_members()))


async def wait_until_unassigned(catalog: Catalog, own: Member) -> None:
    """Return once the saved catalog lists `own`, which runs with a role, as a spare."""
    while not catalog.members.get(own.node_id, own).is_spare:
        await catalog.changed.wait_after(catalog.changed.count, 3600.0)
    await catalog.save_catalog()
    logger.warning("the cluster has lost the assignment of this spare; restarting without roles")


class SpareReadmission:
    def __init__(self, catalog: Catalog, peers: Peers, part_types_directory: Path) -> None:
        self._catalog, self._peers = catalog, peers
        self._part_type_ids = {path.parent.name for path in part_types_directory.glob("*/entries")}

    @property
    def _may_hold_orphans(self) -> bool:
        return bool(self._part_type_ids) and self._catalog.position[0] > 0

    def list_problems(self) -> Iterator[Problem]:
        if self._may_hold_orphans:
            message = (
                "this spare was a storage node, and may have the only copy of lost contributions "
                "and retractions; start all storage nodes so that it can join a group, or keep "
                "its data directory"
            )
            yield Problem("orphans_unreachable", self._peers.member.node_id, message)

    async def request_readmission(self) -> None:
        """Ask for the group of a part type on this disk, or for any group if all are lost."""
        voters = self._peers.list_admitted(self._catalog.list_voters())
        if not (self._may_hold_orphans and voters):
            return
        if not self._peers.list_writable([self._peers.member]):
            return
        voter, part_types = random.choice(voters), self._catalog.part_types.values()
        groups = (item.group for item in part_types if item.part_type_id in self._part_type_ids)
        request = ReadmissionRequest(
            spare_id=self._peers.member.node_id, group=next(groups, str(voter.group))
        )
        await self._peers.call_peer(voter, "POST", READMISSION_PATH, message=request)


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
