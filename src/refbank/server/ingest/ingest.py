"""Acknowledges contributions exactly once, and holds suspicious uploads."""

from __future__ import annotations

import asyncio
import dataclasses
import functools
import logging

import msgspec

from refbank.banks.contributions import encode_contribution
from refbank.cluster_clock import get_cluster_time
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
from refbank.protocol.records import LedgerRecord
from refbank.protocol.removals import convert_to_stored, resolve_removals, unite_removals
from refbank.protocol.stations import UNKNOWN_RESIDUAL_RADIUS
from refbank.server.admission.backlog import Backlog
from refbank.server.archive.archive import Archive
from refbank.server.archive.store_requests import MAX_SMALL_UPLOAD_BYTES
from refbank.server.cluster import keys
from refbank.server.cluster.backups import encode_pending_upload
from refbank.server.cluster.catalog import FEATURE_LEVEL_0_7, decode_head, decode_part_type
from refbank.server.ingest.ledger import Ledger
from refbank.server.ingest.retracted_selections import retract_if_selected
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
from refbank.server.ledger.records import encode_record_puts
from refbank.server.ledger.side_tables import check_joinable, create_upgrade_error, uses_side_tables
from refbank.server.ledger.snapshot import LedgerSnapshot, list_removal_keys
from refbank.server.ledger.tail import Entry, encode_entries
from refbank.server.review.held_upload_writer import HeldUploadWriter
from refbank.server.review.screening import Screens, encode_approval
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
        keys.format_quota_key(upload.part_type, upload.station_id),  # written by each hold
    ]


def _list_checked_keys(snapshot: LedgerSnapshot, upload: Upload) -> list[str]:
    """Return the keys on which the decision to acknowledge or hold `upload` depends."""
    name, contribution_id = upload.part_type, upload.contribution_id
    checked_keys = [keys.PART_TYPES + name, *_list_review_keys(upload)]
    if uses_side_tables(snapshot.records):  # The acknowledgement must include what these hold.
        checked_keys.append(keys.format_deferred_withdrawals_key(name, contribution_id))
        checked_keys.append(keys.format_unmatched_key(name, contribution_id))
    return checked_keys


def list_upload_keys(upload: Upload) -> list[str]:
    """Return the keys of a snapshot from which `upload` can be screened and appended."""
    name = upload.part_type
    return [
        keys.PART_TYPES + name,
        keys.FIRST_VERSION,
        keys.BACKUP_STATE,
        keys.format_radius_key(name, upload.contribution_id),
        keys.format_screening_key(name, upload.station_id),
        *_list_tail_keys(upload),
        *_list_review_keys(upload),
        *list_removal_keys(name),
    ]


@dataclasses.dataclass(frozen=True)
class _UploadState:
    """What the ledger of one instant, and this node's disk, have of an upload."""

    snapshot: LedgerSnapshot
    known: KnownUploads  # without `oldest_held_id`
    removals: list[Removal]  # that may select its rows
    entry_copy: Contribution | None  # of an acknowledgement that the ledger may have lost


class UnreviewedCopiesError(Exception):
    """An approved upload resembles removed rows that its reviewer was not told of."""


class Ingest(Ledger):
    def __init__(
        self, archive: Archive, backlog: Backlog, screens: Screens, signer: ReceiptSigner
    ) -> None:
        super().__init__(archive)
        self._backlog, self._screens, self._signer = backlog, screens, signer
        self.held_writer = HeldUploadWriter(archive, archive.coordinator, self._replicate_blob)

    def _find_upload(self, result: TransactionResult, upload: Upload) -> _UploadState:
        """It blocks, and can raise MissingBlobError."""
        snapshot = LedgerSnapshot(self._archive.store, self._name, result)
        removals = snapshot.find_removals(upload.rows.list_targets())
        published = self._history.find_duplicate(upload.station_id, upload.sequence, upload.digest)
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
        known = KnownUploads(
            receipts=[item.receipt for item in published] + [item.receipt for item in unpublished],
            review=entry.review if entry else None,
            reserving_id=reservation.value.decode() if reservation else None,
            rejection=next((item for item in own_removals if item.kind == "rejection"), None),
        )
        entry_copy = self._archive.copies.find_contribution(upload.contribution_id)
        return _UploadState(snapshot, known, removals, entry_copy)

    async def _find_upload_in_batch(
        self, result: TransactionResult, upload: Upload
    ) -> _UploadState:
        lookups = self._archive.batches.lookups
        return await self._archive.fetcher.run_with_blobs(
            lambda: lookups.run_function(lambda: self._find_upload(result, upload))
        )

    async def _write_blob(self, upload: Upload, vectors: Vectors) -> tuple[str, bytes | None]:
        """Return the blob's digest, and its content if it is small."""
        encode = functools.partial(encode_contribution, vectors, upload.digest, upload.origins)
        is_small = vectors.nbytes <= MAX_SMALL_UPLOAD_BYTES
        chunks = encode() if is_small else await asyncio.to_thread(encode)
        return await self._archive.write_new_blob(chunks, len(vectors))

    async def _replicate_blob(
        self,
        snapshot: TransactionResult,
        blob: str,
        content: bytes | None = None,
        row_count: int = 0,
    ) -> list[str]:
        trigger_failpoint("ingest-after-local-write")
        head = decode_head(snapshot.records, self._name)
        reset_keys = await self._archive.replicate_new_blob(
            blob, head.version if head else 0, content, row_count
        )
        trigger_failpoint("ingest-after-replication")
        return reset_keys

    async def append_contribution(
        self,
        snapshot: LedgerSnapshot,
        upload: Upload,
        entry: Contribution,
        content: bytes | None = None,
    ) -> bool:
        """Append `entry` and end its review. Return False if `snapshot` is outdated."""
        name, rows = self._name, upload.rows
        if was_lost := entry.was_orphan or entry.resent_at is not None:
            await retract_if_selected(self._archive, entry.receipt)
        reset_keys = await self._replicate_blob(
            snapshot.result, entry.blob, content, entry.receipt.row_count
        )
        targets = rows.list_targets()
        entries: list[Entry] = [*filter(None, [upload.audit_record]), entry]
        if uses_side_tables(snapshot.records):  # A merger of release 0.5.0 resolves nothing.
            if entry.original_ids:
                raise create_upgrade_error(
                    f"resend a part of contribution_id={entry.original_ids[0]}"
                )
            removals = await self._read_locally(snapshot.find_removals, targets)
            check_joinable(resolved := resolve_removals(removals, rows))
            entries[:0] = map(convert_to_stored, resolved)
        # The station may have used the sequence of an orphan for other vectors, which keep its key.
        puts = {
            k: v for k, v in encode_entries(name, *entries).items() if k not in snapshot.records
        }
        held = held_uploads.find_review_entry(snapshot.records, name, upload.contribution_id)
        overwrites = encode_approval(upload) if upload.is_approved else {}
        if self._coordinator.catalog.feature_level >= FEATURE_LEVEL_0_7:
            overwrites |= encode_pending_upload(snapshot.records, name)
        if upload.audit_record and held:  # A backup must have the reviewer's decision.
            overwrites |= encode_record_puts(name, upload.audit_record)
        if not await self.append_to_tail(
            snapshot,
            puts,
            [*reset_keys, *_list_checked_keys(snapshot, upload)],
            held_uploads.list_held_keys(held.review) if held else (),
            overwrites,
        ):
            return False
        trigger_failpoint("ingest-after-ledger-commit")
        # In this order, no node keeps a copy of the contribution without those of its removals.
        in_tail = unite_removals(
            item
            for item in snapshot.tail.list_removals()
            if item.contribution_id is None or item.contribution_id in targets
        )
        entries[:0] = (convert_to_stored(r) for r in in_tail if resolve_removals([r], rows))
        await self._archive.replicate_entries(entries)
        if was_lost:
            await retract_if_selected(self._archive, entry.receipt)
        if held is not None:
            await self.held_writer.delete_held_blob(held)
        return True

    async def _find_original_time(self, state: _UploadState, upload: Upload) -> float | None:
        """Return the time at which a lost acknowledgement has covered the upload's rows."""
        if (signed_time := parse_acknowledgement_time(upload.signature)) is not None:
            return signed_time
        if state.entry_copy is not None:
            return state.entry_copy.receipt.acknowledged_at
        # No node can compare a resend with its original, so only a disaster makes one credible.
        is_credible = upload.origins and keys.FIRST_VERSION in state.snapshot.records
        for item in upload.origins.originals if upload.origins and is_credible else ():
            if await self._verify_receipt(upload.station_id, item.digest, item.receipt_signature):
                claimed_time = item.acknowledged_at and min(
                    item.acknowledged_at, get_cluster_time()
                )
                return parse_acknowledgement_time(item.receipt_signature) or claimed_time
        return None

    async def _acknowledge_upload(
        self, state: _UploadState, upload: Upload, blob: str, content: bytes | None
    ) -> Receipt | None:
        """Return None if `state` is outdated."""
        now, original_time = get_cluster_time(), await self._find_original_time(state, upload)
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
        if not await self.append_contribution(state.snapshot, upload, entry, content):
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

    async def _screen_approved_upload(
        self, snapshot: LedgerSnapshot, upload: Upload, vectors: Vectors
    ) -> Screening | None:
        """Raise UnreviewedCopiesError once for copies that the hold's reason has not covered.

        Return None if `snapshot` is outdated.
        """
        held = held_uploads.find_review_entry(snapshot.records, self._name, upload.contribution_id)
        screen = self._screens.get_screen(self._archive)
        screening = await screen.screen_upload(upload, vectors, snapshot)
        request_id = upload.approval_request_id
        if held is None or screening.hold_reason is None:
            return screening
        if screening.removed_ids <= held.removed_ids:
            if request_id is None or request_id != held.refused_request_id:
                return screening  # Otherwise the client repeats a request whose refusal was lost.
        elif not await self.held_writer.extend_reason(snapshot.result, held, screening, request_id):
            return None
        raise UnreviewedCopiesError(
            f"contribution_id={upload.contribution_id} stays held for a new reason: "
            f"{screening.hold_reason}. Approve it again if those rows are normal"
        )

    async def ingest_upload(self, upload: Upload, vectors: Vectors) -> Receipt:
        """Return the upload's receipt, or raise a ReviewError if it is not acknowledged."""
        archive, blob, content, screening = self._archive, None, None, None
        screened_version = None  # the `retracted_version` at which `screening` holds
        while True:
            result = await self._read_records(list_upload_keys(upload))
            refuse_after_rollback(result.records, self._name)
            check_not_retired(decode_part_type(result.records, self._name) or archive.part_type)
            state = await self._find_upload_in_batch(result, upload)
            snapshot, known = state.snapshot, state.known
            head = decode_head(snapshot.records, self._name)
            # Only a copy in a removal's own version, or in an earlier one, is listed afterwards.
            if screened_version != (screened_version := head and head.retracted_version):
                screening = None
            if any(item.kind != "withdrawal" for item in state.removals):
                screening = Screening(None)  # Its rows enter no version.
            elif held_id := await self.held_writer.find_oldest_held_id(result, upload.station_id):
                known = dataclasses.replace(known, oldest_held_id=held_id)
            if (decision := decide_upload(upload, known, screening)) is Step.SCREEN:
                screen = self._screens.get_screen(archive)
                screening = await screen.screen_upload(upload, vectors, snapshot)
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
                checked_keys = [*_list_tail_keys(upload), *_list_checked_keys(snapshot, upload)]
                await self.held_writer.hold_upload(
                    snapshot.result, checked_keys, upload, vectors, reason, screening.removed_ids
                )
                continue
            # The polled backlog lags, and one more upload would interrupt the removals again.
            if head and head.has_interrupted_removals:
                raise OverloadedError(
                    f"part_type={self._name!r} is merging a slow retraction or withdrawal; "
                    "retry later"
                )
            if head is None and self._coordinator.catalog.awaits_protections(self._name):
                raise OverloadedError(  # A first version becomes `stable` unchecked.
                    f"part_type={self._name!r} has lost all versions, and takes uploads once all "
                    "holders have presented their copies; see `refbank status`"
                )
            if self._coordinator.catalog.awaits_first_version(self._name):
                raise OverloadedError(
                    f"part_type={self._name!r} first publishes the bank that a restore or a "
                    "recovery has kept; retry shortly"
                )
            if upload.is_approved and known.review and screening is None:
                screening = await self._screen_approved_upload(snapshot, upload, vectors)
                if screening is None:
                    continue
            if blob is None:
                await self._backlog.admit_upload(
                    archive,
                    upload.station_id,
                    upload.contribution_id,
                    vectors,
                    is_screened=not upload.is_exempt,
                )
            if blob is None or blob not in archive.store.blobs:
                blob, content = await self._write_blob(upload, vectors)
            if receipt := await self._acknowledge_upload(state, upload, blob, content):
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
        audit_record: LedgerRecord | None = None,
    ) -> Receipt:
        """The caller has checked that the credential may set `query.skip_review`."""
        if vectors.nbytes <= MAX_SMALL_UPLOAD_BYTES:
            digest = compute_vectors_digest(vectors)
        else:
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
            audit_record=audit_record,
        )
        return await self.ingest_upload(upload, vectors)
