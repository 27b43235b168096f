"""Stores a suspicious upload on a majority, and frees it after its review."""

from __future__ import annotations

import asyncio
import logging
from collections.abc import Awaitable, Callable, Sequence

import msgspec

from refbank.banks.disk_space import measure_spare_bytes
from refbank.cluster_clock import get_cluster_time
from refbank.failpoints import trigger_failpoint
from refbank.protocol.reviews import HeldContribution
from refbank.server.archive.archive import Archive
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import decode_head
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.ledger import held_uploads
from refbank.server.ledger.held_uploads import HeldEntry
from refbank.server.ledger.ingest_decision import Screening, Upload, check_quota
from refbank.storage.metadata import TransactionResult
from refbank.vectors import Vectors

_MAX_REASON_LENGTH = 1000
_DELETE_TIMEOUT_SECONDS = 3.0

logger = logging.getLogger(__name__)


class HeldUploadWriter:
    def __init__(
        self,
        archive: Archive,
        coordinator: Coordinator,
        replicate_blob: Callable[[TransactionResult, str], Awaitable[list[str]]],
    ) -> None:
        """`replicate_blob` returns the DISK_RESETS keys of the majority that stored the blob."""
        self._archive, self._coordinator, self._name = archive, coordinator, archive.name
        self._replicate_blob = replicate_blob

    async def find_oldest_held_id(self, snapshot: TransactionResult, station_id: str) -> str | None:
        """Return the station's oldest held upload's ID. `snapshot` must include its quota key."""
        if keys.format_quota_key(self._name, station_id) not in snapshot.records:
            return None
        result = await self._coordinator.transact(reads=[keys.format_held_prefix(self._name)])
        held = (e.review for e in held_uploads.decode_held_entries(result.records, self._name))
        return next((item.contribution_id for item in held if item.station_id == station_id), None)

    async def hold_upload(
        self,
        snapshot: TransactionResult,
        checked_keys: Sequence[str],
        upload: Upload,
        vectors: Vectors,
        reason: str,
        removed_ids: frozenset[int],
    ) -> None:
        """Store the upload if the head and `checked_keys` are still as in `snapshot`.

        Raises ReviewQuotaError.
        """
        origins = upload.origins
        time_range = origins.find_time_range() if origins else None
        approvals = [item.approval for item in origins.approvals] if origins and time_range else []
        checksums = {approval.batch_id: approval.compute_checksum() for approval in approvals}
        head = decode_head(snapshot.records, self._name)
        review = HeldContribution(
            contribution_id=upload.contribution_id,
            part_type=self._name,
            station_id=upload.station_id,
            sequence=upload.sequence,
            digest=upload.digest,
            row_count=upload.row_count,
            residual_radius=upload.residual_radius,
            held_at=get_cluster_time(),
            reason=reason,
            batch_ids=upload.batch_ids,
            approval_time_range=time_range,
            approval_checksums=tuple(checksums.get(i, 0) for i in upload.batch_ids if checksums),
            head_version=head.version if head else 0,
        )
        # This key orders a station's holds, so concurrent uploads cannot exceed its quota.
        quota_key = keys.format_quota_key(self._name, upload.station_id)
        usage = await self._coordinator.transact(
            reads=[quota_key, keys.format_held_prefix(self._name)]
        )
        held = [e.review for e in held_uploads.decode_held_entries(usage.records, self._name)]
        if any(item.contribution_id == review.contribution_id for item in held):
            return
        blobs = self._archive.store.blobs
        spare_bytes = await asyncio.to_thread(measure_spare_bytes, blobs.directory)
        check_quota(review, held, self._archive.part_type.dimension, spare_bytes)
        with self._archive.space.claim_space(self._archive.part_type, vectors.nbytes):
            blob = await asyncio.to_thread(
                held_uploads.write_held_blob, blobs, upload.contribution_id, vectors, upload.origins
            )
        reset_keys = await self._replicate_blob(snapshot, blob)
        checked_keys = [keys.HEADS + self._name, *checked_keys, *reset_keys]
        held_key, reservation_key = held_uploads.list_held_keys(review)
        result = await self._coordinator.transact(
            conditions={key: snapshot.get_revision(key) for key in checked_keys}
            | {quota_key: usage.get_revision(quota_key)},
            puts={
                held_key: msgspec.json.encode(
                    HeldEntry(review=review, blob=blob, removed_ids=removed_ids)
                ),
                reservation_key: upload.contribution_id.encode(),
                quota_key: b"1",
            },
        )
        if result.succeeded:
            trigger_failpoint("ingest-after-hold")
            logger.warning("held a contribution for review", extra={"fields": review})

    async def extend_reason(
        self,
        snapshot: TransactionResult,
        entry: HeldEntry,
        screening: Screening,
        request_id: str | None,
    ) -> bool:
        """Add the copies that `screening` has found. Return False if `snapshot` is outdated."""
        reason = f"{screening.hold_reason}; {entry.review.reason}"[:_MAX_REASON_LENGTH]
        extended = HeldEntry(
            review=msgspec.structs.replace(entry.review, reason=reason),
            blob=entry.blob,
            removed_ids=entry.removed_ids | screening.removed_ids,
            refused_request_id=request_id,
        )
        key = held_uploads.list_held_keys(entry.review)[0]
        result = await self._coordinator.transact(
            conditions={key: snapshot.get_revision(key)}, puts={key: msgspec.json.encode(extended)}
        )
        return result.succeeded

    async def delete_held_blob(self, entry: HeldEntry) -> None:
        """Free the blob of an upload that is no longer held, on the nodes that are reachable.

        On the others, garbage collection deletes it after the next version.
        """
        peers = self._coordinator.peers
        path = f"/internal/part-types/{self._name}/held-blobs/{entry.blob}"
        await asyncio.gather(
            *(
                peers.call_peer(member, "DELETE", path, timeout_seconds=_DELETE_TIMEOUT_SECONDS)
                for member in self._archive.list_group()
                if peers.get_state(member)
            ),
            return_exceptions=True,
        )
