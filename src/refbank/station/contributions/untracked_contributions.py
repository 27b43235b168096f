"""Foreign contributions: those under this station's ID that its outbox lacks.

They come from an earlier or a later state of this disk, from the disk that this one replaced, or
from another PC with the same ID.
"""

from __future__ import annotations

import contextlib
from collections.abc import Collection, Iterable, Sequence

import msgspec
import numpy as np

from refbank.errors import NotFoundError, UnavailableError
from refbank.protocol.ledger import ContributionRecord
from refbank.protocol.reviews import MAX_BATCH_ID_COUNT, HeldContribution
from refbank.protocol.stations import UNKNOWN_RESIDUAL_RADIUS
from refbank.station.contributions.ledger_reader import StationLedger
from refbank.station.contributions.reference_set import ReferenceSet
from refbank.station.database import Database
from refbank.station.part_type_client import REQUEST_PATCH_COUNT, PartTypeClient

_REMEMBERED_SYNC_COUNT = 24
_RECENT_SYNC_COUNT = 3
_CLOCK_MARGIN_SECONDS = 86_400.0  # by which a station's clock may be ahead of a node's


class ForeignContribution(msgspec.Struct, kw_only=True):
    digest: str
    last_batch_id: int  # if it came from a copy of this disk, from batches up to this one
    was_retracted_at_discovery: bool
    is_retracted: bool = False  # or rejected, and its quarantine is complete
    batch_ids: list[int] = []  # of this disk, whose rows it is known to hold
    has_unknown_origins: bool = True  # It may hold rows of other batches too.
    has_read_approvals: bool = False
    removal_batch_id: int = 0  # the newest batch at its quarantine, if its rows were not available
    equal_rows: dict[int, list[int]] = {}  # by withdrawn batch, once compared with its patches


def is_id_shared(discoveries: Sequence[bool]) -> bool:
    """`discoveries` says for each sync after the first whether it found new foreign uploads.

    A replacement disk finds them in its first sync, and an old disk in one sync. Only another PC
    keeps adding them.
    """
    return sum(discoveries) >= 2 and any(discoveries[-_RECENT_SYNC_COUNT:])


class ForeignContributions:
    def __init__(self, database: Database, reference_set: ReferenceSet) -> None:
        self._database, self._reference_set = database, reference_set

    def list_contributions(self) -> dict[str, ForeignContribution]:
        """Return them by digest."""
        rows = self._database.run_query("SELECT digest, encoded FROM foreign_contributions")
        return {key: msgspec.json.decode(value, type=ForeignContribution) for key, value in rows}

    def write_contribution(self, contribution: ForeignContribution) -> None:
        statement = "REPLACE INTO foreign_contributions VALUES (?, ?)"
        self._database.run_query(statement, contribution.digest, msgspec.json.encode(contribution))

    def identify_batches(
        self, contribution: ForeignContribution, bank: PartTypeClient, record: ContributionRecord
    ) -> None:
        """Compare its approvals with this disk's."""
        if contribution.has_read_approvals or contribution.last_batch_id == 0:
            return
        approvals = bank.client.list_approvals(record.receipt, timeout_seconds=bank.timeout_seconds)
        read_approval = self._reference_set.read_approval
        contribution.batch_ids += [
            item.batch_id for item in approvals if read_approval(item.batch_id).is_same_batch(item)
        ]
        identities = [item.identity for item in approvals]
        contribution.has_unknown_origins = not identities or None in identities
        contribution.has_read_approvals = True
        self.write_contribution(contribution)

    def identify_equal_rows(
        self,
        batch_id: int,
        bank: PartTypeClient,
        ledger: StationLedger,
        candidates: Iterable[ForeignContribution],
    ) -> None:
        """Find a batch's patches among the bank rows of station uploads that do not name it."""
        due = [
            (item, record)
            for item in candidates
            if item.has_unknown_origins
            and batch_id <= item.last_batch_id
            and batch_id not in item.equal_rows
            and (record := ledger.records.get(item.digest))
            and record.residual_radius < UNKNOWN_RESIDUAL_RADIUS
        ]
        if not due or not self._reference_set.list_array_ids([batch_id]):
            return
        if any(record.version is None for _, record in due) or not (head := bank.read_head()):
            raise UnavailableError(f"an unpublished upload may have rows of batch_id={batch_id}")
        bank.client.raise_floor(bank.part_type, head.version, head.digest)
        vector_ids: set[int] = set()
        with contextlib.suppress(NotFoundError):  # The bank is empty.
            for _, patches in self._reference_set.read_all_patches([batch_id]):
                for start in range(0, len(patches), REQUEST_PATCH_COUNT):
                    part = patches[start : start + REQUEST_PATCH_COUNT]
                    result = bank.score_background_patches(part)
                    vector_ids.update(result.vector_ids[result.distances == 0].tolist())
        sorted_ids = np.array(sorted(vector_ids), np.int64)
        with self._database.open_transaction():
            for item, record in due:
                indices = sorted_ids - (record.first_vector_id or 0)
                rows = indices[(indices >= 0) & (indices < record.receipt.row_count)].tolist()
                item.equal_rows[batch_id] = rows
                item.batch_ids += [batch_id] if rows else []
                self.write_contribution(item)

    def find_reviewed_batches(self, review: HeldContribution, last_batch_id: int) -> list[int]:
        """Return the batches up to `last_batch_id` that may be behind a held or rejected upload."""
        batch_ids = set(filter(self._reference_set.has_issued, review.batch_ids))
        if len(review.batch_ids) == MAX_BATCH_ID_COUNT:  # The review omits the older ones.
            batch_ids.update(self._reference_set.list_issued_batch_ids(1, min(review.batch_ids)))
        start, end = review.approval_time_range or (0.0, review.held_at + _CLOCK_MARGIN_SECONDS)
        checksums = dict(zip(review.batch_ids, review.approval_checksums, strict=False))
        return [
            item.batch_id
            for item in map(self._reference_set.read_approval, sorted(batch_ids))
            if item.batch_id <= last_batch_id
            and start <= (item.approved_at or 0.0) <= end
            and checksums.get(item.batch_id) in (None, item.compute_checksum())
        ]

    def _create_contribution(self, ledger: StationLedger, digest: str) -> ForeignContribution:
        record, upload = ledger.records.get(digest), ledger.reviews.get(digest)
        limits = self._database.read_properties().last_batch_id_by_unknown_version
        versions = [v for v in limits if record and record.version and v >= record.version]
        last_batch_id = self._reference_set.last_batch_id_at_open
        contribution = ForeignContribution(
            digest=digest,
            last_batch_id=limits[min(versions)] if versions else last_batch_id,
            was_retracted_at_discovery=record is not None and record.retraction is not None,
        )
        if upload is not None and upload.review.approval_time_range is not None:
            contribution.batch_ids = self.find_reviewed_batches(upload.review, last_batch_id)
            contribution.has_unknown_origins = False
        return contribution

    def add_uploads(
        self,
        ledger: StationLedger,
        retracted_digests: Collection[str],
        own_digests: set[str],
        starts_sync: bool,
    ) -> None:
        """Store the new foreign uploads. A restore may have lost some of `retracted_digests`."""
        digests = {*ledger.records, *ledger.reviews, *retracted_digests} - own_digests
        digests -= self.list_contributions().keys()
        if not (digests or starts_sync):
            return
        radii = [ledger.records[key].residual_radius for key in digests & ledger.records.keys()]
        radii += [u.review.residual_radius for key, u in ledger.reviews.items() if key in digests]
        with self._database.update_properties() as properties:
            for digest in sorted(digests):
                self.write_contribution(self._create_contribution(ledger, digest))
            # `refbank contribute` may import a file with the station's credential.
            has_uploads = any(radius < UNKNOWN_RESIDUAL_RADIUS for radius in radii)
            if (discoveries := properties.foreign_discoveries) is None:
                properties.foreign_discoveries = []
            elif starts_sync:
                properties.foreign_discoveries = [*discoveries, has_uploads][
                    -_REMEMBERED_SYNC_COUNT:
                ]
            elif discoveries:
                discoveries[-1] |= has_uploads
