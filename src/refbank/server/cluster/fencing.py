"""Confines metadata transactions to one part type ID.

The store's keys hold names, which are reused. Without this, a node with an outdated catalog, or a
request that outlasts a deletion, could write to the ledger of the name's next part type.
"""

from __future__ import annotations

import dataclasses
from collections.abc import Mapping, Sequence

from refbank.protocol.part_type_ids import create_replacement_error
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import decode_part_type, decode_tombstones
from refbank.server.cluster.coordinator import Coordinator, create_deletion_error
from refbank.storage.metadata import MetadataStore, TransactionResult


class FencedStore:
    """Implements `MetadataStore`. Each call raises NotFoundError once the ID has a tombstone.

    A recovery can lose a part type without one. So unless `accepts_lost_id`, a call also raises if
    the name has another ID, and it returns only once the catalog has the part type's record of that
    instant. A caller thus never counts the majority of a group that the part type had left by then.
    """

    def __init__(
        self,
        store: MetadataStore,
        parent: Coordinator,
        name: str,
        part_type_id: str,
        *,
        accepts_lost_id: bool,
    ) -> None:
        self._parent = parent
        self._store, self._name, self._part_type_id = store, name, part_type_id
        self._key = keys.TOMBSTONES + name
        self._checked_keys = [self._key] if accepts_lost_id else [self._key, keys.PART_TYPES + name]
        self._expected: int | bytes = 0  # a value, since a recovery renumbers the revisions

    def _check_result(self, result: TransactionResult, reads: Sequence[str]) -> TransactionResult:
        for tombstone in decode_tombstones(result.records, self._name):
            if tombstone.part_type_id == self._part_type_id:
                raise create_deletion_error(tombstone)
        if keys.PART_TYPES + self._name in self._checked_keys:
            current = decode_part_type(result.records, self._name)
            if current is not None and current.part_type_id != self._part_type_id:
                raise create_replacement_error(current, self._part_type_id)
        if keys.CATALOG in reads:
            return result
        added_keys = set(self._checked_keys).difference(reads)
        records = {key: record for key, record in result.records.items() if key not in added_keys}
        return dataclasses.replace(result, records=records)

    async def _update_catalog(self, result: TransactionResult) -> None:
        catalog, current = self._parent.catalog, decode_part_type(result.records, self._name)
        known = catalog.part_types.get(self._name)
        # Revisions do not order the catalogs of two epochs, and a part type can return to a group.
        is_behind = result.get_revision(keys.PART_TYPES + self._name) > catalog.position[1]
        if is_behind or (current and known and current.group != known.group):
            await self._parent._get_root().refresh_catalog()

    async def transact(
        self,
        *,
        conditions: Mapping[str, int | bytes] | None = None,
        puts: Mapping[str, bytes] | None = None,
        deletes: Sequence[str] = (),
        reads: Sequence[str] = (),
    ) -> TransactionResult:
        while True:
            expected, is_write = self._expected, bool(puts or deletes)
            result = await self._store.transact(
                conditions={**(conditions or {}), self._key: expected} if is_write else conditions,
                puts=puts,
                deletes=deletes,
                reads=[*reads, *self._checked_keys],
            )
            checked, record = self._check_result(result, reads), result.records.get(self._key)
            self._expected = record.value if record else 0
            if not is_write or self._expected == expected:
                if keys.PART_TYPES + self._name not in (puts or ()):
                    await self._update_catalog(result)
                return checked

    async def read_cached(self, keys: Sequence[str]) -> TransactionResult:
        return self._check_result(await self._store.read_cached([*keys, *self._checked_keys]), keys)

    async def close(self) -> None:
        """The node owns the store."""


class FencedCoordinator(Coordinator):
    def __init__(
        self, parent: Coordinator, name: str, part_type_id: str, *, accepts_lost_id: bool = False
    ) -> None:
        store: MetadataStore | None = parent.batched_store
        if store is not None:
            store = FencedStore(store, parent, name, part_type_id, accepts_lost_id=accepts_lost_id)
        super().__init__(
            parent.catalog, parent.peers, store, store_has_quorum=parent._store_has_quorum
        )
        self._parent = parent

    def _get_root(self) -> Coordinator:
        return self._parent._get_root()
