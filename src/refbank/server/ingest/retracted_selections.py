"""Applies a retraction by station or time to the lost uploads that return after it.

Only an orphan, and a resend that proves its first acknowledgement, is compared with a selection.
So no new upload is retracted.
"""

from __future__ import annotations

from collections.abc import Iterable

import msgspec
from blake3 import blake3

from refbank.cluster_clock import get_cluster_time
from refbank.protocol.ledger import Receipt, Removal
from refbank.protocol.records import LedgerRecord, StoredSelection, create_audit_record
from refbank.protocol.retracted_selections import SelectionRetraction
from refbank.protocol.selection import Selection
from refbank.server.archive.archive import Archive
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import decode_first_version
from refbank.server.ingest.record_set import RecordSet
from refbank.server.ingest.removal_set import RemovalSet


async def _read_first_version(archive: Archive) -> int:
    result = await archive.coordinator.transact(reads=[keys.FIRST_VERSION])
    return decode_first_version(result.records)


async def create_selection_record(
    archive: Archive, request: SelectionRetraction, author: str
) -> LedgerRecord:
    """A repetition in the same epoch has the same ID."""
    Selection(request.station_pattern, request.since, request.until)  # raises for an empty range
    value = StoredSelection(
        station_pattern=request.station_pattern,
        since=request.since,
        until=request.until,
        first_version=await _read_first_version(archive),
    )
    fields = msgspec.structs.asdict(request).items()
    bounds = ", ".join(f"{k}={v}" for k, v in fields if v is not None and k != "reason")
    record = create_audit_record(
        "retraction",
        author=author,
        reason=request.reason,
        description=f"lost uploads with {bounds}",
    )
    record_id = blake3(msgspec.json.encode(value)).hexdigest(16)
    return msgspec.structs.replace(
        record,
        record_id=record_id,
        created_at=get_cluster_time(),
        key=f"selection/{record_id}",
        value=value,
    )


def find_retraction(
    records: Iterable[LedgerRecord], receipt: Receipt, first_version: int
) -> Removal | None:
    """Return the retraction of the lost upload of `receipt`, if a selection covers it."""
    for record in records:
        if isinstance(value := record.value, StoredSelection):
            selection = Selection(value.station_pattern, value.since, value.until)
            # Every lost upload is older than a selection of this epoch, whatever the clocks were.
            is_earlier = (
                value.first_version == first_version > 1
                or receipt.acknowledged_at < record.created_at
            )
            if is_earlier and selection.includes_upload(
                receipt.station_id, receipt.acknowledged_at
            ):
                return Removal(
                    kind="retraction",
                    contribution_id=receipt.contribution_id,
                    author=record.author,
                    reason=record.reason or "",
                    created_at=record.created_at,
                )
    return None


async def retract_if_selected(archive: Archive, receipt: Receipt) -> None:
    """Call it before the lost upload is appended, and afterwards for a concurrent selection."""
    records = (await RecordSet(archive).read_latest()).values()
    if not (selections := [r for r in records if isinstance(r.value, StoredSelection)]):
        return
    if retraction := find_retraction(selections, receipt, await _read_first_version(archive)):
        await RemovalSet(archive).add_removals([retraction])
