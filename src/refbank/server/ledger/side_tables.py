"""The keys in which release 0.5.0 keeps the removals whose rows the ledger lacks. No I/O.

They are written only below feature level 3, when a node of that release must find them. Their
records always count as part of the removal set, and the first version of level 3 lists them.
"""

from __future__ import annotations

from collections.abc import Mapping

import msgspec

from refbank.errors import UnavailableError
from refbank.protocol.ledger import Removal, Retraction, Withdrawal
from refbank.protocol.origins import Approval
from refbank.protocol.removals import StoredRemoval, convert_to_stored, select_withdrawals
from refbank.protocol.withdrawals import MAX_WITHDRAWN_CONTRIBUTION_COUNT, MAX_WITHDRAWN_ROW_COUNT
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import FEATURE_LEVEL_0_6
from refbank.server.ledger.tail import list_values
from refbank.storage.metadata import Record


def uses_side_tables(records: Mapping[str, Record]) -> bool:
    """`records` covers FEATURE_LEVEL."""
    record = records.get(keys.FEATURE_LEVEL)
    return record is None or int(record.value) < FEATURE_LEVEL_0_6


def create_upgrade_error(action: str) -> UnavailableError:
    return UnavailableError(f"cannot {action} before every node runs release 0.6.0 or later")


def check_joinable(removals: list[Removal]) -> None:
    """Release 0.5.0 appends a contribution and its `removals` in one transaction."""
    row_count = sum(len(removal.row_indices) for removal in removals)
    if len(removals) > MAX_WITHDRAWN_CONTRIBUTION_COUNT or row_count > MAX_WITHDRAWN_ROW_COUNT:
        raise create_upgrade_error(
            f"attach {len(removals)} withdrawals of {row_count} rows to contribution_id="
            f"{removals[0].contribution_id}"
        )


def decode_side_tables(records: Mapping[str, Record], name: str) -> list[StoredRemoval]:
    items: list[StoredRemoval] = []
    for value in list_values(records, keys.format_unmatched_key(name, "")):
        items.append(msgspec.json.decode(value, type=Retraction))
    for value in list_values(records, keys.format_staged_prefix(name)):
        items.append(msgspec.json.decode(value, type=Withdrawal))
    for value in list_values(records, keys.format_deferred_withdrawals_key(name, "")):
        items += msgspec.json.decode(value, type=list[Withdrawal])
    prefix = keys.format_withdrawn_approvals_prefix(name)
    for key in (key for key in records if key.startswith(prefix)):
        approval, station_id = (
            msgspec.json.decode(records[key].value, type=Approval),
            key.split("/")[3],
        )
        if approval.identity is not None:  # The table has no author, reason or time.
            items.append(
                Removal(
                    kind="withdrawal",
                    station_id=station_id,
                    approval=approval,
                    author=station_id,
                    reason="its batch was withdrawn before this upload arrived",
                    created_at=approval.approved_at or 0.0,
                )
            )
    return items


def encode_side_table_record(
    name: str, removal: Removal, earlier: list[Removal]
) -> dict[str, bytes]:
    """Return the puts of `removal`, whose target already has the removals `earlier`."""
    if removal.station_id is not None and removal.approval is not None:
        prefix = keys.format_withdrawn_approvals_prefix(name, removal.station_id)
        return {
            f"{prefix}{removal.approval.identity}": msgspec.json.encode(removal.approval),
            keys.format_quota_key(name, removal.station_id): b"1",  # Running uploads decide again.
        }
    if removal.kind == "rejection":
        raise create_upgrade_error(f"reject the unknown contribution_id={removal.contribution_id}")
    if removal.kind == "retraction":
        value = msgspec.json.encode(convert_to_stored(removal))
        return {keys.format_unmatched_key(name, removal.target): value}
    check_joinable([*earlier, removal])
    value = msgspec.json.encode(select_withdrawals([*earlier, removal]))
    return {keys.format_deferred_withdrawals_key(name, removal.target): value}
