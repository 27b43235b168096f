"""Acknowledges contributions and retractions exactly once, and holds suspicious uploads.

Each write is conditional on the head and on the keys that its decision saw. A resend that races a
commit, an approval or a rejection therefore repeats the decision, instead of being counted twice.
"""

from __future__ import annotations

import asyncio
import dataclasses
import logging
import time
from collections.abc import Mapping, Sequence

import msgspec

from refbank.errors import NotFoundError, OverloadedError, UnavailableError
from refbank.failpoints import trigger_failpoint
from refbank.protocol.ledger import (
    Contribution,
    ContributionQuery,
    ContributionRecord,
    Receipt,
    Retraction,
    UnmatchedRetraction,
    compute_contribution_id,
)
from refbank.protocol.origins import Origins
from refbank.protocol.part_type_ids import check_not_retired
from refbank.protocol.stations import UNKNOWN_RESIDUAL_RADIUS
from refbank.server.admission.backlog import Backlog
from refbank.server.archive.archive import Archive
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import decode_head, decode_part_type
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.ingest.rollbacks import refuse_after_rollback
from refbank.server.ledger import held_uploads
from refbank.server.ledger.held_uploads import HeldEntry
from refbank.server.ledger.ingest_decision import (
    KnownUploads,
    Screening,
    Step,
    Upload,
    create_review_error,
    decide_upload,
    get_hold_reason,
)
from refbank.server.ledger.receipt_signatures import (
    ReceiptSigner,
    parse_acknowledgement_time,
    verify_signature,
)
from refbank.server.ledger.tail import ENTRY_DECODER, Entry, Tail, format_entry_keys
from refbank.server.ledger.unmatched_retractions import (
    decode_unmatched_retractions,
    find_unmatched_retraction,
    may_be_resent,
)
from refbank.server.ledger.withdrawn_approvals import create_late_withdrawals
from refbank.server.review.held_upload_writer import HeldUploadWriter
from refbank.server.review.screening import Screens, encode_approval
from refbank.storage.disk_reserve import check_upload_space
from refbank.storage.metadata import TransactionResult
from refbank.vectors import Vectors, compute_vectors_digest

_HOLD_WAIT_SECONDS = 15.0

logger = logging.getLogger(__name__)


class _UnknownContributionError(NotFoundError):
    def __init__(self, message: str, snapshot: TransactionResult) -> None:
        super().__init__(message)
        self.snapshot = snapshot


def _list_tail_keys(upload: Upload) -> list[str]:
    return [
        keys.format_contribution_key(upload.part_type, upload.contribution_id),
        keys.format_sequence_key(upload.part_type, upload.station_id, upload.sequence),
    ]


def _list_review_keys(upload: Upload) -> list[str]:
    return [
        *held_uploads.list_review_keys(upload.part_type, upload.contribution_id),
        keys.format_reservation_key(upload.part_type, upload.station_id, upload.sequence),
        keys.format_deferred_withdrawals_key(upload.part_type, upload.contribution_id),
        keys.format_quota_key(upload.part_type, upload.station_id),  # written by each hold
    ]


async def record_unmatched(
    coordinator: Coordinator, name: str, snapshot: TransactionResult, retraction: Retraction
) -> UnmatchedRetraction | None:
    """Return None if `snapshot` is outdated, since the contribution may have arrived."""
    contribution_id = retraction.contribution_id
    refuse_after_rollback(snapshot.records, name)
    if (recorded := find_unmatched_retraction(snapshot.records, name, contribution_id)) is None:
        key = keys.format_unmatched_key(name, contribution_id)
        checked_keys = [
            key,
            keys.HEADS + name,
            keys.format_contribution_key(name, contribution_id),
            *held_uploads.list_review_keys(name, contribution_id),
        ]
        result = await coordinator.write_catalog(
            {k: snapshot.get_revision(k) for k in checked_keys},
            {key: msgspec.json.encode(retraction)},
        )
        if not result.succeeded:
            return None
        logger.warning("recorded an unmatched retraction", extra={"fields": retraction})
    return UnmatchedRetraction(part_type=name, retraction=recorded or retraction, state="unmatched")


class Ingest:
    def __init__(
        self, archive: Archive, backlog: Backlog, screens: Screens, signer: ReceiptSigner
    ) -> None:
        self._archive, self._coordinator, self._backlog = archive, archive.coordinator, backlog
        self._screens, self._signer = screens, signer
        self.held_writer = HeldUploadWriter(archive, archive.coordinator, self._replicate_blob)
        self._name, self._history = archive.name, archive.store.history
        self._head_key, self._hold_key = keys.HEADS + archive.name, keys.HOLDS + archive.name
        self._rollback_key = keys.ROLLBACKS + archive.name

    async def read_ledger(self, tail_keys: Sequence[str]) -> TransactionResult:
        """Read tail keys from a quorum, and bring the history up to the head of that instant."""
        reads = [self._head_key, self._rollback_key, keys.DISK_RESETS, *tail_keys]
        result = await self._coordinator.transact(reads=reads)
        await self._archive.catch_up(decode_head(result.records, self._name))
        return result

    async def append_to_tail(
        self,
        snapshot: TransactionResult,
        puts: Mapping[str, bytes],
        checked_keys: Sequence[str] = (),
        deletes: Sequence[str] = (),
        overwrites: Mapping[str, bytes] | None = None,
    ) -> bool:
        """Write the absent keys `puts` if the head and `checked_keys` are as in `snapshot`."""
        conditions = dict.fromkeys([*puts, self._hold_key, self._rollback_key], 0)
        conditions |= {key: snapshot.get_revision(key) for key in (self._head_key, *checked_keys)}
        removal_prefixes = (
            keys.format_retraction_key(self._name, ""),
            keys.format_withdrawal_prefix(self._name),
        )
        has_removal = any(key.startswith(removal_prefixes) for key in puts)
        puts = {**puts, **(overwrites or {}), keys.PENDING + self._name: b"1"}
        if has_removal:
            puts[keys.REMOVAL_MARKERS + self._name] = b"1"
            result = await self._coordinator.write_catalog(
                conditions, puts, deletes, reads=[self._hold_key]
            )
        else:
            result = await self._coordinator.transact(
                conditions=conditions,
                puts=puts,
                deletes=deletes,
                reads=[self._hold_key, self._rollback_key],
            )
        refuse_after_rollback(result.records, self._name)
        if hold := result.records.get(self._hold_key):
            if hold.value == keys.RESTORE_HOLD:
                raise UnavailableError(
                    f"part_type={self._name!r} accepts no change until `refbank restore` has "
                    "loaded it"
                )
            await self._wait_until_released(snapshot)
        return result.succeeded

    async def _wait_until_released(self, snapshot: TransactionResult) -> None:
        head = decode_head(snapshot.records, self._name)
        deadline = time.monotonic() + _HOLD_WAIT_SECONDS
        while time.monotonic() < deadline:
            await self._archive.version_changed.wait_until(
                lambda: self._archive.version > (head.version if head else 0), 1.0
            )
            result = await self._coordinator.store.read_cached([self._hold_key, self._head_key])
            if (
                self._hold_key not in result.records
                or decode_head(result.records, self._name) != head
            ):
                return
        raise OverloadedError(f"part_type={self._name!r} is committing a version; retry shortly")

    async def replicate_tail_entry(self, snapshot: TransactionResult, *tail_keys: str) -> None:
        """Finish the write of unpublished entries, whose first writer may have crashed."""
        if records := [snapshot.records[key] for key in tail_keys if key in snapshot.records]:
            await self._archive.replicate_entries([ENTRY_DECODER.decode(r.value) for r in records])

    # Uploads

    async def _find_known_uploads(
        self, snapshot: TransactionResult, upload: Upload
    ) -> KnownUploads:
        published = await self._archive.fetcher.read_locally(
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
        return KnownUploads(
            receipts=[item.receipt for item in published] + [item.receipt for item in unpublished],
            review=entry.review if entry else None,
            reserving_id=reservation.value.decode() if reservation else None,
            oldest_held_id=await self.held_writer.find_oldest_held_id(snapshot, upload.station_id),
        )

    async def _replicate_blob(self, snapshot: TransactionResult, blob: str) -> list[str]:
        trigger_failpoint("ingest-after-local-write")
        head = decode_head(snapshot.records, self._name)
        reset_keys = await self._archive.replicate_blobs(
            [blob], head.version if head else 0, wait_for_all=False, is_upload=True
        )
        trigger_failpoint("ingest-after-replication")
        return reset_keys

    async def _acknowledge_upload(
        self, snapshot: TransactionResult, upload: Upload, blob: str
    ) -> Receipt | None:
        """Append the upload to the tail, and end its review. None if `snapshot` is outdated."""
        reset_keys = await self._replicate_blob(snapshot, blob)
        held = held_uploads.find_review_entry(snapshot.records, self._name, upload.contribution_id)
        now, original_time = time.time(), parse_acknowledgement_time(upload.signature)
        receipt = Receipt(
            contribution_id=upload.contribution_id,
            part_type=self._name,
            station_id=upload.station_id,
            sequence=upload.sequence,
            digest=upload.digest,
            row_count=upload.row_count,
            acknowledged_at=now if original_time is None else original_time,
            # A second restore of the same backup would not trust this cluster's key.
            signature=upload.signature
            or self._signer.sign_contribution(upload.contribution_id, now),
        )
        entry = Contribution(
            receipt=receipt,
            blob=blob,
            residual_radius=upload.residual_radius,
            was_orphan=False,
            resent_at=None if original_time is None else now,
        )
        retraction = find_unmatched_retraction(snapshot.records, self._name, upload.contribution_id)
        withdrawals = held_uploads.decode_deferred_withdrawals(
            snapshot.records, self._name, upload.contribution_id
        )
        withdrawals += await create_late_withdrawals(
            self._coordinator, snapshot, upload, withdrawals
        )
        # In this order, no node keeps a copy of the contribution alone.
        entries: list[Entry] = [*filter(None, [retraction]), *withdrawals, entry]
        unmatched_key = keys.format_unmatched_key(self._name, upload.contribution_id)
        deletes = held_uploads.list_held_keys(held.review) if held else []
        if withdrawals:
            deletes.append(keys.format_deferred_withdrawals_key(self._name, upload.contribution_id))
        if not await self.append_to_tail(
            snapshot,
            {k: msgspec.json.encode(e) for e in entries for k in format_entry_keys(self._name, e)},
            [*reset_keys, keys.PART_TYPES + self._name, unmatched_key, *_list_review_keys(upload)],
            deletes,
            encode_approval(upload) if upload.is_approved else None,
        ):
            return None
        trigger_failpoint("ingest-after-ledger-commit")
        await self._archive.replicate_entries(entries)
        logger.info("acknowledged a contribution", extra={"fields": receipt})
        if held is not None:
            await self.held_writer.delete_held_blob(held)
        return receipt

    async def _reserve_sequence(self, snapshot: TransactionResult, upload: Upload) -> bool:
        """Keep other vectors from a duplicate's sequence. False if `snapshot` is outdated."""
        key = keys.format_reservation_key(self._name, upload.station_id, upload.sequence)
        checked_keys = [key, self._head_key, *_list_tail_keys(upload)]
        result = await self._coordinator.transact(
            conditions={k: snapshot.get_revision(k) for k in checked_keys},
            puts={key: upload.contribution_id.encode()},
        )
        return result.succeeded

    async def _record_radius(self, snapshot: TransactionResult, upload: Upload) -> bool:
        """Make the next version count a duplicate's radius. False if `snapshot` is outdated."""
        record, radius = (
            await self.find_record(snapshot, upload.contribution_id),
            upload.residual_radius,
        )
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
        upload_keys = [
            keys.PART_TYPES + self._name,
            *_list_tail_keys(upload),
            *_list_review_keys(upload),
            keys.format_radius_key(self._name, upload.contribution_id),
        ]
        unmatched_key = keys.format_unmatched_key(self._name, upload.contribution_id)
        retraction_key = keys.format_retraction_key(self._name, upload.contribution_id)
        while True:
            snapshot = await self.read_ledger([*upload_keys, unmatched_key, retraction_key])
            refuse_after_rollback(snapshot.records, self._name)
            check_not_retired(decode_part_type(snapshot.records, self._name) or archive.part_type)
            known = await self._find_known_uploads(snapshot, upload)
            if unmatched_key in snapshot.records:  # Its vectors enter no version.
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
                await self.replicate_tail_entry(snapshot, retraction_key, entry_key)
                return decision
            if decision is Step.HOLD:
                assert screening is not None
                reason = get_hold_reason(known, screening)
                assert reason is not None
                await self.held_writer.hold_upload(snapshot, upload_keys, upload, vectors, reason)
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
        signature = query.receipt_signature
        if signature is not None and not verify_signature(
            await self._signer.list_trusted_keys(self._coordinator),
            compute_contribution_id(self._name, query.station_id, digest),
            signature,
        ):
            signature = None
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
            signature=signature,
            was_held=was_held,
        )
        return await self.ingest_upload(upload, vectors)

    # Lookups and retractions

    async def find_record(
        self, snapshot: TransactionResult, contribution_id: str
    ) -> ContributionRecord | None:
        """`snapshot` must cover the contribution's tail keys."""
        entry_key = keys.format_contribution_key(self._name, contribution_id)
        record = await self._archive.fetcher.read_locally(
            self._history.get_contribution, contribution_id
        )
        if record is None and entry_key in snapshot.records:
            entry = msgspec.json.decode(snapshot.records[entry_key].value, type=Contribution)
            record = ContributionRecord(
                receipt=entry.receipt, residual_radius=entry.residual_radius
            )
        radius = snapshot.records.get(keys.format_radius_key(self._name, contribution_id))
        if record is not None and radius is not None:
            record = msgspec.structs.replace(record, residual_radius=float(radius.value))
        own_records = {k: r for k, r in snapshot.records.items() if f"/{contribution_id}" in k}
        tail = Tail.decode(own_records, self._name)
        retraction = next(
            (r for r in tail.retractions if r.contribution_id == contribution_id), None
        )
        return record and record.add_pending(retraction, tail.list_withdrawals(contribution_id))

    async def read_state(
        self, contribution_id: str
    ) -> tuple[ContributionRecord | None, HeldEntry | None, TransactionResult]:
        """Return the ledger's record and the review entry, from a quorum. At least one exists.

        Both can after a recovery from an old store. The ledger then prevails.
        """
        entry_key = keys.format_contribution_key(self._name, contribution_id)
        retraction_key = keys.format_retraction_key(self._name, contribution_id)
        review_keys = held_uploads.list_review_keys(self._name, contribution_id)
        unmatched_key = keys.format_unmatched_key(self._name, contribution_id)
        tail_keys = [
            entry_key,
            retraction_key,
            keys.format_withdrawal_prefix(self._name, contribution_id),
            keys.format_radius_key(self._name, contribution_id),
        ]
        snapshot = await self.read_ledger(
            [*tail_keys, unmatched_key, keys.FIRST_VERSION, *review_keys]
        )
        record = await self.find_record(snapshot, contribution_id)
        held = held_uploads.find_review_entry(snapshot.records, self._name, contribution_id)
        if record is None and held is None:
            message = f"part_type={self._name!r} has no contribution_id={contribution_id!r}"
            if unmatched_key in snapshot.records:
                message += "; its retraction is unmatched, and applies if it is resent"
            raise _UnknownContributionError(message, snapshot)
        return record, held, snapshot

    async def _read_record(
        self, contribution_id: str, ignores_review: bool = False
    ) -> tuple[ContributionRecord, TransactionResult]:
        record, held, snapshot = await self.read_state(contribution_id)
        if record is None:
            assert held is not None
            error = create_review_error(held.review)
            raise _UnknownContributionError(str(error), snapshot) if ignores_review else error
        return record, snapshot

    async def read_contribution(self, contribution_id: str) -> ContributionRecord:
        return (await self._read_record(contribution_id))[0]

    async def list_unmatched_retractions(self) -> list[UnmatchedRetraction]:
        prefixes = [keys.format_unmatched_key(self._name, ""), keys.format_entry_prefix(self._name)]
        snapshot = await self.read_ledger(prefixes)
        return await self._archive.fetcher.read_locally(
            lambda: [
                UnmatchedRetraction(part_type=self._name, retraction=item, state="unmatched")
                for item in decode_unmatched_retractions(snapshot.records, self._name)
                if keys.format_contribution_key(self._name, item.contribution_id)
                not in snapshot.records
                and self._history.get_contribution(item.contribution_id) is None
            ]
        )

    async def retract_contribution(
        self, retraction: Retraction, *, includes_held: bool = False
    ) -> ContributionRecord | UnmatchedRetraction:
        """Record `retraction`. An earlier one stands, and gets priority if it is pending.

        With `includes_held`, that of a held or rejected upload is recorded as unmatched.
        """
        key = keys.format_retraction_key(self._name, retraction.contribution_id)
        priority_key = keys.format_priority_key(self._name, retraction.contribution_id)
        while True:
            try:
                record, snapshot = await self._read_record(
                    retraction.contribution_id, includes_held
                )
            except _UnknownContributionError as error:
                if not may_be_resent(error.snapshot.records, retraction.contribution_id):
                    raise
                if unmatched := await record_unmatched(
                    self._coordinator, self._name, error.snapshot, retraction
                ):
                    return unmatched
                continue
            if record.retraction is not None:
                await self.replicate_tail_entry(snapshot, key)
                # The entry is not rewritten: a running merge relies on the order of the tail.
                if record.retracted_version or await self.append_to_tail(
                    snapshot, {}, overwrites={priority_key: b"1"}
                ):
                    return record
            elif await self.append_to_tail(snapshot, {key: msgspec.json.encode(retraction)}):
                await self._archive.replicate_entries([retraction])
                logger.info("recorded a retraction", extra={"fields": retraction})
                return msgspec.structs.replace(record, retraction=retraction)
