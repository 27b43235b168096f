"""Reads the metadata of running survivors without a quorum, and merges it for a recovery."""

from __future__ import annotations

import contextlib
import functools
from collections.abc import Collection, Iterable, Mapping

import msgspec

from refbank.errors import RefbankError
from refbank.protocol.messages import Member, Tombstone
from refbank.protocol.removals import convert_to_stored
from refbank.protocol.transport import Transport
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import decode_epoch, decode_tombstones
from refbank.server.config import NodeConfig
from refbank.server.etcd.offline_store import RECOVERED_KEYS, STORE_SNAPSHOT_PATH
from refbank.server.ledger.held_uploads import HeldEntry, list_held_keys
from refbank.server.ledger.snapshot import decode_removals
from refbank.server.ledger.tail import encode_entries
from refbank.server.rejoin.stores import create_ssl_context
from refbank.storage.etcd_client import EtcdClient
from refbank.storage.etcd_store import encode_cached_read, run_transaction
from refbank.storage.metadata import Record, TransactionResult

_SNAPSHOT_TIMEOUT_SECONDS = 180.0
# Below feature level 3, the side tables must keep their records, and a quota key enables them.
_UNION_KEYS = (
    keys.AUDIT_RECORDS,
    keys.BACKUP,
    keys.CREDENTIALS,
    keys.ENROLLMENTS,
    keys.USED_ENROLLMENTS,
    keys.RECORDS,
    keys.UNMATCHED_RETRACTIONS,
    keys.WITHDRAWN_APPROVALS,
    keys.QUOTAS,
)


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


def _add_removals(records: dict[str, Record], other: Mapping[str, Record]) -> None:
    """Add those that `records` lacks to its tails."""
    known = decode_removals(records)
    for name, removals in decode_removals(other).items():
        known_ids = {item.removal_id for item in known.get(name, ())}
        entries = (convert_to_stored(r) for r in removals if r.removal_id not in known_ids)
        records |= {key: Record(value, 0) for key, value in encode_entries(name, *entries).items()}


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
        _add_removals(records, other)
    return dict(sorted(records.items(), key=lambda item: (item[0] in newest, item[1].revision)))
