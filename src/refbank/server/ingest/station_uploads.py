"""What a station needs to settle its uploads, including those that its disk has no record of."""

from __future__ import annotations

import numpy as np
from numpy.typing import NDArray

from refbank.banks.contributions import read_contribution
from refbank.banks.export import read_vectors
from refbank.banks.origins import read_origins
from refbank.errors import NotFoundError
from refbank.protocol.ledger import (
    ContributionRecord,
    compute_contribution_id,
    format_station_target,
)
from refbank.protocol.limits import validate_digest
from refbank.protocol.origins import Approval
from refbank.protocol.removals import select_retractions, select_withdrawals
from refbank.protocol.reviews import ReviewedUpload, StationReviews
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import decode_epoch
from refbank.server.ingest.ledger import Ledger
from refbank.server.ledger import held_uploads
from refbank.server.ledger.snapshot import LedgerSnapshot, list_ledger_keys
from refbank.vectors import Vectors

# A reservation names the only contribution that may use its sequence, and this is no valid ID.
_CANCELLED = b"cancelled"
_MAX_RECORD_COUNT = 1024  # of a station's stored cancellations, and its listed withdrawn approvals
_UPLOADS_PER_READ = 50  # The metadata store limits the operations of a transaction.


class StationUploads(Ledger):
    def _format_reservation_prefix(self, station_id: str) -> str:
        return keys.format_reservation_key(self._name, station_id, 0).removesuffix("0")

    async def list_reviews(self, station_id: str, lost_digest: str | None = None) -> StationReviews:
        """Each held or rejected upload reserves its sequence, so the reservations list them."""
        name, prefix = self._name, self._format_reservation_prefix(station_id)
        lost_ids = []
        if lost_digest is not None:
            validate_digest(lost_digest, "lost_digest")
            lost_ids.append(compute_contribution_id(name, station_id, lost_digest))
        snapshot = await self.read_ledger([prefix, keys.EPOCH, *list_ledger_keys(name)])
        reservations = {
            int(key.removeprefix(prefix)): record.value
            for key, record in snapshot.records.items()
            if key.startswith(prefix)
        }
        contribution_ids = sorted(v.decode() for v in {*reservations.values()} - {_CANCELLED})
        uploads = []
        for start in range(0, len(contribution_ids), _UPLOADS_PER_READ):
            page = contribution_ids[start : start + _UPLOADS_PER_READ]
            uploads += await self._read_reviews(snapshot, page)
        targets = [format_station_target(station_id), *lost_ids]
        removals = await self._read_locally(snapshot.find_removals, targets)
        approvals = [item.approval for item in removals if item.station_id and item.approval]
        unmatched = select_retractions(await self._read_locally(snapshot.list_unmatched))
        is_rolled_back = self._rollback_key in snapshot.records
        return StationReviews(
            uploads=uploads,
            max_reserved_sequence=max(reservations, default=0),
            withdrawn_approvals=approvals[-_MAX_RECORD_COUNT:],
            unmatched_retraction_ids=[item.contribution_id for item in unmatched],
            lost_withdrawals=list(select_withdrawals(removals)),
            recovery_epoch=None if is_rolled_back else decode_epoch(snapshot.records),
        )

    async def _read_reviews(
        self, snapshot: LedgerSnapshot, contribution_ids: list[str]
    ) -> list[ReviewedUpload]:
        name = self._name
        reads = [key for i in contribution_ids for key in held_uploads.list_review_keys(name, i)]
        records = (await self._coordinator.transact(reads=reads)).records
        removals = await self._read_locally(snapshot.find_removals, contribution_ids)
        withdrawals = select_withdrawals(removals)
        return [
            ReviewedUpload(
                review=entry.review,
                withdrawals=[item for item in withdrawals if item.contribution_id == key],
            )
            for key in contribution_ids
            if (entry := held_uploads.find_review_entry(records, name, key))
        ]

    async def cancel_sequence(self, station_id: str, sequence: int) -> None:
        """Reserve `sequence`. Acknowledgements and holds are conditional on that key."""
        prefix = self._format_reservation_prefix(station_id)
        key = prefix + str(sequence)
        while key not in (records := (await self._coordinator.transact(reads=[prefix])).records):
            old = sorted((r.revision, k) for k, r in records.items() if r.value == _CANCELLED)
            await self._coordinator.transact(
                conditions={key: 0},
                puts={key: _CANCELLED},
                deletes=[k for _, k in old[:-_MAX_RECORD_COUNT][:_UPLOADS_PER_READ]],
            )

    async def find_contribution(self, contribution_id: str) -> tuple[ContributionRecord, str]:
        """Return an acknowledged contribution's record and blob, published or not."""
        record, _, snapshot = await self.read_state(contribution_id)
        if record is None:
            raise NotFoundError(
                f"part_type={self._name!r} has no acknowledged contribution_id={contribution_id!r}"
            )
        return record, snapshot.get_blob(record)

    async def list_approvals(self, contribution_id: str) -> tuple[str, list[Approval]]:
        """Return the station ID and the approval batches of an acknowledged or held upload."""
        record, held, snapshot = await self.read_state(contribution_id)
        if record is not None:
            station_id, blob = record.receipt.station_id, snapshot.get_blob(record)
        elif held is not None and held.review.rejection is None:
            station_id, blob = held.review.station_id, held.blob
        else:
            raise NotFoundError(f"the rejection of contribution_id={contribution_id} deleted it")
        origins = await self._read_locally(read_origins, self._archive.store.blobs, blob)
        return station_id, [item.approval for item in origins.approvals] if origins else []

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
