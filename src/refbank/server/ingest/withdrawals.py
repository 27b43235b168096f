"""Records withdrawals of single rows, and finds all rows of an approval batch."""

from __future__ import annotations

import contextlib
import logging
import time
from collections.abc import Iterable

import msgspec

from refbank.banks.origins import read_origins
from refbank.errors import AuthenticationError, InvalidInputError, NotFoundError, OverloadedError
from refbank.protocol.ledger import Contribution, ContributionRecord, PendingRemovals, Withdrawal
from refbank.protocol.limits import validate_name
from refbank.protocol.messages import Credential
from refbank.protocol.origins import Approval, Origins
from refbank.protocol.withdrawals import (
    MAX_SMALL_WITHDRAWAL_ROW_COUNT,
    MAX_WITHDRAWN_CONTRIBUTION_COUNT,
    MAX_WITHDRAWN_ROW_COUNT,
    ApprovalSelection,
    RowSelection,
    WithdrawalRequest,
    WithdrawalResult,
)
from refbank.server.archive.archive import Archive
from refbank.server.cluster import keys
from refbank.server.ingest.ingest import Ingest
from refbank.server.ingest.orphans import select_withdrawals
from refbank.server.ingest.station_uploads import StationUploads
from refbank.server.ledger import held_uploads
from refbank.server.ledger.tail import Tail, format_entry_keys
from refbank.storage.blobs import MissingBlobError
from refbank.storage.metadata import TransactionResult

# Of a part type's unpublished withdrawals, and again of those that await reviews. Every read of the
# tail has them all. Small requests get twice the room, so that large ones cannot block them.
MAX_PENDING_BYTES = 8 * 2**20

logger = logging.getLogger(__name__)


def create_deferral_error(contribution_id: str) -> InvalidInputError:
    return InvalidInputError(
        f"the lost contribution_id={contribution_id!r} has more withdrawn rows than the cluster "
        "can record without it; retract it, and repeat the command"
    )


class _Plan:
    """The transaction of one request."""

    def __init__(self) -> None:
        self.withdrawn_at = time.time()  # by which a merger recognizes the entries of one request
        self.appended: list[Withdrawal] = []
        self.recorded: list[Withdrawal] = []  # by an earlier call, which may have crashed
        self.deferred: dict[str, bytes] = {}
        self.deferred_row_count = 0
        self.station_ids: set[str] = set()  # whose rows it withdraws
        self.result = WithdrawalResult(contribution_ids=[], held_ids=[])


class Withdrawals:
    def __init__(self, archive: Archive, ingest: Ingest) -> None:
        self._archive, self._coordinator, self._ingest = archive, archive.coordinator, ingest
        self._name, self._history = archive.name, archive.store.history

    async def _read_origins(self, blob: str) -> Origins | None:
        return await self._archive.fetcher.read_locally(
            read_origins, self._archive.store.blobs, blob
        )

    async def read_pending_removals(self) -> PendingRemovals:
        """Include the withdrawals that await the approval or the resend of their contribution."""
        name, prefix = self._name, keys.format_deferred_withdrawals_key(self._name, "")
        reads = [keys.format_entry_prefix(name), keys.format_staged_prefix(name), prefix]
        records = (await self._coordinator.transact(reads=reads)).records
        tail = Tail.decode(records, name)
        withdrawals = list(tail.withdrawals)
        for contribution_id in (k.removeprefix(prefix) for k in records if k.startswith(prefix)):
            withdrawals += held_uploads.decode_deferred_withdrawals(records, name, contribution_id)
        return PendingRemovals(retractions=tail.retractions, withdrawals=tuple(withdrawals))

    async def trace_row(self, record: ContributionRecord, vector_id: int) -> ContributionRecord:
        """Return the published `record` with the origin of its row `vector_id`."""
        assert record.first_vector_id is not None
        origins = await self._read_origins(self._history.get_blob(record.first_vector_id))
        origin = origins.find_row(vector_id - record.first_vector_id) if origins else None
        return msgspec.structs.replace(record, origin=origin)

    async def find_approval(self, record: ContributionRecord, vector_id: int) -> ApprovalSelection:
        """Return the rows that the station approved together with the row `vector_id`."""
        assert record.first_vector_id is not None
        receipt, row_index = record.receipt, vector_id - record.first_vector_id
        origins = await self._read_origins(self._history.get_blob(record.first_vector_id))
        if origins is None or (origin := origins.find_row(row_index)) is None:
            row = RowSelection(contribution_id=receipt.contribution_id, row_indices=(row_index,))
            return ApprovalSelection(
                station_id=receipt.station_id, approval=None, contributions=(row,)
            )
        approval = msgspec.convert(origin, Approval, from_attributes=True)
        if approval.identity is None:  # Only its station can find its other contributions.
            indices = tuple(origins.list_rows(approval))
            own = RowSelection(contribution_id=receipt.contribution_id, row_indices=indices)
            return ApprovalSelection(
                station_id=receipt.station_id, approval=approval, contributions=(own,)
            )
        snapshot = await self._ingest.read_ledger(self._list_prefixes())
        rows = await self._archive.fetcher.read_locally(
            self._find_published_rows, receipt.station_id, approval
        )
        for entry in Tail.decode(snapshot.records, self._name).contributions:
            if entry.receipt.station_id == receipt.station_id:
                pending = await self._read_origins(entry.blob)
                rows[entry.receipt.contribution_id] = (
                    pending.find_batch_rows(approval) if pending else []
                )
        for held in held_uploads.decode_held_entries(snapshot.records, self._name):
            if held.review.station_id == receipt.station_id:
                with contextlib.suppress(MissingBlobError):  # It must not block the other rows.
                    if pending := await self._read_origins(held.blob):
                        rows[held.review.contribution_id] = pending.find_batch_rows(approval)
        contributions = tuple(
            RowSelection(contribution_id=key, row_indices=tuple(indices))
            for key, indices in rows.items()
            if indices
        )
        return ApprovalSelection(
            station_id=receipt.station_id, approval=approval, contributions=contributions
        )

    def _find_published_rows(self, station_id: str, approval: Approval) -> dict[str, list[int]]:
        """Search all of the station's contributions: clocks can jump, so no time bounds a batch."""
        rows = {}
        table, indices = self._history.find_station_indices(station_id)
        for row in table[indices[table["retracted_version"][indices] == 0]]:
            origins = read_origins(self._archive.store.blobs, bytes(row["blob"]).hex())
            if origins is not None and (row_indices := origins.find_batch_rows(approval)):
                record = self._history.trace_vector(int(row["first_vector_id"]))
                if record is not None and record.retraction is None:
                    rows[record.receipt.contribution_id] = row_indices
        return rows

    async def _select_rows(
        self, selection: RowSelection, approval: Approval | None, blob: str, row_count: int
    ) -> Iterable[int]:
        if max(selection.row_indices, default=0) >= row_count:
            raise InvalidInputError(
                f"row_indices has {max(selection.row_indices)}, but contribution_id="
                f"{selection.contribution_id!r} has row_count={row_count}"
            )
        if approval is None or (origins := await self._read_origins(blob)) is None:
            return selection.row_indices
        return {*selection.row_indices, *origins.list_rows(approval)}

    async def _plan_withdrawal(
        self,
        plan: _Plan,
        snapshot: TransactionResult,
        selection: RowSelection,
        request: WithdrawalRequest,
        credential: Credential,
    ) -> None:
        name, contribution_id = self._name, selection.contribution_id
        record = await self._ingest.find_record(snapshot, contribution_id)
        held = held_uploads.find_review_entry(snapshot.records, name, contribution_id)
        if record is not None and record.first_vector_id is not None:
            blob = self._history.get_blob(record.first_vector_id)
            station_id, row_count = record.receipt.station_id, record.receipt.row_count
        elif record is not None:
            key = keys.format_contribution_key(name, contribution_id)
            blob = msgspec.json.decode(snapshot.records[key].value, type=Contribution).blob
            station_id, row_count = record.receipt.station_id, record.receipt.row_count
        elif held is not None:
            station_id, row_count, blob = held.review.station_id, held.review.row_count, held.blob
        else:
            raise NotFoundError(f"part_type={name!r} has no contribution_id={contribution_id!r}")
        if credential.role == "station" and credential.subject != station_id:
            raise AuthenticationError(
                f"station {credential.subject!r} may withdraw only its own rows, not those of "
                f"station_id={station_id!r}"
            )
        if record is not None and record.retracted_version is not None:
            plan.result.contribution_ids.append(contribution_id)
            return
        if record is None and held is not None and held.review.rejection is not None:
            return  # Its rows enter no version, and its blob is deleted.
        if not (indices := await self._select_rows(selection, request.approval, blob, row_count)):
            return
        withdrawal = Withdrawal(
            contribution_id=contribution_id,
            row_indices=tuple(sorted(set(indices))),
            approval=request.approval,
            withdrawn_by=credential.subject,
            reason=request.reason,
            withdrawn_at=plan.withdrawn_at,
        )
        plan.station_ids.add(station_id)
        if record is None:
            self._defer_withdrawal(plan, snapshot, withdrawal)
            return
        plan.result.contribution_ids.append(contribution_id)
        (key,) = format_entry_keys(name, withdrawal)
        if all(other.withdrawal_id != withdrawal.withdrawal_id for other in record.withdrawals):
            plan.appended.append(withdrawal)
        elif key in snapshot.records:
            plan.recorded.append(msgspec.json.decode(snapshot.records[key].value, type=Withdrawal))

    def _defer_withdrawal(self, plan: _Plan, snapshot: TransactionResult, item: Withdrawal) -> None:
        """The approval of the held upload appends the withdrawal in the same transaction."""
        name, contribution_id = self._name, item.contribution_id
        key = keys.format_deferred_withdrawals_key(name, contribution_id)
        earlier = held_uploads.decode_deferred_withdrawals(snapshot.records, name, contribution_id)
        if all(other.withdrawal_id != item.withdrawal_id for other in earlier):
            deferred = [*earlier, item]
            if len(deferred) > MAX_WITHDRAWN_CONTRIBUTION_COUNT or _is_too_large(deferred):
                raise InvalidInputError(
                    f"the held contribution_id={contribution_id!r} has too many withdrawals; "
                    "reject it instead"
                )
            plan.deferred[key] = msgspec.json.encode(deferred)
            plan.deferred_row_count += len(item.row_indices)
        plan.result.held_ids.append(contribution_id)

    async def withdraw_rows(
        self, request: WithdrawalRequest, credential: Credential
    ) -> WithdrawalResult:
        """Record all withdrawals in one transaction, so that one version applies them."""
        identifiers = [
            validate_name(item.contribution_id, "contribution_id") for item in request.contributions
        ]
        if len(set(identifiers)) < len(identifiers):
            raise InvalidInputError("contributions names a contribution_id twice")
        reads = [
            *self._list_prefixes(),
            *(keys.format_rejected_key(self._name, i) for i in identifiers),
        ]
        while True:
            snapshot, plan = await self._ingest.read_ledger(reads), _Plan()
            for selection in request.contributions:
                await self._plan_withdrawal(plan, snapshot, selection, request, credential)
            if _is_too_large(plan.appended):
                raise InvalidInputError(
                    f"the request withdraws over {MAX_WITHDRAWN_ROW_COUNT} rows, which is the "
                    "limit; retract the contributions instead"
                )
            self._check_pending_size(snapshot, plan)
            if await self._write_plan(snapshot, plan):
                if entries := [*plan.appended, *plan.recorded]:
                    await self._archive.replicate_entries(entries)
                break
        if request.approval is not None and request.approval.identity is not None:
            uploads = StationUploads(self._archive, self._ingest)
            for station_id in plan.station_ids:
                await uploads.record_withdrawn_approval(station_id, request.approval)
        return plan.result

    async def repeat_withdrawal(self, item: Withdrawal) -> bool:
        """Record a lost withdrawal. Return True if it awaits the resend of its contribution."""
        name, contribution_id = self._name, item.contribution_id
        key = keys.format_deferred_withdrawals_key(name, contribution_id)
        checked_keys = [key, keys.HEADS + name, keys.format_contribution_key(name, contribution_id)]
        unmatched_key = keys.format_unmatched_key(name, contribution_id)
        while True:
            snapshot = await self._ingest.read_ledger([*checked_keys, unmatched_key])
            if await self._ingest.find_record(snapshot, contribution_id) is not None:
                break
            earlier = held_uploads.decode_deferred_withdrawals(
                snapshot.records, name, contribution_id
            )
            is_recorded = any(other.withdrawal_id == item.withdrawal_id for other in earlier)
            if is_recorded or unmatched_key in snapshot.records:
                return unmatched_key not in snapshot.records
            repeated = msgspec.structs.replace(item, withdrawn_at=time.time())
            merged = select_withdrawals([*earlier, repeated], is_with_contribution=True)
            if _is_too_large(merged):
                raise create_deferral_error(contribution_id)
            conditions = {k: snapshot.get_revision(k) for k in checked_keys}
            puts = {key: msgspec.json.encode(merged)}
            result = await self._coordinator.transact(conditions=conditions, puts=puts)
            if result.succeeded:
                return True
        rows = RowSelection(contribution_id=contribution_id, row_indices=item.row_indices)
        await self.withdraw_rows(
            WithdrawalRequest(reason=item.reason, contributions=(rows,), approval=item.approval),
            Credential(credential_id="", role="node", subject=item.withdrawn_by),
        )
        return False

    def _check_pending_size(self, snapshot: TransactionResult, plan: _Plan) -> None:
        name, appended_count = self._name, sum(len(item.row_indices) for item in plan.appended)
        for row_count, prefix, event in (
            (appended_count, keys.format_withdrawal_prefix(name), "version"),
            (plan.deferred_row_count, keys.format_deferred_withdrawals_key(name, ""), "review"),
        ):
            size = sum(len(r.value) for k, r in snapshot.records.items() if k.startswith(prefix))
            limit = MAX_PENDING_BYTES * (1 if row_count > MAX_SMALL_WITHDRAWAL_ROW_COUNT else 2)
            if row_count and size > limit:
                raise OverloadedError(
                    f"part_type={name!r} has {size} bytes of withdrawals that await a {event} "
                    f"(limit {limit}); retry after it, or retract or reject whole contributions"
                )

    def _list_prefixes(self) -> list[str]:
        return [
            keys.format_entry_prefix(self._name),
            keys.format_held_prefix(self._name),
            keys.format_deferred_withdrawals_key(self._name, ""),
        ]

    async def _write_plan(self, snapshot: TransactionResult, plan: _Plan) -> bool:
        """Return False if the ledger has changed since `snapshot`."""
        for key, value in plan.deferred.items():
            held_key = keys.format_held_prefix(self._name) + key.rpartition("/")[2]
            conditions = {k: snapshot.get_revision(k) for k in (key, held_key)}
            result = await self._coordinator.transact(conditions=conditions, puts={key: value})
            if not result.succeeded:
                return False
        puts = {format_entry_keys(self._name, w)[0]: msgspec.json.encode(w) for w in plan.appended}
        if puts and not await self._ingest.append_to_tail(snapshot, puts):
            return False
        for item in plan.appended:
            fields = msgspec.structs.replace(item, row_indices=item.row_indices[:100])
            logger.info("recorded a withdrawal", extra={"fields": fields})
        return True


def _is_too_large(withdrawals: Iterable[Withdrawal]) -> bool:
    return sum(len(item.row_indices) for item in withdrawals) > MAX_WITHDRAWN_ROW_COUNT
