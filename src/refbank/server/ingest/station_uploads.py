"""What a station needs to settle its uploads, including those that its disk has no record of."""

from __future__ import annotations

from collections.abc import Callable

import msgspec
import numpy as np
from numpy.typing import NDArray

from refbank.banks.contributions import read_contribution
from refbank.banks.export import read_vectors
from refbank.banks.origins import read_origins
from refbank.errors import NotFoundError
from refbank.protocol.ledger import Contribution, ContributionRecord, compute_contribution_id
from refbank.protocol.limits import validate_digest
from refbank.protocol.origins import Approval
from refbank.protocol.reviews import ReviewedUpload, StationReviews
from refbank.server.archive.archive import Archive
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import decode_epoch
from refbank.server.ingest.ingest import Ingest
from refbank.server.ledger import held_uploads
from refbank.server.ledger.unmatched_retractions import decode_unmatched_retractions
from refbank.server.ledger.withdrawn_approvals import decode_withdrawn_approvals
from refbank.vectors import Vectors

# A reservation names the only contribution that may use its sequence, and this is no valid ID.
_CANCELLED = b"cancelled"
_MAX_RECORD_COUNT = 1024  # of a station's cancellations, and of its withdrawn approvals
_UPLOADS_PER_READ = 20  # The metadata store limits the operations of a transaction.


class StationUploads:
    def __init__(self, archive: Archive, ingest: Ingest) -> None:
        self._archive, self._coordinator, self._ingest = archive, archive.coordinator, ingest
        self._name = archive.name

    def _format_reservation_prefix(self, station_id: str) -> str:
        return keys.format_reservation_key(self._name, station_id, 0).removesuffix("0")

    async def list_reviews(self, station_id: str, lost_digest: str | None = None) -> StationReviews:
        """Each held or rejected upload reserves its sequence, so the reservations list them."""
        name, prefix = self._name, self._format_reservation_prefix(station_id)
        approvals_prefix = keys.format_withdrawn_approvals_prefix(name, station_id)
        reads, lost_id = [prefix, approvals_prefix, keys.format_unmatched_key(name, "")], ""
        if lost_digest is not None:
            validate_digest(lost_digest, "lost_digest")
            lost_id = compute_contribution_id(name, station_id, lost_digest)
            reads.append(keys.format_deferred_withdrawals_key(name, lost_id))
        rollback_key = keys.ROLLBACKS + name
        result = await self._coordinator.transact(reads=[*reads, keys.EPOCH, rollback_key])
        reservations = {
            int(key.removeprefix(prefix)): record.value
            for key, record in result.records.items()
            if key.startswith(prefix)
        }
        contribution_ids = sorted(v.decode() for v in {*reservations.values()} - {_CANCELLED})
        uploads = []
        for start in range(0, len(contribution_ids), _UPLOADS_PER_READ):
            uploads += await self._read_reviews(contribution_ids[start : start + _UPLOADS_PER_READ])
        unmatched = decode_unmatched_retractions(result.records, name)
        return StationReviews(
            uploads=uploads,
            max_reserved_sequence=max(reservations, default=0),
            withdrawn_approvals=decode_withdrawn_approvals(result.records, approvals_prefix),
            unmatched_retraction_ids=[item.contribution_id for item in unmatched],
            lost_withdrawals=held_uploads.decode_deferred_withdrawals(
                result.records, name, lost_id
            ),
            recovery_epoch=None if rollback_key in result.records else decode_epoch(result.records),
        )

    async def _read_reviews(self, contribution_ids: list[str]) -> list[ReviewedUpload]:
        name = self._name
        reads = [key for i in contribution_ids for key in held_uploads.list_review_keys(name, i)]
        reads += [keys.format_deferred_withdrawals_key(name, i) for i in contribution_ids]
        records = (await self._coordinator.transact(reads=reads)).records
        return [
            ReviewedUpload(
                review=entry.review,
                withdrawals=held_uploads.decode_deferred_withdrawals(records, name, key),
            )
            for key in contribution_ids
            if (entry := held_uploads.find_review_entry(records, name, key))
        ]

    async def _add_record(
        self,
        station_id: str,
        prefix: str,
        name: str,
        value: bytes,
        may_delete: Callable[[bytes], bool],
    ) -> None:
        """Write the key unless it exists, and delete the oldest beyond _MAX_RECORD_COUNT."""
        key = prefix + name
        quota_key = keys.format_quota_key(self._name, station_id)  # Running uploads decide again.
        while key not in (records := (await self._coordinator.transact(reads=[prefix])).records):
            old = sorted((r.revision, k) for k, r in records.items() if may_delete(r.value))
            await self._coordinator.transact(
                conditions={key: 0},
                puts={key: value, quota_key: b"1"},
                deletes=[k for _, k in old[:-_MAX_RECORD_COUNT][:_UPLOADS_PER_READ]],
            )

    async def cancel_sequence(self, station_id: str, sequence: int) -> None:
        """Reserve `sequence`. Acknowledgements and holds are conditional on that key."""
        prefix = self._format_reservation_prefix(station_id)
        await self._add_record(
            station_id, prefix, str(sequence), _CANCELLED, lambda value: value == _CANCELLED
        )

    async def record_withdrawn_approval(self, station_id: str, approval: Approval) -> None:
        await self._add_record(
            station_id,
            keys.format_withdrawn_approvals_prefix(self._name, station_id),
            approval.identity or str(approval.batch_id),
            msgspec.json.encode(msgspec.structs.replace(approval, part_id=None)),
            lambda _: True,
        )

    async def find_contribution(self, contribution_id: str) -> tuple[ContributionRecord, str]:
        """Return an acknowledged contribution's record and blob, published or not."""
        record, _, snapshot = await self._ingest.read_state(contribution_id)
        if record is None:
            raise NotFoundError(
                f"part_type={self._name!r} has no acknowledged contribution_id={contribution_id!r}"
            )
        if record.first_vector_id is not None:
            return record, self._archive.store.history.get_blob(record.first_vector_id)
        stored = snapshot.records[keys.format_contribution_key(self._name, contribution_id)]
        return record, msgspec.json.decode(stored.value, type=Contribution).blob

    async def list_approvals(self, blob: str) -> list[Approval]:
        archive = self._archive
        origins = await archive.fetcher.read_locally(read_origins, archive.store.blobs, blob)
        return [item.approval for item in origins.approvals] if origins else []

    async def read_rows(
        self, record: ContributionRecord, blob: str, row_indices: NDArray[np.int64]
    ) -> Vectors:
        archive = self._archive
        if len(row_indices) == 0:
            return np.empty((0, archive.part_type.dimension), np.float32)
        if record.first_vector_id is None:
            rows = await archive.fetcher.read_locally(read_contribution, archive.store.blobs, blob)
            return rows[row_indices]
        return await archive.fetcher.read_locally(
            read_vectors, archive.store, record.first_vector_id + row_indices
        )
