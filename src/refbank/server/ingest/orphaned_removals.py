"""Adds the removals and records that the cluster has lost to their sets, without an operator.

A contribution's ID determines its rows, so a removal names the same rows in every history.
"""

from __future__ import annotations

import asyncio
from collections.abc import Awaitable, Callable, Sequence

from refbank.protocol.ledger import Removal
from refbank.protocol.records import LedgerRecord
from refbank.protocol.removals import convert_to_stored
from refbank.server.archive.archive import Archive
from refbank.server.archive.archives import Archives
from refbank.server.cluster import keys
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.ingest.removal_set import RemovalSet
from refbank.server.ledger.side_tables import create_upgrade_error, uses_side_tables
from refbank.server.ledger.tail import encode_entries, select_removals


async def repeat_removals(archive: Archive) -> None:
    await RemovalSet(archive).add_removals(select_removals(archive.orphans))
    await archive.reconcile_copies()


class OrphanedRemovals:
    def __init__(
        self,
        coordinator: Coordinator,
        archives: Archives,
        add_records: Callable[[Archive, Sequence[LedgerRecord]], Awaitable[None]],
    ) -> None:
        self._add_records = add_records
        self._coordinator, self._archives = coordinator, archives
        self._catalog, self._peers = coordinator.catalog, coordinator.peers
        # By part type ID: the state of the last complete pass. Side tables leave orphans behind.
        self._completed: dict[str, object] = {}

    async def record_removals(self, name: str, removals: Sequence[Removal]) -> None:
        """Return once `removals` no longer need this node's copies.

        If no part type has `name`, they apply to the next one that does.
        """
        part_type_key = keys.PART_TYPES + name
        result = await self._coordinator.transact(reads=[part_type_key, keys.FEATURE_LEVEL])
        if part_type_key not in result.records and uses_side_tables(result.records):
            raise create_upgrade_error(f"keep the removals of the lost part_type={name!r}")
        for removal in removals:
            puts = encode_entries(name, convert_to_stored(removal))
            puts[keys.format_removal_revision_key(name)] = b"1"
            result = await self._coordinator.transact(conditions={part_type_key: 0}, puts=puts)
            if not result.succeeded:
                await RemovalSet(await self._archives.open_archive(name)).add_removals(removals)
                return

    async def _repeat_if_changed(self, archive: Archive) -> None:
        if archive.lost_records:
            await self._add_records(archive, archive.lost_records)
            await archive.reconcile_copies()
        catalog, removals = self._catalog, select_removals(archive.orphans)
        state = (catalog.position[0], catalog.feature_level, archive.version, removals)
        if removals and self._completed.get(archive.part_type_id) != state:
            await repeat_removals(archive)
            self._completed[archive.part_type_id] = state

    async def repeat_all_removals(self) -> None:
        """One part type's failure delays no other."""
        if not self._peers.list_admitted([self._peers.member]):
            return
        names = self._catalog.names_by_id
        archives = self._archives.list_with_orphans()
        archives = [a for a in archives if names.get(a.part_type_id) == a.name]
        passes = [self._repeat_if_changed(a) for a in archives]
        for error in filter(None, await asyncio.gather(*passes, return_exceptions=True)):
            raise error
