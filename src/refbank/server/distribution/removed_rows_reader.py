"""Reads the vector IDs of a part type's acknowledged removals from its ledger."""

from __future__ import annotations

import msgspec
import numpy as np

from refbank.banks.contributions import ContributionTable
from refbank.banks.history import History
from refbank.banks.store import PartTypeStore, read_ledger_chunk
from refbank.errors import UnavailableError
from refbank.protocol.id_ranges import IdRanges
from refbank.protocol.identity import ClusterIdentity, get_cluster_id
from refbank.protocol.ledger import Withdrawal
from refbank.protocol.removed_rows import RemovalPosition, RemovedRowsStatement
from refbank.protocol.signatures import SigningKey
from refbank.protocol.signed_removals import RemovalStatement, SignedRemovals, sign_removals
from refbank.replication.removed_row_list import RemovedRowList
from refbank.server.archive.archive import Archive
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import decode_epoch_lineage, decode_head, decode_identity
from refbank.server.ledger.near_copies import CopyRecords
from refbank.server.ledger.removed_ids import (
    convert_to_ranges,
    list_removed_ids,
    list_withdrawn_ids,
)
from refbank.server.ledger.tail import Tail, get_entry_time

_MAX_UNPUBLISHED_BYTES = 2**15  # Every station gets them with each change of the list.


def _list_skipped_ids(table: ContributionTable) -> IdRanges:
    stops = table["first_vector_id"] + table["row_count"]
    return IdRanges.from_ranges(np.append(0, stops)[:-1], table["first_vector_id"])


def _list_retracted_ids(history: History) -> IdRanges:
    table = history.get_table()
    return convert_to_ranges(table[table["retracted_version"] > 0])


def _list_merged_ids(store: PartTypeStore, after_version: int) -> IdRanges:
    """Return all retracted IDs, and those that the versions after `after_version` withdraw."""
    history, withdrawals = store.history, list[Withdrawal]()
    for version in history.list_removal_versions(after_version, history.retracted_version):
        for item in history.list_versions(version - 1, version):
            withdrawals += read_ledger_chunk(store.blobs, item.ledger).withdrawals
    return _list_retracted_ids(history) | list_withdrawn_ids(history, withdrawals)


def _sign_unpublished(
    key: SigningKey, cluster: ClusterIdentity | None, part_type_id: str, tail: Tail
) -> SignedRemovals | None:
    removals, free_bytes = [], _MAX_UNPUBLISHED_BYTES
    for item in sorted(tail.list_removals(), key=get_entry_time, reverse=True):
        if (byte_count := len(msgspec.json.encode(item))) <= free_bytes:
            removals.append(item)
            free_bytes -= byte_count
    if cluster is None or not removals:
        return None
    statement = RemovalStatement(
        cluster=cluster, part_type_id=part_type_id, version=0, digest="", removals=tuple(removals)
    )
    return sign_removals(key, statement)


async def read_removed_rows(
    archive: Archive, known: RemovedRowList, key: SigningKey
) -> tuple[RemovedRowsStatement, IdRanges]:
    """Return the removals up to some committed position, which may lag behind the catalog's.

    It needs no quorum, since a station passes no part while it lacks the list of a known head. It
    reads only the ledger chunks that are newer than `known`.
    """
    name, history = archive.name, archive.store.history
    marker_key = keys.REMOVAL_MARKERS + name
    snapshot = await archive.coordinator.store.read_cached(
        [
            keys.IDENTITY,
            keys.EPOCH,
            keys.EPOCH_LINEAGE,
            keys.HEADS + name,
            marker_key,
            keys.format_retraction_key(name, ""),
            keys.format_withdrawal_prefix(name),
            keys.format_record_prefix(name),
        ]
    )
    await archive.catch_up(head := decode_head(snapshot.records, name))
    cluster = decode_identity(snapshot.records)
    position = RemovalPosition(
        cluster_id=get_cluster_id(cluster),
        part_type_id=archive.part_type_id,
        epoch=decode_epoch_lineage(snapshot.records)[-1],
        revision=snapshot.get_revision(marker_key),
        retracted_version=(head and head.retracted_version) or 0,
    )
    base, after_version = IdRanges(), 0
    if (own := known.position) and own.lineage == position.lineage and own.is_reached_by(position):
        base, after_version = known.signed_ranges, own.retracted_version

    def resolve_removals() -> tuple[RemovedRowsStatement, IdRanges]:
        discard_count, tail = history.discard_count, Tail.decode(snapshot.records, name)
        unmerged = list_removed_ids(history, tail.retractions, tail.withdrawals)
        ranges = base | _list_merged_ids(archive.store, after_version) | unmerged
        skipped = _list_skipped_ids(history.get_table())
        copies = CopyRecords(history, tail.records)
        has_head = head is None or history.get_manifest_digest(head.version) == head.digest
        if not has_head or discard_count != history.discard_count:
            raise UnavailableError(f"the history of part_type={name!r} has lost versions")
        # The history may be ahead of the snapshot, so its version is read after its rows.
        clean_version = None if unmerged else history.retracted_version
        statement = RemovedRowsStatement(
            position=position,
            digest=ranges.digest,
            clean_version=clean_version,
            clean_digest=history.get_manifest_digest(clean_version) if clean_version else None,
            skipped_bounds=tuple(skipped.bounds.tolist()),
            unpublished=_sign_unpublished(key, cluster, archive.part_type_id, tail),
            copy_bounds=tuple((copies.resolve_guarded_ids() - ranges).bounds.tolist()),
            kept_bounds=tuple(copies.resolve_kept_ids().bounds.tolist()),
        )
        return statement, ranges

    return await archive.fetcher.read_locally(resolve_removals)
