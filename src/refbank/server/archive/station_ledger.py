"""One station's share of the ledger, including what no version lists yet."""

from __future__ import annotations

import msgspec

from refbank.protocol.ledger import Contribution, ContributionRecord
from refbank.server.archive.archive import Archive
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import decode_head
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.ledger.snapshot import LedgerSnapshot, list_removal_keys
from refbank.server.ledger.tail import list_values


async def read_station_changes(
    coordinator: Coordinator, archive: Archive, station_id: str, after_version: int
) -> list[ContributionRecord]:
    """Return the station's records that differ from those of `after_version`, from a quorum."""
    name = archive.name
    sequence_prefix = keys.format_sequence_key(name, station_id, 0).removesuffix("0")
    reads = [keys.HEADS + name, sequence_prefix, *list_removal_keys(name)]
    result = await coordinator.transact(reads=reads)
    await archive.catch_up(decode_head(result.records, name))

    def list_changes() -> list[ContributionRecord]:
        snapshot, history = LedgerSnapshot(archive.store, name, result), archive.store.history
        values = list_values(result.records, sequence_prefix)
        records = [
            snapshot.create_record(msgspec.json.decode(v, type=Contribution)) for v in values
        ]
        changed_ids = [removal.target for removal in snapshot.pending]
        changed = history.list_station_changes(station_id, after_version, changed_ids)
        # The history may be ahead of `result`, and its records are then the newer ones.
        records += map(snapshot.complete_record, changed)
        return list({record.receipt.contribution_id: record for record in records}.values())

    return await archive.fetcher.read_locally(list_changes)
