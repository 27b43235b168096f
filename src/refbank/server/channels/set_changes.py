"""The calls on an evaluation set that first protect the defects which fail on `stable`.

Other good parts give another threshold, under which such a defect may pass there.
"""

from __future__ import annotations

import contextlib
from dataclasses import dataclass

from refbank.errors import RefbankError
from refbank.protocol.evaluation import (
    EvaluationPart,
    EvaluationPartQuery,
    EvaluationQuery,
    EvaluationReport,
    PartRemovalQuery,
)
from refbank.server.archive.archive import Archive
from refbank.server.channels.promotions import Promotions
from refbank.server.quality.evaluation_set import EvaluationSets
from refbank.server.quality.gate import PromotionGate
from refbank.vectors import Vectors


@dataclass(frozen=True)
class SetChanges:
    sets: EvaluationSets
    gate: PromotionGate
    promotions: Promotions

    async def add_part(
        self, archive: Archive, query: EvaluationPartQuery, patches: Vectors, author: str
    ) -> EvaluationPart:
        if query.label == "good" and not await self.gate.is_adding_good_parts(archive):
            await self.promotions.store_failures(archive, skips_series=True)
        return await self.sets.add_part(archive, query, patches, author)

    async def remove_part(self, archive: Archive, query: PartRemovalQuery, author: str) -> None:
        parts = await self.sets.list_parts(archive)
        if any((part.part_id, part.label) == (query.part_id, "good") for part in parts):
            await self.promotions.store_failures(archive)
        await self.sets.remove_part(archive, query, author)

    async def evaluate_version(self, archive: Archive, query: EvaluationQuery) -> EvaluationReport:
        """A defect that the report shows as detected on `stable` is protected from then on."""
        report = await self.sets.evaluate_version(archive, query)
        state = archive.coordinator.catalog.channels.get(archive.name)
        versions = report.version, query.baseline_version
        if state and state.stable and state.stable.version in versions:
            with contextlib.suppress(RefbankError):  # A report needs no writable majority.
                await self.promotions.store_failures(archive)
        return report
