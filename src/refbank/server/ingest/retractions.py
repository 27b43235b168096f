"""Checks requests to retract contributions, and answers them with the ledger's records."""

from __future__ import annotations

import math
from collections.abc import Sequence

from refbank.errors import NotFoundError
from refbank.protocol.ledger import (
    ContributionRecord,
    Retraction,
    UnmatchedRetraction,
    is_contribution_id,
)
from refbank.protocol.removals import select_retractions, unite_removals
from refbank.server.cluster import keys
from refbank.server.ingest.removal_set import RemovalSet
from refbank.server.ledger.snapshot import LedgerSnapshot, list_ledger_keys

# Of the tail's retractions, above which a bulk request waits for a version. Every upload and every
# merge reads them all. One request of 10,000 with a reason of 250 bytes fits.
MAX_BULK_RETRACTION_BYTES = 4 * 2**20
_MAX_SMALL_REQUEST_COUNT = 100  # Such a request gets twice the room, so a revert cannot block it.


class Retractions(RemovalSet):
    async def _check_target(self, contribution_id: str, *, may_be_lost: bool) -> None:
        """Refuse a held or rejected upload, and an ID that no disaster can have lost."""
        try:
            await self.read_contribution(contribution_id)
        except NotFoundError:
            if not (may_be_lost and is_contribution_id(contribution_id)):
                raise

    def _create_results(
        self, snapshot: LedgerSnapshot, contribution_ids: list[str]
    ) -> list[ContributionRecord | UnmatchedRetraction]:
        records = snapshot.find_records(contribution_ids)
        absent = snapshot.find_removals([key for key in contribution_ids if key not in records])
        unmatched = {
            item.contribution_id: UnmatchedRetraction(
                part_type=self._name, retraction=item, state="unmatched"
            )
            for item in select_retractions(absent)
        }
        return [records.get(key) or unmatched[key] for key in contribution_ids]

    async def retract_contributions(
        self, retractions: Sequence[Retraction]
    ) -> list[ContributionRecord | UnmatchedRetraction]:
        """An earlier retraction stands. After an error, some may be recorded."""
        ids = [item.contribution_id for item in retractions]
        reads = [keys.format_contribution_key(self._name, ""), keys.FIRST_VERSION]
        snapshot = await self.read_ledger(reads)
        known_ids = await self._read_locally(snapshot.count_rows, ids)
        for key in (key for key in ids if key not in known_ids):
            await self._check_target(key, may_be_lost=keys.FIRST_VERSION in snapshot.records)
        removals = unite_removals(retractions)
        # These come first, so that no version in between publishes their rows.
        removals.sort(key=lambda item: item.target not in snapshot.unpublished)
        max_bytes = MAX_BULK_RETRACTION_BYTES * (1 if len(ids) > _MAX_SMALL_REQUEST_COUNT else 2)
        await self.add_removals(removals, max_bytes if len(ids) > 1 else math.inf)
        snapshot = await self.read_ledger(list_ledger_keys(self._name))
        return await self._read_locally(self._create_results, snapshot, ids)

    async def retract_contribution(
        self, retraction: Retraction
    ) -> ContributionRecord | UnmatchedRetraction:
        """If an earlier retraction is pending, it gets priority over those of bulk requests."""
        entry_key = keys.format_retraction_key(self._name, retraction.contribution_id)
        # The entry is not rewritten: a running merge relies on the order of the tail.
        priority = {keys.format_priority_key(self._name, retraction.contribution_id): b"1"}
        while True:
            snapshot = await self.read_ledger([entry_key])
            if not self._history.exclude_recorded(snapshot.pending) or await self.append_to_tail(
                snapshot, {}, overwrites=priority
            ):
                return (await self.retract_contributions([retraction]))[0]
