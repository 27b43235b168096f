"""Records withdrawals of single rows, and finds all rows of an approval batch."""

from __future__ import annotations

import contextlib
from collections.abc import Iterable

import msgspec
from msgspec.structs import replace

from refbank.banks.origins import read_origins
from refbank.cluster_clock import get_cluster_time
from refbank.errors import AuthenticationError, InvalidInputError, NotFoundError, OverloadedError
from refbank.protocol.ledger import ContributionRecord, Removal
from refbank.protocol.limits import validate_name
from refbank.protocol.messages import Credential
from refbank.protocol.origins import Approval, Origins
from refbank.protocol.withdrawals import (
    MAX_SMALL_WITHDRAWAL_ROW_COUNT,
    MAX_WITHDRAWN_ROW_COUNT,
    ApprovalSelection,
    RowSelection,
    WithdrawalRequest,
    WithdrawalResult,
)
from refbank.server.cluster import keys
from refbank.server.ingest.removal_set import RemovalSet
from refbank.server.ledger import held_uploads
from refbank.server.ledger.snapshot import LedgerSnapshot, list_ledger_keys, list_removal_keys
from refbank.storage.blobs import MissingBlobError

# Of a part type's unpublished withdrawals. Every read of the tail has them all. Small requests get
# twice the room, so that large ones cannot block them.
MAX_PENDING_BYTES = 8 * 2**20
# Of one station. The ledger keeps each for good, also if the batch was never uploaded.
MAX_HOURLY_BATCH_COUNT = 1024


def _create_batch_removal(station_id: str, approval: Approval, author: str, reason: str) -> Removal:
    return Removal(
        kind="withdrawal",
        station_id=station_id,
        approval=approval,
        author=author,
        reason=reason,
        created_at=get_cluster_time(),
    )


class Withdrawals(RemovalSet):
    async def _read_origins(self, blob: str) -> Origins | None:
        return await self._read_locally(read_origins, self._archive.store.blobs, blob)

    async def trace_row(self, record: ContributionRecord, vector_id: int) -> ContributionRecord:
        """Return the published `record` with the origin of its row `vector_id`."""
        assert record.first_vector_id is not None
        origins = await self._read_origins(self._history.get_blob(record.first_vector_id))
        origin = origins.find_row(vector_id - record.first_vector_id) if origins else None
        return replace(record, origin=origin)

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
        snapshot = await self.read_ledger(
            [keys.format_contribution_key(self._name, ""), keys.format_held_prefix(self._name)]
        )
        batch, rows = (
            _create_batch_removal(receipt.station_id, approval, "", ""),
            dict[str, list[int]](),
        )
        for item in await self._read_locally(snapshot.expand_removals, [batch]):
            rows.setdefault(item.target, []).extend(item.row_indices)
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

    def _check_size(self, snapshot: LedgerSnapshot, removals: list[Removal]) -> None:
        """A repetition takes no room."""
        known = snapshot.find_removals([item.target for item in removals])
        known_ids = {item.removal_id for item in known}
        row_count = sum(len(r.row_indices) for r in removals if r.removal_id not in known_ids)
        if row_count > MAX_WITHDRAWN_ROW_COUNT:
            raise InvalidInputError(
                f"the request withdraws over {MAX_WITHDRAWN_ROW_COUNT} rows, which is the "
                "limit; retract the contributions instead"
            )
        self._check_pending_bytes(snapshot, row_count)

    def _check_pending_bytes(self, snapshot: LedgerSnapshot, row_count: int) -> None:
        name, prefix = self._name, keys.format_withdrawal_prefix(self._name)
        size = sum(len(r.value) for k, r in snapshot.records.items() if k.startswith(prefix))
        limit = MAX_PENDING_BYTES * (1 if row_count > MAX_SMALL_WITHDRAWAL_ROW_COUNT else 2)
        if row_count and size > limit:
            raise OverloadedError(
                f"part_type={name!r} has {size} bytes of withdrawals that await a version "
                f"(limit {limit}); retry after it, or retract or reject whole contributions"
            )

    async def withdraw_rows(
        self, request: WithdrawalRequest, credential: Credential
    ) -> WithdrawalResult:
        """Record all withdrawals in one transaction, so that one version applies them."""
        name, approval, created_at = self._name, request.approval, get_cluster_time()
        ids = [validate_name(x.contribution_id, "contribution_id") for x in request.contributions]
        if len(set(ids)) < len(ids):
            raise InvalidInputError("contributions names a contribution_id twice")
        rejected_keys = (keys.format_rejected_key(name, key) for key in ids)
        snapshot = await self.read_ledger(
            [*list_ledger_keys(name), keys.format_held_prefix(name), *rejected_keys]
        )
        records = await self._read_locally(snapshot.find_records, ids)
        result, removals, station_ids = (
            WithdrawalResult(contribution_ids=[], held_ids=[]),
            [],
            set(),
        )
        for key, selection in zip(ids, request.contributions, strict=True):
            record, held = (
                records.get(key),
                held_uploads.find_review_entry(snapshot.records, name, key),
            )
            if record is not None:
                station_id, row_count = record.receipt.station_id, record.receipt.row_count
                blob = snapshot.get_blob(record)
            elif held is not None:
                station_id, row_count, blob = (
                    held.review.station_id,
                    held.review.row_count,
                    held.blob,
                )
            else:
                raise NotFoundError(f"part_type={name!r} has no contribution_id={key!r}")
            if credential.role == "station" and credential.subject != station_id:
                raise AuthenticationError(
                    f"station {credential.subject!r} may withdraw only its own rows, not those of "
                    f"station_id={station_id!r}"
                )
            if record is not None and record.retracted_version is not None:
                result.contribution_ids.append(key)
            elif record is None and held is not None and held.review.rejection is not None:
                continue  # Its rows enter no version, and its blob is deleted.
            elif indices := await self._select_rows(selection, approval, blob, row_count):
                (result.contribution_ids if record else result.held_ids).append(key)
                station_ids.add(station_id)
                removals.append(
                    Removal(
                        kind="withdrawal",
                        contribution_id=key,
                        row_indices=tuple(sorted(set(indices))),
                        approval=approval,
                        author=credential.subject,
                        reason=request.reason,
                        created_at=created_at,  # A merger recognizes one request's entries by it.
                    )
                )
        await self._read_locally(self._check_size, snapshot, removals)
        if approval is not None and approval.identity is not None:
            removals += [
                replace(removals[0], contribution_id=None, row_indices=(), station_id=station_id)
                for station_id in station_ids
            ]
        await self.add_removals(removals)
        return result

    async def withdraw_batch(self, station_id: str, approval: Approval, author: str) -> None:
        """Without an identity, `approval` could name a batch of another disk, so it is ignored."""
        if approval.identity is None:
            return
        removal = _create_batch_removal(station_id, approval, author, "withdrawn at the station")
        snapshot = await self.read_ledger(list_removal_keys(self._name))
        self._check_pending_bytes(snapshot, row_count=1)  # The batch's own rows are not known yet.
        known = await self._read_locally(snapshot.find_removals, [removal.target])
        recent = [item for item in known if abs(item.created_at - removal.created_at) < 3600]
        if len(recent) >= MAX_HOURLY_BATCH_COUNT:
            raise OverloadedError(
                f"station_id={station_id!r} has withdrawn {MAX_HOURLY_BATCH_COUNT} batches within "
                "an hour, which is the limit; retry later"
            )
        await self.add_removals([removal])
