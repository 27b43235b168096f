"""The gate and promotions on real versions and records. A scan stands in for the scoring nodes."""

import functools
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import numpy as np

from refbank.banks.export import read_row_ids, read_vectors
from refbank.banks.merging import build_draft
from refbank.protocol.channels import PolicyRequest, PromotionRequest
from refbank.protocol.evaluation import (
    DefectThreshold,
    EvaluationPartQuery,
    PartRemovalQuery,
)
from refbank.protocol.ledger import ContributionQuery
from refbank.protocol.messages import Credential
from refbank.protocol.scores import ScoreResult
from refbank.server.channels.candidates import Candidates
from refbank.server.channels.promotions import Promotions
from refbank.server.channels.set_changes import SetChanges
from refbank.server.channels.store import read_snapshot
from refbank.server.cluster import keys
from refbank.server.quality.evaluation_set import EvaluationSets
from refbank.server.quality.gate import PromotionGate
from refbank.server.quality.records import PartTypeRecords
from refbank.server.quality.registrations import Registrations
from refbank.server.review.ledger_view import LedgerView, read_tail

CAP, THRESHOLD = 10.5, 10.0
STATION = Credential(credential_id="first", role="station", subject="line-1")


def create_points(*distances, axis=0):
    """Return one row for each distance from the origin, each on another axis."""
    rows = np.zeros((len(distances), 16), np.float32)
    rows[np.arange(len(distances)), axis + np.arange(len(distances))] = distances
    return rows


class Plant:
    def __init__(self, node):
        self.node, self.archive, self._sequence = node, node.archive, 0
        self.scored_patch_count, self.knows_removals = 0, True
        self.on_scoring = AsyncMock()
        self.create_components()
        node.create_services = functools.partial(self._create_services, node.create_services)

    def create_components(self):
        """Without the state of the earlier ones, as after a restart."""
        records, scoring = PartTypeRecords(None), SimpleNamespace(score_bank=self._score_bank)
        self.registrations = Registrations(records)
        self.gate = PromotionGate(self.registrations, scoring)
        archives = SimpleNamespace(open_archive=AsyncMock(return_value=self.archive))
        placement = SimpleNamespace(get_replicas=lambda _: {}, stage_version=AsyncMock())
        candidates = Candidates(placement, None, 1)
        self.promotions = Promotions(self.node.catalog, archives, placement, candidates, self.gate)
        self.sets = SetChanges(EvaluationSets(records, scoring), self.gate, self.promotions)

    def _create_services(self, create_services):
        async def run_function(_, function_name, directory, *arguments, **options):
            if function_name.endswith(":build_draft"):
                changes = {key: options[key] for key in ("withdrawals", "removals", "records")}
                return build_draft(directory, *arguments[:5], [], 0.0, 1, **changes)  # no tree
            return [1] * len(arguments[-1])  # the costs of retractions

        services = create_services()
        services.workers.run_function = run_function
        return services

    async def _score_bank(self, _, query, patches, excluded_ids, options, *, is_storage_only):
        assert is_storage_only
        manifest, store = await self.archive.find_manifest(query.version), self.archive.store
        ids = read_row_ids(store, manifest)
        if query.without_removed_rows and self.knows_removals:
            ids = LedgerView(self.archive, await read_tail(self.archive)).select_live_ids(ids)
        matrix = np.linalg.norm(patches[:, None] - read_vectors(store, ids).astype(float), axis=2)
        self.scored_patch_count += len(patches)
        await self.on_scoring()
        return ScoreResult(manifest.version, manifest.digest, matrix.min(1), ids[matrix.argmin(1)])

    async def submit_rows(self, rows, station_id="line-2"):
        self._sequence += 1
        query = ContributionQuery(station_id=station_id, sequence=self._sequence, skip_review=True)
        return await self.node.ingest.submit_contribution(query, rows)

    async def publish_rows(self, rows):
        await self.submit_rows(rows)
        return await self.node.publish_version()

    async def register_defect(self, defect_id, patches, caller=STATION, cap=CAP):
        message = DefectThreshold(threshold=THRESHOLD, threshold_cap=cap)
        await self.registrations.renew_threshold(self.archive, caller.subject, message, caller)
        await self.registrations.register_defect(
            self.archive, caller.subject, defect_id, patches, caller.subject
        )

    async def add_part(self, part_id, label, patches, defect_class=None):
        query = EvaluationPartQuery(part_id=part_id, label=label, defect_class=defect_class)
        await self.sets.add_part(self.archive, query, patches, "ada")

    async def remove_part(self, part_id):
        query = PartRemovalQuery(part_id=part_id, reason="mislabelled")
        await self.sets.remove_part(self.archive, query, "ada")

    async def resize_bank(self, capacity):
        part_type = msgspec.structs.replace(self.archive.part_type, capacity=capacity)
        puts = {keys.PART_TYPES + "p": msgspec.json.encode(part_type), keys.PENDING + "p": b"1"}
        await self.node.coordinator.write_catalog({}, puts)
        return await self.node.publish_version()

    async def set_policy(self, policy):
        await self.promotions.set_policy(self.archive, PolicyRequest(policy=policy), "ada")

    async def promote_version(self, version, **options):
        request = PromotionRequest(version=version, reason="validated", **options)
        await self.promotions.promote_version(self.archive, request, "ada")

    async def read_stable_version(self):
        return (await read_snapshot(self.archive.coordinator, "p")).stable.version

    async def run_gate(self):
        """Return the version of `stable` afterwards."""
        await self.promotions.maintain_stable("p", runs_gate=True)
        return await self.read_stable_version()

    async def list_blocking_ids(self, stable, candidate):
        blocks = await self.gate.find_blocking_defects(self.archive, stable, candidate)
        return [item.defect_id for item in blocks]

    async def read_state(self):
        return (await read_snapshot(self.archive.coordinator, "p")).state

    async def store_credentials(self, *credentials):
        puts = {keys.CREDENTIALS + c.credential_id: msgspec.json.encode(c) for c in credentials}
        puts |= {keys.REVOCATIONS + c.credential_id: b"true" for c in credentials if c.revoked}
        await self.node.coordinator.transact(puts=puts | {keys.CATALOG_CHANGED: b"1"})
        await self.node.coordinator.refresh_catalog()
