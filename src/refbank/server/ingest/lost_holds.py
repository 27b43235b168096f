"""Holds again the uploads that only a returning voter's old store has."""

from __future__ import annotations

import logging
from collections.abc import Mapping

import msgspec

from refbank.protocol.ledger import Removal, format_station_target
from refbank.protocol.reviews import HeldContribution
from refbank.server.archive.archive import Archive
from refbank.server.cluster import keys
from refbank.server.ingest.removal_set import RemovalSet
from refbank.server.ledger import held_uploads
from refbank.server.ledger.held_uploads import HeldEntry
from refbank.server.ledger.snapshot import LedgerSnapshot, list_removal_keys
from refbank.storage.blobs import MissingBlobError
from refbank.storage.metadata import Record

logger = logging.getLogger(__name__)


def _list_state_keys(review: HeldContribution) -> list[str]:
    """Return the keys of which any one shows that the cluster knows the upload or its sequence."""
    name, contribution_id = review.part_type, review.contribution_id
    return [
        *held_uploads.list_review_keys(name, contribution_id),
        keys.format_contribution_key(name, contribution_id),
        keys.format_sequence_key(name, review.station_id, review.sequence),
    ]


def _is_superseded(archive: Archive, snapshot: LedgerSnapshot, review: HeldContribution) -> bool:
    """A station cancels the sequence of a lost upload before it changes that upload's rows."""
    reservation = snapshot.records.get(held_uploads.list_held_keys(review)[1])
    if reservation and reservation.value != review.contribution_id.encode():
        return True
    if not snapshot.records.keys().isdisjoint(_list_state_keys(review)):
        return True
    if any(item.kind != "withdrawal" for item in snapshot.find_removals([review.contribution_id])):
        return True
    return bool(
        archive.store.history.find_duplicate(review.station_id, review.sequence, review.digest)
    )


async def _restore_hold(archive: Archive, entry: HeldEntry, removals: list[Removal]) -> None:
    """Raises MissingBlobError."""
    name, review, removal_set = archive.name, entry.review, RemovalSet(archive)
    held_key, reservation_key = held_uploads.list_held_keys(review)
    checked_keys = [keys.HEADS + name, reservation_key, *_list_state_keys(review)]
    # They come first, since an approval can follow the hold at once. This node has their copies.
    targets = (review.contribution_id, format_station_target(review.station_id))
    await removal_set.append_removals([item for item in removals if item.target in targets])
    while True:
        snapshot = await removal_set.read_ledger(
            [*checked_keys, *list_removal_keys(name, targets[0])]
        )
        if await archive.fetcher.read_locally(_is_superseded, archive, snapshot, review):
            return
        await archive.collector.protect_blobs([entry.blob], archive.version)
        vectors = await archive.fetcher.read_locally(
            held_uploads.read_held_blob, archive.store.blobs, entry.blob
        )
        if vectors.shape[1] != archive.part_type.dimension:  # It was lost and created again.
            return
        result = await archive.coordinator.transact(
            conditions=snapshot.get_revisions(checked_keys),
            puts={
                held_key: msgspec.json.encode(entry),
                reservation_key: review.contribution_id.encode(),
                keys.format_quota_key(name, review.station_id): b"1",
            },
        )
        if result.succeeded:
            logger.warning("restored the held contribution_id=%s", review.contribution_id)
            return


async def restore_holds(
    archive: Archive, old_records: Mapping[str, Record], removals: list[Removal]
) -> None:
    """The group's other nodes fetch the blobs in their next repair, or for an approval."""
    if entries := held_uploads.decode_held_entries(old_records, archive.name):
        await archive.reconcile_copies()  # The history index may still list lost versions.
    for entry in entries:
        try:
            await _restore_hold(archive, entry, removals)
        except MissingBlobError as error:
            logger.warning(
                "cannot restore the held contribution_id=%s: %s",
                entry.review.contribution_id,
                error,
            )
