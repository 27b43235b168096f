"""Reads a station's share of the ledger at each sync, without downloading all of it each time."""

from __future__ import annotations

import numpy as np

from refbank.errors import ContributionRejectedError, HeldForReviewError, ReviewError
from refbank.protocol.ledger import ContributionRecord, Withdrawal, compute_contribution_id
from refbank.protocol.manifests import Manifest
from refbank.protocol.origins import Approval, Origins
from refbank.protocol.removals import UploadRows
from refbank.protocol.reviews import ReviewedUpload, StationReviews
from refbank.station.part_type_client import PartTypeClient
from refbank.vectors import VectorIds

MAX_CHANGE_COUNT = 256  # since the cached listing; also the size from which one is cached


class StationLedger:
    """The station's acknowledged, held and rejected uploads by digest, as one sync read them."""

    def __init__(self, part_type: str, station_id: str) -> None:
        self._part_type, self._station_id = part_type, station_id
        self.records: dict[str, ContributionRecord] = {}
        self.reviews: dict[str, ReviewedUpload] = {}
        self.unmatched_retraction_ids: set[str] = set()
        self.withdrawn_approvals: list[Approval] = []
        self.min_sequence = 1  # above every sequence that is known to be used

    def __contains__(self, digest: str) -> bool:
        return digest in self.records or digest in self.reviews

    def add_uploads(self, reviews: StationReviews, records: list[ContributionRecord]) -> None:
        self.records.update((record.receipt.digest, record) for record in records)
        uploads = (item for item in reviews.uploads if item.review.digest not in self.records)
        self.reviews = {item.review.digest: item for item in uploads}
        self.unmatched_retraction_ids = set(reviews.unmatched_retraction_ids)
        self.withdrawn_approvals = reviews.withdrawn_approvals
        sequences = [reviews.max_reserved_sequence, *(r.receipt.sequence for r in records)]
        self.min_sequence = max(self.min_sequence, 1 + max(sequences))

    def compute_id(self, digest: str) -> str:
        return compute_contribution_id(self._part_type, self._station_id, digest)

    def describe_upload(self, digest: str, origins: Origins) -> UploadRows:
        count = sum(len(item.row_indices) for item in origins.approvals)
        return UploadRows(
            self.compute_id(digest), count, self._part_type, self._station_id, origins
        )

    def is_stored(self, digest: str) -> bool:
        """Return whether the upload is acknowledged or held."""
        upload = self.reviews.get(digest)
        return digest in self.records or (upload is not None and upload.review.rejection is None)

    def find_review_error(self, digest: str) -> ReviewError | None:
        """Return the error with which the cluster would answer a resend."""
        if digest not in self.reviews:
            return None
        review = self.reviews[digest].review
        reason = (review.rejection.reason if review.rejection else None) or review.reason
        error_type = ContributionRejectedError if review.rejection else HeldForReviewError
        return error_type(reason, review.contribution_id, reason)

    def list_withdrawals(self) -> dict[str, tuple[Withdrawal, ...]]:
        withdrawals = {key: tuple(item.withdrawals) for key, item in self.reviews.items()}
        withdrawals |= {key: record.withdrawals for key, record in self.records.items()}
        return {key: items for key, items in withdrawals.items() if items}

    def list_pending_removals(self, version: int) -> VectorIds:
        """Return the sorted IDs of the retracted or withdrawn rows that `version` may have."""
        vector_ids = [np.empty(0, np.int64)]
        for record in self.records.values():
            removal_version = record.get_event_version("retracted")
            if record.first_vector_id is not None and (removal_version or np.inf) > version:
                all_rows = range(record.receipt.row_count)
                rows = all_rows if record.retraction else record.list_withdrawn_rows()
                vector_ids.append(record.first_vector_id + np.array(rows, np.int64))
        return np.sort(np.concatenate(vector_ids))


class LedgerReader:
    """A version's listing never changes, so it stays valid while the cluster has that version."""

    def __init__(self) -> None:
        self._manifest: Manifest | None = None
        self._listed: list[ContributionRecord] = []

    def read_records(
        self, bank: PartTypeClient, station_id: str, head: Manifest | None
    ) -> list[ContributionRecord]:
        """Return the records from a quorum. Of two for one contribution, the later is current."""
        manifest, listed = self._manifest, self._listed
        if not (head and manifest and bank.has_version(manifest.version, manifest.digest)):
            manifest, listed = head, bank.list_contributions(station_id, head)
        changed = bank.list_changes(station_id, manifest.version if manifest else 0)
        is_cached = len(changed) <= MAX_CHANGE_COUNT < len(listed)
        self._manifest, self._listed = (manifest, listed) if is_cached else (None, [])
        return listed + changed
