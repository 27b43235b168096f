"""One station's share of the ledger, including what no version lists yet."""

from __future__ import annotations

import msgspec

from refbank.protocol.ledger import Contribution, ContributionRecord
from refbank.server.archive.archive import Archive
from refbank.server.cluster import keys
from refbank.server.cluster.catalog import decode_head
from refbank.server.cluster.coordinator import Coordinator
from refbank.server.ledger.tail import Tail


async def read_station_changes(
    coordinator: Coordinator, archive: Archive, station_id: str, after_version: int
) -> list[ContributionRecord]:
    """Return the station's records that differ from those of `after_version`, from a quorum."""
    name = archive.name
    sequence_prefix = keys.format_sequence_key(name, station_id, 0).removesuffix("0")
    retraction_prefix = keys.format_retraction_key(name, "")
    prefixes = [sequence_prefix, retraction_prefix, keys.format_withdrawal_prefix(name)]
    snapshot = await coordinator.transact(reads=[keys.HEADS + name, *prefixes])
    await archive.catch_up(decode_head(snapshot.records, name))
    records: dict[str, ContributionRecord] = {}
    tail = Tail.decode(snapshot.records, name)
    retractions = {item.contribution_id: item for item in tail.retractions}
    changed_ids = [*retractions, *(item.contribution_id for item in tail.withdrawals)]
    for key, stored in snapshot.records.items():
        if key.startswith(sequence_prefix):
            entry = msgspec.json.decode(stored.value, type=Contribution)
            records[entry.receipt.contribution_id] = ContributionRecord(
                receipt=entry.receipt, residual_radius=entry.residual_radius
            )
    # The history may be ahead of `snapshot`, and its records are then the newer ones.
    for record in await archive.fetcher.read_locally(
        archive.store.history.list_station_changes, station_id, after_version, changed_ids
    ):
        records[record.receipt.contribution_id] = record
    return [
        record.add_pending(retractions.get(key), tail.list_withdrawals(key))
        for key, record in records.items()
    ]
