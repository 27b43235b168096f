"""Acknowledges contributions exactly once, and holds suspicious uploads."""

from __future__ import annotations

import asyncio
import dataclasses
import logging
import time

import msgspec

from refbank.errors import OverloadedError
from refbank.failpoints import trigger_failpoint
from refbank.protocol.ledger import (
    Contribution,
    ContributionQuery,
    Receipt,
    Removal,
    compute_contribution_id,
)
from refbank.protocol.origins import Origins
from refbank.protocol.part_type_ids import check_not_retired
from refbank.protocol.removals import convert_to_stored, resolve_removals, unite_removals
from refbank.protocol.stations import UNKNOWN_RESIDUAL_RADIUS
from refbank.server.admission.backlog import Backlog
from refbank.server.archive.archive import Archive
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import decode_head, decode_part_type
from refbank.server.ingest.ledger import Ledger
from refbank.server.ingest.rollbacks import refuse_after_rollback
from refbank.server.ledger import held_uploads
from refbank.server.ledger.ingest_decision import (
    KnownUploads,
    Screening,
    Step,
    Upload,
    decide_upload,
    get_hold_reason,
)
from refbank.server.ledger.receipt_signatures import (
    ReceiptSigner,
    parse_acknowledgement_time,
    verify_signature,
)
from refbank.server.ledger.side_tables import check_joinable, create_upgrade_error, uses_side_tables
from refbank.server.ledger.snapshot import LedgerSnapshot, list_removal_keys
from refbank.server.ledger.tail import Entry, encode_entries
from refbank.server.review.held_upload_writer import HeldUploadWriter
from refbank.server.review.screening import Screens, encode_approval
from refbank.storage.disk_reserve import check_upload_space
from refbank.storage.metadata import TransactionResult
from refbank.vectors import Vectors, compute_vectors_digest

logger = logging.getLogger(__name__)


def _list_tail_keys(upload: Upload) -> list[str]:
    return [
        keys.format_contribution_key(upload.part_type, upload.contribution_id),
        keys.format_sequence_key(upload.part_type, upload.station_id, upload.sequence),
    ]


def _list_review_keys(upload: Upload) -> list[str]:
    return [
        *held_uploads.list_review_keys(upload.part_type, upload.contribution_id),
        keys.format_reservation_key(upload.part_type, upload.station_id, upload.sequence),
        # Below feature level 3, the acknowledgement must include what these two tables hold.
        keys.format_deferred_withdrawals_key(upload.part_type, upload.contribution_id),
        keys.format_unmatched_key(upload.part_type, upload.contribution_id),
        keys.format_quota_key(upload.part_type, upload.station_id),  # written by each hold
    ]


def list_upload_keys(upload: Upload) -> list[str]:
    """Return the keys of a snapshot from which `upload` can be appended."""
    name, contribution_id = upload.part_type, upload.contribution_id
    return [
        keys.PART_TYPES + name,
        keys.FIRST_VERSION,
        keys.format_radius_key(name, contribution_id),
        *_list_tail_keys(upload),
        *_list_review_keys(upload),
        *list_removal_keys(name, None if upload.rows.index_originals() else contribution_id),
    ]


class Ingest(Ledger):
    def __init__(
        self, archive: Archive, backlog: Backlog, screens: Screens, signer: ReceiptSigner
    ) -> None:
        super().__init__(archive)
        self._backlog, self._screens, self._signer = backlog, screens, signer
        self.held_writer = HeldUploadWriter(archive, archive.coordinator, self._replicate_blob)

    async def _find_known_uploads(
        self, snapshot: LedgerSnapshot, upload: Upload, removals: list[Removal]
    ) -> KnownUploads:
        published = await self._read_locally(
            self._history.find_duplicate, upload.station_id, upload.sequence, upload.digest
        )
        unpublished = [
            msgspec.json.decode(snapshot.records[key].value, type=Contribution)
            for key in _list_tail_keys(upload)
            if key in snapshot.records
        ]
        entry = held_uploads.find_review_entry(snapshot.records, self._name, upload.contribution_id)
        reservation = snapshot.records.get(
            keys.format_reservation_key(self._name, upload.station_id, upload.sequence)
        )
        own_removals = (item for item in removals if item.target == upload.contribution_id)
        return KnownUploads(
            receipts=[item.receipt for item in published] + [item.receipt for item in unpublished],
            review=entry.review if entry else None,
            reserving_id=reservation.value.decode() if reservation else None,
            oldest_held_id=await self.held_writer.find_oldest_held_id(
                snapshot.result, upload.station_id
            ),
            rejection=next((item for item in own_removals if item.kind == "rejection"), None),
        )

    async def _replicate_blob(self, snapshot: TransactionResult, blob: str) -> list[str]:
        trigger_failpoint("ingest-after-local-write")
        head = decode_head(snapshot.records, self._name)
        reset_keys = await self._archive.replicate_blobs(
            [blob], head.version if head else 0, wait_for_all=False, is_upload=True
        )
        trigger_failpoint("ingest-after-replication")
        return reset_keys

    async def append_contribution(
        self, snapshot: LedgerSnapshot, upload: Upload, entry: Contribution
    ) -> bool:
        """Append `entry` and end its review. Return False if `snapshot` is outdated."""
        name, rows = self._name, upload.rows
        reset_keys = await self._replicate_blob(snapshot.result, entry.blob)
        removals = await self._read_locally(snapshot.find_removals, rows.list_targets())
        entries: list[Entry] = [entry]
        if uses_side_tables(snapshot.records):  # A merger of release 0.5.0 resolves nothing.
            if entry.original_ids:
                raise create_upgrade_error(
                    f"resend a part of contribution_id={entry.original_ids[0]}"
                )
            check_joinable(resolved := resolve_removals(removals, rows))
            entries[:0] = map(convert_to_stored, resolved)
        # The station may have used the sequence of an orphan for other vectors, which keep its key.
        puts = {
            k: v for k, v in encode_entries(name, *entries).items() if k not in snapshot.records
        }
        held = held_uploads.find_review_entry(snapshot.records, name, upload.contribution_id)
        if not await self.append_to_tail(
            snapshot,
            puts,
            [*reset_keys, keys.PART_TYPES + name, *_list_review_keys(upload)],
            held_uploads.list_held_keys(held.review) if held else (),
            encode_approval(upload) if upload.is_approved else None,
        ):
            return False
        trigger_failpoint("ingest-after-ledger-commit")
        # In this order, no node keeps a copy of the contribution without those of its removals.
        in_tail = unite_removals(snapshot.tail.list_removals())
        entries[:0] = (convert_to_stored(r) for r in in_tail if resolve_removals([r], rows))
        await self._archive.replicate_entries(entries)
        if held is not None:
            await self.held_writer.delete_held_blob(held)
        return True

    async def _find_original_time(self, snapshot: LedgerSnapshot, upload: Upload) -> float | None:
        """Return the time at which a lost acknowledgement has covered the upload's rows."""
        if (signed_time := parse_acknowledgement_time(upload.signature)) is not None:
            return signed_time
        find_copy = self._archive.copies.find_contribution
        if (copy := await asyncio.to_thread(find_copy, upload.contribution_id)) is not None:
            return copy.receipt.acknowledged_at
        # No node can compare a resend with its original, so only a disaster makes one credible.
        is_credible = upload.origins and keys.FIRST_VERSION in snapshot.records
        for item in upload.origins.originals if upload.origins and is_credible else ():
            if await self._verify_receipt(upload.station_id, item.digest, item.receipt_signature):
                claimed_time = item.acknowledged_at and min(item.acknowledged_at, time.time())
                return parse_acknowledgement_time(item.receipt_signature) or claimed_time
        return None

    async def _acknowledge_upload(
        self, snapshot: LedgerSnapshot, upload: Upload, blob: str
    ) -> Receipt | None:
        """Return None if `snapshot` is outdated."""
        now, original_time = time.time(), await self._find_original_time(snapshot, upload)
        acknowledged_at = now if original_time is None else original_time
        receipt = Receipt(
            contribution_id=upload.contribution_id,
            part_type=self._name,
            station_id=upload.station_id,
            sequence=upload.sequence,
            digest=upload.digest,
            row_count=upload.row_count,
            acknowledged_at=acknowledged_at,
            # A second restore of the same backup would not trust this cluster's key.
            signature=upload.signature
            or self._signer.sign_contribution(upload.contribution_id, acknowledged_at),
        )
        entry = Contribution(
            receipt=receipt,
            blob=blob,
            residual_radius=upload.residual_radius,
            was_orphan=False,
            resent_at=None if original_time is None else now,
            original_ids=tuple(upload.rows.index_originals()),
        )
        if not await self.append_contribution(snapshot, upload, entry):
            return None
        logger.info("acknowledged a contribution", extra={"fields": receipt})
        return receipt

    async def _reserve_sequence(self, snapshot: LedgerSnapshot, upload: Upload) -> bool:
        """Keep other vectors from a duplicate's sequence. False if `snapshot` is outdated."""
        key = keys.format_reservation_key(self._name, upload.station_id, upload.sequence)
        checked_keys = [key, self._head_key, *_list_tail_keys(upload)]
        result = await self._coordinator.transact(
            conditions=snapshot.get_revisions(checked_keys),
            puts={key: upload.contribution_id.encode()},
        )
        return result.succeeded

    async def _record_radius(self, snapshot: LedgerSnapshot, upload: Upload) -> bool:
        """Make the next version count a duplicate's radius. False if `snapshot` is outdated."""
        record = await self._read_locally(snapshot.find_record, upload.contribution_id)
        radius = upload.residual_radius
        if (
            not record
            or record.retraction
            or not record.residual_radius < radius < UNKNOWN_RESIDUAL_RADIUS
        ):
            return True
        key = keys.format_radius_key(self._name, upload.contribution_id)
        return await self.append_to_tail(
            snapshot, {}, [key], overwrites={key: msgspec.json.encode(radius)}
        )

    async def ingest_upload(self, upload: Upload, vectors: Vectors) -> Receipt:
        """Return the upload's receipt, or raise a ReviewError if it is not acknowledged."""
        archive, blob, screening = self._archive, None, None
        while True:
            snapshot = await self.read_ledger(list_upload_keys(upload))
            refuse_after_rollback(snapshot.records, self._name)
            check_not_retired(decode_part_type(snapshot.records, self._name) or archive.part_type)
            removals = await self._read_locally(snapshot.find_removals, upload.rows.list_targets())
            known = await self._find_known_uploads(snapshot, upload, removals)
            if any(item.kind != "withdrawal" for item in removals):  # Its rows enter no version.
                known, screening = dataclasses.replace(known, oldest_held_id=None), Screening(None)
            if (decision := decide_upload(upload, known, screening)) is Step.SCREEN:
                screen = self._screens.get_screen(archive)
                screening = Screening(await screen.find_hold_reason(upload, vectors))
                decision = decide_upload(upload, known, screening)
            if isinstance(decision, Receipt):
                is_new_sequence = decision.sequence != upload.sequence and not known.reserving_id
                if is_new_sequence and not await self._reserve_sequence(snapshot, upload):
                    continue
                if not await self._record_radius(snapshot, upload):
                    continue
                entry_key = keys.format_contribution_key(self._name, decision.contribution_id)
                retraction_key = keys.format_retraction_key(self._name, decision.contribution_id)
                await self.replicate_tail_entry(snapshot, retraction_key, entry_key)
                return decision
            if decision is Step.HOLD:
                assert screening is not None
                reason = get_hold_reason(known, screening)
                assert reason is not None
                checked_keys = [keys.PART_TYPES + self._name, *_list_tail_keys(upload)]
                checked_keys += _list_review_keys(upload)
                await self.held_writer.hold_upload(
                    snapshot.result, checked_keys, upload, vectors, reason
                )
                continue
            # The polled backlog lags, and one more upload would interrupt the removals again.
            if (
                head := decode_head(snapshot.records, self._name)
            ) and head.has_interrupted_removals:
                raise OverloadedError(
                    f"part_type={self._name!r} is merging a slow retraction or withdrawal; "
                    "retry later"
                )
            if blob is None:
                await asyncio.to_thread(check_upload_space, archive.store.directory, vectors.nbytes)
                await self._backlog.admit_upload(
                    archive,
                    upload.station_id,
                    upload.contribution_id,
                    vectors,
                    is_screened=not upload.is_exempt,
                )
            if blob is None or blob not in archive.store.blobs:
                blob = await asyncio.to_thread(
                    archive.store.write_contribution, vectors, upload.origins
                )
            if receipt := await self._acknowledge_upload(snapshot, upload, blob):
                return receipt

    async def _verify_receipt(self, station_id: str, digest: str, signature: str | None) -> bool:
        return signature is not None and verify_signature(
            await self._signer.list_trusted_keys(self._coordinator),
            compute_contribution_id(self._name, station_id, digest),
            signature,
        )

    async def submit_contribution(
        self,
        query: ContributionQuery,
        vectors: Vectors,
        batch_ids: tuple[int, ...] = (),
        origins: Origins | None = None,
        was_held: bool = False,
    ) -> Receipt:
        """The caller has checked that the credential may set `query.skip_review`."""
        digest = await asyncio.to_thread(compute_vectors_digest, vectors)
        is_signed = await self._verify_receipt(query.station_id, digest, query.receipt_signature)
        upload = Upload(
            part_type=self._name,
            station_id=query.station_id,
            sequence=query.sequence,
            digest=digest,
            row_count=len(vectors),
            residual_radius=query.residual_radius,
            batch_ids=batch_ids,
            origins=origins,
            is_approved=query.skip_review,
            signature=query.receipt_signature if is_signed else None,
            was_held=was_held,
        )
        return await self.ingest_upload(upload, vectors)
