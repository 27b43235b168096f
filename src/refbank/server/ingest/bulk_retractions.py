"""Records the retractions of many contributions, with a transaction for each batch."""

from __future__ import annotations

import logging
from collections.abc import Sequence

import msgspec

from refbank.protocol.ledger import ContributionRecord, Retraction, UnmatchedRetraction
from refbank.server.archive.archive import Archive
from refbank.server.cluster import keys
from refbank.server.ingest.ingest import Ingest

TRANSACTION_RETRACTION_COUNT = 45  # Each takes two of a transaction's 100 operations.
_REPLICATED_RETRACTION_COUNT = 1000

logger = logging.getLogger(__name__)


async def _append_retractions(
    archive: Archive, ingest: Ingest, retractions: Sequence[Retraction]
) -> dict[str, ContributionRecord]:
    """Retract those whose contributions are published; return their records by ID."""
    by_id = {item.contribution_id: item for item in retractions}
    tail_keys = {i: keys.format_retraction_key(archive.name, i) for i in by_id}
    while True:
        snapshot, puts = await ingest.read_ledger(list(tail_keys.values())), {}
        records = await archive.fetcher.read_locally(
            archive.store.history.find_contributions, list(by_id)
        )
        for contribution_id, record in records.items():
            if record.retraction is None:
                key, retraction = tail_keys[contribution_id], by_id[contribution_id]
                if key in snapshot.records:  # The earlier one stands.
                    retraction = msgspec.json.decode(snapshot.records[key].value, type=Retraction)
                else:
                    puts[key] = msgspec.json.encode(retraction)
                records[contribution_id] = msgspec.structs.replace(record, retraction=retraction)
        if not puts or await ingest.append_to_tail(snapshot, puts):
            return records


async def retract_contributions(
    archive: Archive,
    ingest: Ingest,
    retractions: Sequence[Retraction],
    *,
    includes_held: bool = False,
) -> list[ContributionRecord | UnmatchedRetraction]:
    """Like `Ingest.retract_contribution` for each. After an error, some may be recorded."""
    records: dict[str, ContributionRecord | UnmatchedRetraction] = {}
    unreplicated: list[Retraction] = []
    for start in range(0, len(retractions), TRANSACTION_RETRACTION_COUNT):
        batch = retractions[start : start + TRANSACTION_RETRACTION_COUNT]
        records |= (appended := await _append_retractions(archive, ingest, batch))
        unreplicated += (
            r.retraction for r in appended.values() if r.retraction and not r.retracted_version
        )
        is_last = start + len(batch) == len(retractions)
        if unreplicated and (is_last or len(unreplicated) >= _REPLICATED_RETRACTION_COUNT):
            await archive.replicate_entries(unreplicated)
            fields = {"contribution_ids": [item.contribution_id for item in unreplicated]}
            logger.info("recorded %d retractions", len(unreplicated), extra={"fields": fields})
            unreplicated = []
    for item in retractions:
        if item.contribution_id not in records:
            records[item.contribution_id] = await ingest.retract_contribution(
                item, includes_held=includes_held
            )
    return [records[item.contribution_id] for item in retractions]
