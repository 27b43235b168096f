"""Records which storage nodes may hold orphans, since that must be known while they are down."""

from __future__ import annotations

import logging
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sized

import msgspec

from refbank.protocol.messages import Problem
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import decode_epoch
from refbank.server.cluster.coordinator import Coordinator
from refbank.storage.metadata import Record

logger = logging.getLogger(__name__)


def encode_orphan_marker(node_id: str, *, has_orphans: bool) -> dict[str, bytes]:
    return {keys.ORPHAN_MARKERS + node_id: msgspec.json.encode(has_orphans)}


def may_hold_orphans(records: Mapping[str, Record], node_id: str) -> bool:
    """`records` has EPOCH and ORPHAN_MARKERS. A recovered store starts without markers."""
    if (record := records.get(keys.ORPHAN_MARKERS + node_id)) is None:
        return decode_epoch(records) > 0
    return msgspec.json.decode(record.value, type=bool)


class OrphanMarker:
    def __init__(
        self,
        coordinator: Coordinator,
        list_problems: Callable[[], Iterable[Problem]],
        find_orphans: Callable[[], Awaitable[Sized]],
    ) -> None:
        """`list_problems` reports this node's known orphans; `find_orphans` searches its disk."""
        self._coordinator = coordinator
        self._list_problems, self._find_orphans = list_problems, find_orphans
        self._recorded: tuple[int, bool] | None = None  # the epoch, and the marker's value

    async def update_marker(self) -> None:
        """Write this node's marker if it is outdated. Only a complete search clears it."""
        coordinator, member = self._coordinator, self._coordinator.peers.member
        epoch, has_orphans = coordinator.catalog.position[0], any(self._list_problems())
        if self._recorded == (epoch, has_orphans) or not coordinator.peers.list_admitted([member]):
            return
        result = await coordinator.transact(reads=[keys.EPOCH, keys.ORPHAN_MARKERS])
        if is_marked := may_hold_orphans(result.records, member.node_id):
            has_orphans = bool(await self._find_orphans())
        if has_orphans != is_marked:
            puts = encode_orphan_marker(member.node_id, has_orphans=has_orphans)
            await coordinator.transact(puts=puts)
            logger.info("recorded has_orphans=%s for this node", has_orphans)
        self._recorded = epoch, has_orphans
