"""Reads the metadata of running survivors without a quorum, and merges it for a recovery."""

from __future__ import annotations

import contextlib
import functools
from collections.abc import Collection, Iterable, Mapping

import msgspec

from refbank.errors import RefbankError
from refbank.protocol.ledger import Withdrawal
from refbank.protocol.messages import Member, Tombstone
from refbank.protocol.transport import Transport
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import decode_epoch, decode_tombstones
from refbank.server.config import NodeConfig
from refbank.server.etcd.offline_store import RECOVERED_KEYS, STORE_SNAPSHOT_PATH
from refbank.server.ingest.orphans import select_withdrawals
from refbank.server.ledger.held_uploads import HeldEntry, list_held_keys
from refbank.server.rejoin.stores import create_ssl_context
from refbank.storage.etcd_client import EtcdClient
from refbank.storage.etcd_store import encode_cached_read, run_transaction
from refbank.storage.metadata import Record, TransactionResult

_SNAPSHOT_TIMEOUT_SECONDS = 180.0
# A station's withdrawn approvals are read only if it has a quota key.
_UNION_KEYS = (keys.CREDENTIALS, keys.UNMATCHED_RETRACTIONS, keys.WITHDRAWN_APPROVALS, keys.QUOTAS)


async def request_snapshot(
    config: NodeConfig, transport: Transport, voter: Member
) -> TransactionResult:
    """Ask the etcd member of `voter`. After a restart without a quorum, only its node answers."""
    url = str(voter.etcd_client_url)
    client = EtcdClient(lambda: [url], create_ssl_context(config), requires_leader=False)
    try:
        with contextlib.suppress(RefbankError):
            post = functools.partial(client.post_request, url)
            return await run_transaction(post, encode_cached_read(RECOVERED_KEYS))
    finally:
        await client.close()
    return await transport.request_json(
        voter.url,
        "GET",
        STORE_SNAPSHOT_PATH,
        TransactionResult,
        timeout_seconds=_SNAPSHOT_TIMEOUT_SECONDS,
    )


def exclude_deleted_records(
    old_records: Mapping[str, Record], tombstones: Iterable[Tombstone]
) -> dict[str, Record]:
    """Apply the deletions that the old store has missed. Their names may have been reused."""
    missed = [t for t in tombstones if t not in decode_tombstones(old_records, t.name)]
    deleted_keys = {key for t in missed for key in keys.list_part_type_keys(t.name)}
    prefixes = tuple(key for key in deleted_keys if key.endswith("/"))
    return {
        key: record
        for key, record in old_records.items()
        if key not in deleted_keys and not key.startswith(prefixes)
    }


def _add_rejection(records: dict[str, Record], other: Mapping[str, Record], key: str) -> None:
    review = msgspec.json.decode(other[key].value, type=HeldEntry).review
    held_key, reservation_key = list_held_keys(review)
    records.setdefault(key, other[key])
    records.pop(held_key, None)
    if reservation_key in other:
        records.setdefault(reservation_key, other[reservation_key])


def _add_withdrawals(records: dict[str, Record], key: str, record: Record) -> None:
    own, other = (
        msgspec.json.decode(item.value, type=list[Withdrawal])
        for item in (records.setdefault(key, record), record)
    )
    row_indices = {index for item in own for index in item.row_indices}
    if added := [item for item in other if not row_indices.issuperset(item.row_indices)]:
        merged = select_withdrawals(own + added, is_with_contribution=True)
        records[key] = Record(msgspec.json.encode(merged), record.revision)


def merge_snapshots(
    snapshots: Iterable[TransactionResult], tombstones: Collection[Tombstone]
) -> dict[str, Record]:
    """Return the older snapshots' decisions, then the newest one's records, in write order.

    After a rollback or an earlier recovery, the newest snapshot can lack an older one's writes.
    """
    ordered = sorted(snapshots, key=lambda s: (decode_epoch(s.records), s.revision), reverse=True)
    newest, *others = (exclude_deleted_records(item.records, tombstones) for item in ordered)
    records = dict(newest)
    for other in others:
        for key, record in other.items():
            if key.startswith(_UNION_KEYS):
                records.setdefault(key, record)
            elif key.startswith(keys.REJECTED_UPLOADS):
                _add_rejection(records, other, key)
            elif keys.HELD_UPLOADS + key.removeprefix(keys.DEFERRED_WITHDRAWALS) in records:
                _add_withdrawals(records, key, record)
    return dict(sorted(records.items(), key=lambda item: (item[0] in newest, item[1].revision)))
