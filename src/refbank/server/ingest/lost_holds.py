"""Holds again the uploads that only a returning voter's old store has."""

from __future__ import annotations

import logging
from collections.abc import Mapping

import msgspec

from refbank.errors import InvalidInputError
from refbank.protocol.reviews import HeldContribution
from refbank.server.archive.archive import Archive
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import decode_head
from refbank.server.ingest.orphaned_removals import defer_removals
from refbank.server.ledger import held_uploads
from refbank.server.ledger.held_uploads import HeldEntry
from refbank.storage.blobs import MissingBlobError
from refbank.storage.metadata import Record, TransactionResult

logger = logging.getLogger(__name__)


def _list_state_keys(review: HeldContribution) -> list[str]:
    """Return the keys of which any one shows that the cluster knows the upload or its sequence."""
    name, contribution_id = review.part_type, review.contribution_id
    return [
        *held_uploads.list_review_keys(name, contribution_id),
        keys.format_contribution_key(name, contribution_id),
        keys.format_unmatched_key(name, contribution_id),
        keys.format_sequence_key(name, review.station_id, review.sequence),
    ]


async def _is_superseded(
    archive: Archive, snapshot: TransactionResult, review: HeldContribution
) -> bool:
    """A station cancels the sequence of a lost upload before it changes that upload's rows."""
    reservation = snapshot.records.get(held_uploads.list_held_keys(review)[1])
    if reservation and reservation.value != review.contribution_id.encode():
        return True
    if not snapshot.records.keys().isdisjoint(_list_state_keys(review)):
        return True
    await archive.catch_up(decode_head(snapshot.records, archive.name))
    return bool(
        await archive.fetcher.read_locally(
            archive.store.history.find_duplicate, review.station_id, review.sequence, review.digest
        )
    )


async def _restore_hold(
    archive: Archive, entry: HeldEntry, old_records: Mapping[str, Record]
) -> None:
    """Raises MissingBlobError, or InvalidInputError if its withdrawals cannot be recorded."""
    name, review, coordinator = archive.name, entry.review, archive.coordinator
    held_key, reservation_key = held_uploads.list_held_keys(review)
    checked_keys = [keys.HEADS + name, reservation_key, *_list_state_keys(review)]
    deferred_key = keys.format_deferred_withdrawals_key(name, review.contribution_id)
    deferred = held_uploads.decode_deferred_withdrawals(old_records, name, review.contribution_id)
    if keys.format_unmatched_key(name, review.contribution_id) in old_records:
        return  # It is retracted.
    while True:
        snapshot = await coordinator.transact(reads=[*checked_keys, deferred_key])
        if await _is_superseded(archive, snapshot, review):
            return
        await archive.collector.protect_blobs([entry.blob], archive.version)
        vectors = await archive.fetcher.read_locally(
            held_uploads.read_held_blob, archive.store.blobs, entry.blob
        )
        if vectors.shape[1] != archive.part_type.dimension:  # It was lost and created again.
            return
        # The withdrawals come first, since an approval can follow the hold at once.
        if not await defer_removals(coordinator, name, snapshot, deferred, requires_all=True):
            continue
        result = await coordinator.transact(
            conditions={key: snapshot.get_revision(key) for key in checked_keys},
            puts={
                held_key: msgspec.json.encode(entry),
                reservation_key: review.contribution_id.encode(),
                keys.format_quota_key(name, review.station_id): b"1",
            },
        )
        if result.succeeded:
            logger.warning("restored the held contribution_id=%s", review.contribution_id)
            return


async def restore_holds(archive: Archive, old_records: Mapping[str, Record]) -> None:
    """The group's other nodes fetch the blobs in their next repair, or for an approval."""
    if entries := held_uploads.decode_held_entries(old_records, archive.name):
        await archive.reconcile_copies()  # The history index may still list lost versions.
    for entry in entries:
        try:
            await _restore_hold(archive, entry, old_records)
        except (MissingBlobError, InvalidInputError) as error:
            logger.warning(
                "cannot restore the held contribution_id=%s: %s",
                entry.review.contribution_id,
                error,
            )
