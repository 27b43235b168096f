"""A metadata store that is used only while it belongs to this node's cluster."""

from __future__ import annotations

import dataclasses
from collections.abc import Mapping, Sequence

from prometheus_client import Counter

from refbank.errors import ForeignClusterError
from refbank.protocol.identity import ClusterIdentity, encode_identity, format_cluster_id
from refbank.server.cluster.keys import CATALOG, CATALOG_CHANGED, CLUSTER_ID, IDENTITY, MEMBERS
from refbank.server.config import NodeConfig
from refbank.server.identity.label import load_identity
from refbank.storage.metadata import MetadataStore, Record, TransactionResult

OWNER_KEYS = (CLUSTER_ID, MEMBERS)


def check_store_records(
    records: Mapping[str, Record], identity: ClusterIdentity, store_name: str = "the metadata store"
) -> None:
    """Raise ForeignClusterError if `records`, which cover OWNER_KEYS, are another cluster's."""
    record = records.get(CLUSTER_ID)
    cluster_id = record.value.decode() if record else None
    if (record or MEMBERS in records) and not identity.includes_state(cluster_id):
        raise ForeignClusterError(
            f"{store_name} belongs to {format_cluster_id(cluster_id)}, but this node belongs to "
            f"cluster_id={identity.cluster_id}; nothing in it was changed"
        )


_OPERATIONS = Counter("refbank_metadata_operations", "Reads and writes of the metadata store.")


class ClusterStore:
    """Implements `MetadataStore`. Each write is conditional on the store's cluster ID."""

    def __init__(self, store: MetadataStore, identity: ClusterIdentity, store_name: str) -> None:
        self._store, self._identity, self._store_name = store, identity, store_name
        self._cluster_id = identity.cluster_id.encode()

    async def _check_owner(self, result: TransactionResult) -> None:
        records = result.records
        if CLUSTER_ID not in records and not self._identity.is_upgraded:
            records = (await self._store.read_cached(OWNER_KEYS)).records
        check_store_records(records, self._identity, self._store_name)

    @staticmethod
    def _hide_cluster_id(result: TransactionResult, reads: Sequence[str]) -> TransactionResult:
        if CATALOG in reads or CLUSTER_ID in reads:
            return result
        records = {key: r for key, r in result.records.items() if key != CLUSTER_ID}
        return dataclasses.replace(result, records=records)

    async def _label_store(self) -> None:
        puts = {
            CLUSTER_ID: self._cluster_id,
            IDENTITY: encode_identity(self._identity).encode(),
            CATALOG_CHANGED: b"1",
        }
        await self._store.transact(conditions={CLUSTER_ID: 0}, puts=puts)

    async def transact(
        self,
        *,
        conditions: Mapping[str, int | bytes] | None = None,
        puts: Mapping[str, bytes] | None = None,
        deletes: Sequence[str] = (),
        reads: Sequence[str] = (),
    ) -> TransactionResult:
        _OPERATIONS.inc()
        is_write = bool(puts or deletes)
        if is_write:
            conditions = {**(conditions or {}), CLUSTER_ID: self._cluster_id}
        while True:
            result = await self._store.transact(
                conditions=conditions, puts=puts, deletes=deletes, reads=[*reads, CLUSTER_ID]
            )
            await self._check_owner(result)
            if not is_write or CLUSTER_ID in result.records:
                return self._hide_cluster_id(result, reads)
            await self._label_store()

    async def read_cached(self, keys: Sequence[str]) -> TransactionResult:
        _OPERATIONS.inc()
        result = await self._store.read_cached([*keys, CLUSTER_ID])
        await self._check_owner(result)
        return self._hide_cluster_id(result, keys)

    async def close(self) -> None:
        await self._store.close()


def name_store(config: NodeConfig) -> str:
    return f"sqlite_file={config.sqlite_file}" if config.metadata == "sqlite" else "etcd"


def confine_store(store: MetadataStore, config: NodeConfig) -> MetadataStore:
    return ClusterStore(store, load_identity(config), name_store(config))
