"""One station's share of the ledger, including what no version lists yet."""

from __future__ import annotations

import msgspec

from refbank.protocol.ledger import Contribution, ContributionRecord, Retraction
from refbank.server.archive.archive import Archive
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import decode_head
from refbank.server.cluster.coordinator import Coordinator


async def read_station_changes(
    coordinator: Coordinator, archive: Archive, station_id: str, after_version: int
) -> list[ContributionRecord]:
    """Return the station's records that differ from those of `after_version`, from a quorum."""
    name = archive.name
    sequence_prefix = keys.format_sequence_key(name, station_id, 0).removesuffix("0")
    retraction_prefix = keys.format_retraction_key(name, "")
    seen = await coordinator.transact(reads=[keys.HEADS + name, sequence_prefix, retraction_prefix])
    await archive.catch_up(decode_head(seen.records, name))
    records: dict[str, ContributionRecord] = {}
    retractions: dict[str, Retraction] = {}
    for key, stored in seen.records.items():
        if key.startswith(retraction_prefix):
            retraction = msgspec.json.decode(stored.value, type=Retraction)
            retractions[retraction.contribution_id] = retraction
        elif key.startswith(sequence_prefix):
            entry = msgspec.json.decode(stored.value, type=Contribution)
            records[entry.receipt.contribution_id] = ContributionRecord(
                receipt=entry.receipt, residual_radius=entry.residual_radius
            )
    # The history may be ahead of `seen`, and its records are then the newer ones.
    for record in await archive.fetcher.read_locally(
        archive.store.history.list_station_changes, station_id, after_version, list(retractions)
    ):
        records[record.receipt.contribution_id] = record
    return [
        msgspec.structs.replace(record, retraction=record.retraction or retractions.get(key))
        for key, record in records.items()
    ]
