"""The promotion gate: no protected defect may pass on a version that becomes `stable`.

protections.py says which defects are protected. Each is scored on the candidate itself, so evicted
and removed rows count as they do on a line. See journal/stored-protections.md.
"""

from __future__ import annotations

import asyncio
import math
import time
from collections.abc import Collection, Sequence
from dataclasses import dataclass, field
from weakref import WeakKeyDictionary

import numpy as np

from refbank.errors import UnavailableError
from refbank.protocol.channels import BlockingDefect
from refbank.protocol.evaluation import DEFAULT_FALSE_REJECT_RATE, RegisteredDefect
from refbank.protocol.manifests import Manifest
from refbank.protocol.records import LedgerRecord, StoredPart, create_record, has_defects
from refbank.server.archive.archive import Archive
from refbank.server.cluster.catalog import FEATURE_LEVEL_0_7
from refbank.server.ingest.record_set import RecordSet
from refbank.server.quality.added_rows import read_added_ids, search_rows
from refbank.server.quality.block_tracing import MAX_COVER_RATIO, Block, trace_blocks
from refbank.server.quality.evaluation_set import select_parts
from refbank.server.quality.metrics import compute_threshold
from refbank.server.quality.protections import Protections, is_adding_good_parts
from refbank.server.quality.registrations import Registrations, format_defect_key
from refbank.server.quality.version_scorer import VersionScorer, check_patches, read_patches
from refbank.server.review.ledger_view import LedgerView, read_tail
from refbank.server.scoring.service import ScoringService
from refbank.vectors import VectorIds, Vectors

_RETRY_SECONDS = 30.0
_BATCH_PART_COUNT = 32  # whose patches are in memory at once
_BATCH_DEFECT_COUNT = 512
_MAX_TRACED_DEFECT_COUNT = 2048


@dataclass(frozen=True)
class StableReview:
    """What `stable` does with the defects that are not protected yet."""

    record: LedgerRecord | None = None  # that protects those which fail
    unprotected_ids: tuple[str, ...] = ()  # of evaluation parts that nobody has overridden
    has_threshold: bool = True  # False if the evaluation set has defects, but no good part
    is_partial: bool = False  # True if the evaluation parts were skipped


@dataclass(frozen=True)
class _Inputs:
    """The records that the gate reads. Each defect comes with the blob of its patches."""

    registered: list[tuple[RegisteredDefect, str]]
    defective: list[tuple[StoredPart, str]]
    good: list[tuple[StoredPart, str]]
    protections: Protections
    added_times: dict[str, float]  # of the defective parts, by blob
    is_adding_good_parts: bool

    @property
    def good_blobs(self) -> list[str]:
        return [blob for _, blob in self.good]


@dataclass
class _FirstPatches:
    """While a defect's first patch stays beyond the cap, nothing else of it needs a search."""

    patches: dict[str, Vectors] = field(default_factory=dict)  # by blob
    # Lower bounds on their distances, by version digest and blob. Only added rows lower them.
    bounds: dict[str, dict[str, float]] = field(default_factory=dict)


def _can_store_protections(archive: Archive) -> bool:
    """Until then, a defect is protected only while it fails on `stable`, as in release 0.6.0."""
    return archive.coordinator.catalog.feature_level >= FEATURE_LEVEL_0_7


class _Version:
    """Scores stored patches on one version."""

    def __init__(self, archive: Archive, scoring: ScoringService, manifest: Manifest) -> None:
        self._archive, self.manifest = archive, manifest
        self.scorer = VersionScorer(scoring, archive, manifest, retry_seconds=_RETRY_SECONDS)
        self.guarded_scorer = VersionScorer(
            scoring, archive, manifest, retry_seconds=_RETRY_SECONDS, without_removed_rows=True
        )

    async def compute_threshold(self, good_blobs: Sequence[str]) -> float:
        """As `evaluate_version` does. An empty bank passes nothing."""
        if self.manifest.row_count == 0:
            return -math.inf
        scores = await self.scorer.score_parts(good_blobs)
        return compute_threshold([scores[blob] for blob in good_blobs], DEFAULT_FALSE_REJECT_RATE)

    async def _check_not_removed(self, nearest_ids: VectorIds) -> None:
        """Raise if the scoring node has not yet learned of the removal of a nearest row."""
        ids = np.unique(nearest_ids)
        ids, tail = ids[ids >= 0], await read_tail(self._archive)
        live_ids = await self._archive.fetcher.read_locally(
            lambda: LedgerView(self._archive, tail).select_live_ids(ids)
        )
        if len(live_ids) < len(ids):
            raise UnavailableError(
                f"a replica of part_type={self._archive.name!r} lacks the newest removals"
            )

    async def score_without_removed_rows(self, blobs: Collection[str]) -> dict[str, float]:
        """After a removal, only the nearest rows of all patches show that the scorer knows it."""
        if not blobs:
            return {}
        tail, history = await read_tail(self._archive), self._archive.store.history
        if not tail.list_removals() and history.retracted_version <= self.manifest.version:
            return await self.scorer.score_parts(blobs)
        scores, nearest_ids, unique = dict[str, float](), list[VectorIds](), list(set(blobs))
        for start in range(0, len(unique), _BATCH_PART_COUNT):
            parts = await read_patches(self._archive, batch := unique[start:][:_BATCH_PART_COUNT])
            distances, ids = await self.guarded_scorer.compute_distances(np.concatenate(parts))
            starts = np.cumsum([0, *map(len, parts[:-1])])
            scores |= zip(batch, np.maximum.reduceat(distances, starts).tolist(), strict=True)
            nearest_ids.append(np.unique(ids))
        await self._check_not_removed(np.concatenate(nearest_ids))
        return scores

    async def select_failing_parts(
        self, parts: Sequence[tuple[StoredPart, str]], good_blobs: Sequence[str]
    ) -> list[tuple[StoredPart, str]]:
        """The threshold counts removed rows, since only the next version repairs their loss.

        If every row is removed, all parts would fail. Then the scores count those rows too, except
        for a part that was itself in the bank.
        """
        if not parts or not good_blobs:
            return []
        threshold = await self.compute_threshold(good_blobs)
        scores = await self.score_without_removed_rows([blob for _, blob in parts])
        if self.manifest.row_count > 0 and math.inf in scores.values():
            scores = {b: s or math.inf for b, s in (await self.scorer.score_parts(scores)).items()}
        return [(part, blob) for part, blob in parts if scores[blob] > threshold]


class _Comparison:
    """One candidate against `stable`."""

    def __init__(
        self, archive: Archive, inputs: _Inputs, stable: _Version, candidate: _Version
    ) -> None:
        self._archive, self._inputs = archive, inputs
        self._stable, self._candidate = stable, candidate

    async def _select_suspects(self, known: _FirstPatches, added_ids: VectorIds) -> set[str]:
        """Return the blobs whose first patch may come within its cap, and update `known`."""
        caps: dict[str, float] = {}
        for defect, blob in self._inputs.registered:  # Stations can share a defect's patches.
            caps[blob] = max(defect.threshold_cap, caps.get(blob, 0.0))
        patches = {blob: known.patches[blob] for blob in caps.keys() & known.patches.keys()}
        unread, stable_digest = list(caps.keys() - patches.keys()), self._stable.manifest.digest
        for start in range(0, len(unread), _BATCH_DEFECT_COUNT):
            blobs = unread[start : start + _BATCH_DEFECT_COUNT]
            rows = await read_patches(self._archive, blobs)
            patches |= {blob: item[:1].copy() for blob, item in zip(blobs, rows, strict=True)}
        bounds = {b: v for b, v in known.bounds.get(stable_digest, {}).items() if b in caps}
        if unknown := [blob for blob, cap in caps.items() if bounds.get(blob, 0.0) <= cap]:
            first_patches = np.concatenate([patches[blob] for blob in unknown])
            distances, _ = await self._stable.scorer.compute_distances(first_patches)
            bounds |= zip(unknown, distances.tolist(), strict=True)
        first_patches = np.concatenate([patches[blob] for blob in bounds])
        upper_bounds = np.array(list(bounds.values()))
        distances, _ = await search_rows(self._archive, added_ids, first_patches, upper_bounds)
        lowered = dict(zip(bounds, distances.tolist(), strict=True))
        known.patches = patches
        known.bounds = {stable_digest: bounds, self._candidate.manifest.digest: lowered}
        return {blob for blob, cap in caps.items() if lowered[blob] <= cap}

    async def check_registered(self, known: _FirstPatches, added_ids: VectorIds) -> list[Block]:
        if not self._inputs.registered:
            return []
        scores = await self._candidate.scorer.score_parts(
            await self._select_suspects(known, added_ids)
        )
        suspects = [
            (defect, blob)
            for defect, blob in self._inputs.registered
            if scores.get(blob, math.inf) <= defect.threshold_cap
        ]
        stable_scores = await self._stable.score_without_removed_rows([b for _, b in suspects])
        # A smaller bank raises the good parts' scores, and so the station's threshold.
        is_smaller = self._candidate.manifest.row_count < self._stable.manifest.row_count
        is_stored, blocks = _can_store_protections(self._archive), list[Block]()
        for defect, blob in suspects:
            # The cap would block every version for a defect that is already within it.
            uses_cap = is_smaller or stable_scores[blob] > defect.threshold_cap
            threshold = defect.threshold_cap if uses_cap else defect.threshold
            is_protected = is_stored and self._inputs.protections.is_protected(defect)
            if (is_protected or stable_scores[blob] > defect.threshold) and (
                scores[blob] <= threshold
            ):
                blocks.append(Block(defect.defect_id, defect.station_id, blob, threshold))
        return blocks

    async def _check_without_threshold(
        self, protected: Sequence[tuple[StoredPart, str]], others: Sequence[tuple[StoredPart, str]]
    ) -> list[Block]:
        """Nothing shows that a protected part fails. Any other blocks if added rows cover it."""
        blocks = [Block(part.part_id, None, blob, math.inf) for part, blob in protected]
        stable_scores = await self._stable.score_without_removed_rows([b for _, b in others])
        scores = await self._candidate.scorer.score_parts(stable_scores)
        return blocks + [
            Block(part.part_id, None, blob, threshold)
            for part, blob in others
            if scores[blob] < (threshold := MAX_COVER_RATIO * stable_scores[blob])
        ]

    async def check_evaluation_set(self) -> list[Block]:
        inputs, is_protected = self._inputs, self._inputs.protections.is_protected
        protected = [(part, blob) for part, blob in inputs.defective if is_protected(part)]
        others = [(part, blob) for part, blob in inputs.defective if not is_protected(part)]
        stable = self._stable.manifest
        # A disaster also empties `stable`, but may have lost the protections with the versions.
        is_retraction = 0 < stable.version == self._archive.store.history.retracted_version
        is_emptied = is_retraction and stable.row_count == 0 < stable.vector_count
        if is_emptied and _can_store_protections(self._archive):
            # Every part fails on an empty bank, but an earlier `stable` has missed the older ones.
            others = [pair for pair in others if inputs.added_times[pair[1]] >= stable.created_at]
        if not inputs.good:
            return await self._check_without_threshold(protected, others)
        protected += await self._stable.select_failing_parts(others, inputs.good_blobs)
        if not protected:
            return []
        threshold = await self._candidate.compute_threshold(inputs.good_blobs)
        scores = await self._candidate.scorer.score_parts([blob for _, blob in protected])
        return [
            Block(part.part_id, None, blob, threshold)
            for part, blob in sorted(protected, key=lambda pair: pair[0].part_id)
            if scores[blob] <= threshold
        ]


class PromotionGate:
    """Each method reads the records from a quorum."""

    def __init__(self, registrations: Registrations, scoring: ScoringService) -> None:
        self._registrations, self._scoring = registrations, scoring
        self._first_patches = WeakKeyDictionary[Archive, _FirstPatches]()

    async def _read_inputs(self, archive: Archive) -> _Inputs:
        latest = await RecordSet(archive).read_latest()
        registered = [
            (item, str(latest[format_defect_key(item.station_id, item.defect_id)].blob))
            for item in await self._registrations.list_defects(latest)
            if item.is_active
        ]
        if not registered:
            self._first_patches.pop(archive, None)
        parts = select_parts(latest)
        defective = [(part, blob) for part, blob in parts if part.label == "defective"]
        good = [(part, blob) for part, blob in parts if part.label == "good" and defective]
        is_adding = is_adding_good_parts(latest, time.time())
        added_times = {
            str(record.blob): record.created_at
            for record in latest.values()
            if isinstance(record.value, StoredPart) and record.value.label == "defective"
        }
        protections = await asyncio.to_thread(Protections, latest)
        return _Inputs(registered, defective, good, protections, added_times, is_adding)

    async def has_registrations(self, archive: Archive) -> bool:
        return has_defects((await RecordSet(archive).read_latest()).values())

    async def is_adding_good_parts(self, archive: Archive) -> bool:
        return is_adding_good_parts(await RecordSet(archive).read_latest(), time.time())

    async def review_stable(
        self, archive: Archive, manifest: Manifest, first_version: int, *, skips_series: bool
    ) -> StableReview:
        """Skip a part whose patches are lost, since its repair or removal must stay possible.

        With `skips_series`, judge no evaluation part while a series of good parts is being added.
        """
        inputs, stable = (
            await self._read_inputs(archive),
            _Version(archive, self._scoring, manifest),
        )
        protections = inputs.protections
        parts = [pair for pair in inputs.defective if not protections.is_protected(pair[0])]
        is_partial = skips_series and inputs.is_adding_good_parts
        parts = [] if is_partial else parts
        overridden = [pair for pair in inputs.registered if protections.is_overridden(pair[0])]
        blobs = [blob for _, blob in (*parts, *overridden, *(inputs.good if parts else ()))]
        lost = set(await archive.fetch_record_blobs(blobs))
        failing_parts = await stable.select_failing_parts(
            [pair for pair in parts if pair[1] not in lost],
            [blob for blob in inputs.good_blobs if blob not in lost],
        )
        scores = await stable.score_without_removed_rows({b for _, b in overridden} - lost)
        failing: list[StoredPart | RegisteredDefect] = [part for part, _ in failing_parts]
        failing += (item for item, blob in overridden if scores.get(blob, 0.0) > item.threshold)
        record, failing_blobs = None, {blob for _, blob in failing_parts}
        if failing and manifest.row_count > 0 and _can_store_protections(archive):
            record = protections.extend_record(
                create_record("gate"), failing, first_version, is_overridden=False
            )
        has_threshold = bool(inputs.good) or not inputs.defective
        unprotected_ids = tuple(
            part.part_id
            for part, blob in (parts if has_threshold else inputs.defective)
            if blob not in failing_blobs and not protections.is_overridden(part)
        )
        return StableReview(record, unprotected_ids, has_threshold, is_partial)

    async def add_override(
        self,
        archive: Archive,
        record: LedgerRecord,
        defects: Sequence[BlockingDefect],
        first_version: int,
    ) -> LedgerRecord:
        """Return the `record` of a promotion, so that it also suspends the defects' protection."""
        if not defects or not _can_store_protections(archive):
            return record
        inputs = await self._read_inputs(archive)
        names = {(defect.station_id, defect.defect_id) for defect in defects}
        accepted: list[StoredPart | RegisteredDefect] = [
            part for part, _ in inputs.defective if (None, part.part_id) in names
        ]
        accepted += (d for d, _ in inputs.registered if (d.station_id, d.defect_id) in names)
        return inputs.protections.extend_record(record, accepted, first_version, is_overridden=True)

    async def find_blocking_defects(
        self,
        archive: Archive,
        stable: Manifest,
        candidate: Manifest,
        traced_count: int = _MAX_TRACED_DEFECT_COUNT,
    ) -> list[BlockingDefect]:
        """Return the protected defects that would pass on `candidate`, which is after `stable`.

        The first `traced_count` name their contributions. Raises UnavailableError if it cannot
        judge. A candidate with the rows of `stable` changes no verdict, so it always passes.
        """
        if candidate.row_count == 0 or candidate.rows_digest == stable.rows_digest:
            return []
        inputs = await self._read_inputs(archive)
        if not inputs.registered and not inputs.defective:
            return []
        known = self._first_patches.setdefault(archive, _FirstPatches())
        names = {b: f"part_id={part.part_id!r}" for part, b in (*inputs.good, *inputs.defective)}
        names |= {
            blob: f"defect_id={item.defect_id!r} of station_id={item.station_id!r}"
            for item, blob in inputs.registered
            if blob not in known.patches
        }
        await check_patches(archive, names)
        added_ids = await archive.fetcher.read_locally(
            read_added_ids, archive.store, stable.version, candidate.version
        )
        current = _Version(archive, self._scoring, stable)
        comparison = _Comparison(
            archive, inputs, current, _Version(archive, self._scoring, candidate)
        )
        blocks = await comparison.check_registered(known, added_ids)
        blocks += await comparison.check_evaluation_set()
        return await trace_blocks(archive, current.guarded_scorer, added_ids, blocks, traced_count)
