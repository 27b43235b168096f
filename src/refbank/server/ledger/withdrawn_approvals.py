"""A station's newest withdrawn approvals, whose rows may still arrive in an upload."""

from __future__ import annotations

import time
from collections.abc import Mapping, Sequence

import msgspec

from refbank.errors import UnavailableError
from refbank.protocol.ledger import Withdrawal
from refbank.protocol.origins import Approval
from refbank.protocol.withdrawals import MAX_WITHDRAWN_CONTRIBUTION_COUNT, MAX_WITHDRAWN_ROW_COUNT
from refbank.server.cluster import keys
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.ledger.ingest_decision import Upload
from refbank.storage.metadata import Record, TransactionResult


def decode_withdrawn_approvals(records: Mapping[str, Record], prefix: str) -> list[Approval]:
    values = (record.value for key, record in records.items() if key.startswith(prefix))
    return [msgspec.json.decode(value, type=Approval) for value in values]


def select_late_withdrawals(
    records: Mapping[str, Record], upload: Upload, deferred: Sequence[Withdrawal]
) -> list[Withdrawal]:
    """Return the withdrawals of the approvals in `records`, besides those of `deferred`."""
    if upload.origins is None:
        return []
    station_id = upload.station_id
    prefix = keys.format_withdrawn_approvals_prefix(upload.part_type, station_id)
    due = {a.identity for a in decode_withdrawn_approvals(records, prefix)} - {None}
    due -= {w.approval.identity for w in deferred if w.approval}
    return [
        Withdrawal(
            contribution_id=upload.contribution_id,
            row_indices=tuple(sorted(item.row_indices)),
            approval=item.approval,
            withdrawn_by=station_id,
            reason="its batch was withdrawn before this upload arrived",
            withdrawn_at=time.time(),
        )
        for item in upload.origins.approvals
        if item.row_indices and item.approval.identity in due
    ]


async def create_late_withdrawals(
    coordinator: Coordinator,
    snapshot: TransactionResult,
    upload: Upload,
    deferred: Sequence[Withdrawal],
) -> list[Withdrawal]:
    """Return the withdrawals, besides `deferred`, that must be appended together with `upload`.

    Recording an approval writes the station's quota key, which the caller's transaction checks.
    """
    name, station_id = upload.part_type, upload.station_id
    if upload.origins is None or keys.format_quota_key(name, station_id) not in snapshot.records:
        return []
    prefix = keys.format_withdrawn_approvals_prefix(name, station_id)
    records = (await coordinator.transact(reads=[prefix])).records
    withdrawals = select_late_withdrawals(records, upload, deferred)
    indices = sorted(index for item in withdrawals for index in item.row_indices)
    if len(indices) > MAX_WITHDRAWN_ROW_COUNT:
        raise UnavailableError(
            f"contribution_id={upload.contribution_id} has over {MAX_WITHDRAWN_ROW_COUNT} "
            "withdrawn rows; its station must send the other rows without them. If it is held, "
            "reject it"
        )
    if withdrawals and len(withdrawals) + len(deferred) > MAX_WITHDRAWN_CONTRIBUTION_COUNT:
        # Each entry is one operation of the transaction.
        return [msgspec.structs.replace(withdrawals[0], row_indices=tuple(indices), approval=None)]
    return withdrawals
