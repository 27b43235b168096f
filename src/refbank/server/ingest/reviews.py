"""An administrator's decisions on the held uploads of one part type."""

from __future__ import annotations

import dataclasses
import logging
from collections import defaultdict
from collections.abc import Mapping

import msgspec

from refbank.banks.origins import read_origins
from refbank.errors import ConflictError, ContributionRejectedError, NotFoundError
from refbank.failpoints import trigger_failpoint
from refbank.protocol.ledger import ContributionRecord, Receipt
from refbank.protocol.records import create_audit_record
from refbank.protocol.reviews import RECENT_UPLOAD_SECONDS, HeldContribution, Rejection
from refbank.server.archive.archive import Archive
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import FEATURE_LEVEL_0_7
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.ingest.ingest import Ingest, UnreviewedCopiesError
from refbank.server.ingest.removal_set import RemovalSet
from refbank.server.ledger import held_uploads
from refbank.server.ledger.held_uploads import HeldEntry
from refbank.server.ledger.ingest_decision import Upload, create_review_error
from refbank.server.ledger.snapshot import LedgerSnapshot, list_ledger_keys
from refbank.storage.blobs import MissingBlobError

logger = logging.getLogger(__name__)


def _precedes_hold(review: HeldContribution, receipt: Receipt, version: int | None) -> bool:
    """The ledger decides, except within the version that was due at the hold."""
    if review.head_version is None or version is None or version == review.head_version + 1:
        return receipt.acknowledged_at < review.held_at
    return version <= review.head_version


def _add_recent_ids(
    review: HeldContribution, versions: Mapping[Receipt, int | None]
) -> HeldContribution:
    """`versions` has the station's receipts. A reviewer has approved those after the hold."""
    recent_ids = tuple(
        receipt.contribution_id
        for receipt, version in versions.items()
        if receipt.acknowledged_at >= review.held_at - RECENT_UPLOAD_SECONDS
        and _precedes_hold(review, receipt, version)
    )
    return msgspec.structs.replace(review, recent_contribution_ids=recent_ids)


class Reviews:
    def __init__(self, archive: Archive, coordinator: Coordinator, ingest: Ingest) -> None:
        self._archive, self._coordinator, self._ingest = archive, coordinator, ingest
        self._name = archive.name

    async def list_held_contributions(self) -> list[HeldContribution]:
        """Also end the review of each upload that the ledger has, or that is rejected.

        A recovery from an old store leaves such a record.
        """
        name, read_locally = self._name, self._archive.fetcher.read_locally
        reads = [keys.format_held_prefix(name), *list_ledger_keys(name)]
        snapshot, reviews = await self._ingest.read_ledger(reads), []
        entries = held_uploads.decode_held_entries(snapshot.records, name)
        ids = [entry.review.contribution_id for entry in entries]
        acknowledged_ids = await read_locally(snapshot.count_rows, ids)
        removals = await read_locally(snapshot.find_removals, ids)
        rejections = {item.target: item for item in removals if item.kind == "rejection"}
        for key, entry in zip(ids, entries, strict=True):
            if key in acknowledged_ids:
                await self._forget_upload(snapshot, entry)
            elif key in rejections:
                await RemovalSet(self._archive).reject_held_upload(snapshot, entry, rejections[key])
            else:
                reviews.append(entry.review)
        return await self._add_recent_uploads(reviews)

    async def _add_recent_uploads(self, reviews: list[HeldContribution]) -> list[HeldContribution]:
        if not reviews:
            return []
        snapshot = await self._ingest.read_ledger(list_ledger_keys(self._name))
        tail = await self._archive.fetcher.read_locally(snapshot.resolve_tail)
        records = await self._archive.fetcher.read_locally(
            self._archive.store.history.list_recent_contributions,
            {review.station_id for review in reviews},
            min(review.held_at for review in reviews) - RECENT_UPLOAD_SECONDS,
        )
        retracted_ids = tail.retracted_ids
        retracted_ids |= {record.receipt.contribution_id for record in records if record.retraction}
        # The history may be ahead of `snapshot`, and then lists entries of `tail` too.
        versions = {record.receipt: record.version for record in records}
        versions |= {c.receipt: None for c in tail.contributions if c.receipt not in versions}
        by_station = defaultdict[str, dict[Receipt, int | None]](dict)
        for receipt, version in versions.items():
            if receipt.contribution_id not in retracted_ids:
                by_station[receipt.station_id][receipt] = version
        return [_add_recent_ids(item, by_station[item.station_id]) for item in reviews]

    async def list_pending_contributions(self) -> list[ContributionRecord]:
        snapshot = await self._ingest.read_ledger(list_ledger_keys(self._name))
        return await self._archive.fetcher.read_locally(
            lambda: list(map(snapshot.create_record, snapshot.tail.contributions))
        )

    async def _forget_upload(self, snapshot: LedgerSnapshot, held: HeldEntry) -> bool:
        """Make the upload unknown again, if it is still held as in `snapshot`."""
        held_keys = held_uploads.list_held_keys(held.review)
        result = await self._coordinator.transact(
            conditions=snapshot.get_revisions(held_keys[:1]), deletes=held_keys
        )
        if result.succeeded:
            await self._ingest.held_writer.delete_held_blob(held)
        return result.succeeded

    async def _read_decision(
        self, contribution_id: str
    ) -> tuple[Receipt | HeldEntry, LedgerSnapshot]:
        record, held, snapshot = await self._ingest.read_state(contribution_id)
        if record is None:
            assert held is not None
            return held, snapshot
        if held is not None and held.review.rejection is None:
            await self._forget_upload(snapshot, held)
        return record.receipt, snapshot

    async def approve_contribution(
        self,
        contribution_id: str,
        approved_by: str,
        reason: str | None = None,
        request_id: str | None = None,
    ) -> Receipt:
        """Acknowledge a held upload like any other, or return its receipt if it has one."""
        archive = self._archive
        while True:
            state, snapshot = await self._read_decision(contribution_id)
            if isinstance(state, Receipt):
                entry_key = keys.format_contribution_key(self._name, contribution_id)
                await self._ingest.replicate_tail_entry(snapshot, entry_key)
                return state
            review = state.review
            if review.rejection is not None:
                raise ConflictError(str(create_review_error(review)))
            description = f"contribution_id={contribution_id} of station_id={review.station_id}"
            upload = Upload(
                part_type=self._name,
                station_id=review.station_id,
                sequence=review.sequence,
                digest=review.digest,
                row_count=review.row_count,
                residual_radius=review.residual_radius,
                is_approved=True,
                approval_request_id=request_id,
                audit_record=create_audit_record(
                    "approval",
                    author=approved_by,
                    reason=reason,
                    description=description,
                ),
            )
            try:
                vectors = await archive.fetcher.read_locally(
                    held_uploads.read_held_blob, archive.store.blobs, state.blob
                )
                origins = await archive.fetcher.read_locally(
                    read_origins, archive.store.blobs, state.blob
                )
                upload = dataclasses.replace(upload, origins=origins)
                receipt = await self._ingest.ingest_upload(upload, vectors)
            except ContributionRejectedError:
                continue
            except UnreviewedCopiesError as error:
                raise ConflictError(str(error)) from None
            except MissingBlobError as error:
                group = archive.list_holders()
                if error.digest != state.blob:
                    raise
                if self._coordinator.peers.list_admitted(group) != group:
                    raise
                # EIO may be transient, and `_forget_upload` deletes the files. If it lasts on every
                # node, an operator deletes the copies, and the station sends the upload again.
                if not await archive.confirm_missing_blobs(
                    group, [state.blob], include_unreadable=False
                ):
                    raise
                if await self._forget_upload(snapshot, state):
                    raise NotFoundError(
                        f"no node has the vectors of contribution_id={contribution_id} any more; "
                        f"station_id={review.station_id!r} must send them again"
                    ) from error
            except ConflictError as error:  # A recovery has given its sequence to another entry.
                if await self._forget_upload(snapshot, state):
                    raise ConflictError(f"{error}; the station must send it again") from error
            else:
                fields = {"contribution_id": contribution_id, "approved_by": approved_by}
                logger.info("approved a contribution", extra={"fields": fields})
                return receipt

    async def reject_contribution(
        self, contribution_id: str, rejection: Rejection
    ) -> HeldContribution:
        """Record `rejection` and free the vectors. An earlier rejection stands."""
        removal_set = RemovalSet(self._archive)
        while True:
            state, snapshot = await self._read_decision(contribution_id)
            if isinstance(state, Receipt):
                raise ConflictError(
                    f"contribution_id={contribution_id} of part_type={self._name!r} is "
                    "acknowledged, so it cannot be rejected; retract it instead"
                )
            is_upgraded = self._coordinator.catalog.feature_level >= FEATURE_LEVEL_0_7
            removal = held_uploads.create_rejection(
                contribution_id,
                state.review.rejection or rejection,
                state.review.station_id if is_upgraded else None,
            )
            if state.review.rejection is None:
                trigger_failpoint("review-before-rejection")
                if not await removal_set.reject_held_upload(snapshot, state, removal):
                    continue
                trigger_failpoint("review-after-rejection")
                state = state.reject(removal)
                logger.info("rejected a contribution", extra={"fields": state.review})
            await removal_set.add_removals([removal])  # It also makes the entry copies.
            await self._ingest.held_writer.delete_held_blob(state)
            return (await self._add_recent_uploads([state.review]))[0]
