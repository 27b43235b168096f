"""The promotion gate: no registered defect that fails on `stable` may pass on a candidate.

A patch's distance to the candidate is taken as the smaller of those to `stable`, without its
removed rows, and to the rows that the candidate adds. Ignoring the rows that it has evicted only
makes a defect pass sooner. See journal/promotion-gate.md.
"""

from __future__ import annotations

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple
from weakref import WeakKeyDictionary

import numpy as np

from refbank.errors import UnavailableError
from refbank.protocol.channels import BlockingDefect
from refbank.protocol.evaluation import DEFAULT_FALSE_REJECT_RATE, RegisteredDefect
from refbank.protocol.manifests import Manifest
from refbank.protocol.records import LedgerRecord, StoredPart, has_defects
from refbank.server.archive.archive import Archive
from refbank.server.ingest.record_set import RecordSet
from refbank.server.quality.added_rows import read_added_ids, search_rows
from refbank.server.quality.evaluation_set import select_parts
from refbank.server.quality.metrics import compute_threshold, compute_threshold_rank
from refbank.server.quality.registrations import Registrations, format_defect_key
from refbank.server.quality.version_scorer import (
    PartScore,
    VersionScorer,
    check_patches,
    read_patches,
)
from refbank.server.review.ledger_view import LedgerView, read_tail
from refbank.server.scoring.service import ScoringService
from refbank.vectors import Distances, VectorIds, Vectors

_RETRY_SECONDS = 30.0
_BATCH_PART_COUNT = 32  # whose patches are in memory at once
_BATCH_DEFECT_COUNT = 512
_TRACED_DEFECT_COUNT = 32
_MAX_TRACE_ROUND_COUNT = 8
# To a patch's distance on `stable`. Normal rows come a little nearer as the bank grows.
_MAX_COVER_RATIO = 0.9


class _Distances(NamedTuple):
    """Of one part's patches."""

    patches: Vectors
    stable: Distances
    stable_ids: VectorIds
    candidate: Distances


class _Block(NamedTuple):
    """A defect, with the patches that make it fail on `stable`, the farthest first."""

    defect_id: str
    station_id: str | None
    threshold: float
    patches: Vectors
    stable: Distances


@dataclass
class _FirstPatches:
    """While a defect's first patch stays beyond the cap, nothing else of it needs a search."""

    patches: dict[str, Vectors] = field(default_factory=dict)  # by blob
    # Lower bounds on their distances, by version digest and blob. Removals only raise distances.
    bounds: dict[str, dict[str, float]] = field(default_factory=dict)


def _has_both_labels(latest: Mapping[str, LedgerRecord]) -> bool:
    """Without a good part, the evaluation set has no threshold."""
    return len({r.value.label for r in latest.values() if isinstance(r.value, StoredPart)}) == 2


def _create_block(
    defect_id: str, station_id: str | None, threshold: float, distances: _Distances
) -> _Block:
    indices = np.argsort(-distances.stable)[: np.count_nonzero(distances.stable > threshold)]
    patches, stable = distances.patches[indices], distances.stable[indices]
    return _Block(defect_id, station_id, threshold, patches, stable)


class _Comparison:
    """One candidate against `stable`."""

    def __init__(
        self, archive: Archive, scoring: ScoringService, stable: Manifest, added_ids: VectorIds
    ) -> None:
        self._archive, self._stable_version, self._added_ids = archive, stable.version, added_ids
        self._published_scorer = VersionScorer(
            scoring, archive, stable, retry_seconds=_RETRY_SECONDS
        )
        self._scorer = VersionScorer(
            scoring, archive, stable, retry_seconds=_RETRY_SECONDS, without_removed_rows=True
        )

    async def _search_added(self, patches: Sequence[Vectors], bounds: list[float]) -> Distances:
        """Return the distances of single patches to the candidate, given those to `stable`."""
        rows = np.concatenate(patches)
        return (await search_rows(self._archive, self._added_ids, rows, np.array(bounds)))[0]

    async def _compute_distances(self, blobs: Sequence[str]) -> list[_Distances]:
        parts = await read_patches(self._archive, blobs)
        patches, starts = np.concatenate(parts), np.cumsum([len(part) for part in parts])[:-1]
        stable, stable_ids = await self._scorer.compute_distances(patches)
        candidate, _ = await search_rows(self._archive, self._added_ids, patches, stable)
        columns = (np.split(column, starts) for column in (stable, stable_ids, candidate))
        return [_Distances(*values) for values in zip(parts, *columns, strict=True)]

    async def _check_not_removed(self, nearest_ids: Sequence[VectorIds]) -> None:
        """Raise if the scoring node has not yet learned of the removal of a nearest row."""
        ids = np.unique(np.concatenate(nearest_ids))
        ids, tail = ids[ids >= 0], await read_tail(self._archive)
        live_ids = await self._archive.fetcher.read_locally(
            lambda: LedgerView(self._archive, tail).select_live_ids(ids)
        )
        if len(live_ids) < len(ids):
            raise UnavailableError(
                f"a replica of part_type={self._archive.name!r} lacks the newest removals"
            )

    # Stations' defects

    async def _select_suspects(
        self,
        caps: dict[str, float],
        known: _FirstPatches,
        stable_digest: str,
        candidate_digest: str,
    ) -> set[str]:
        """Return the blobs whose first patch may come within its cap, and update `known`."""
        patches = {blob: known.patches[blob] for blob in caps.keys() & known.patches.keys()}
        unread = list(caps.keys() - patches.keys())
        for start in range(0, len(unread), _BATCH_DEFECT_COUNT):
            blobs = unread[start : start + _BATCH_DEFECT_COUNT]
            rows = await read_patches(self._archive, blobs)
            patches |= {blob: item[:1].copy() for blob, item in zip(blobs, rows, strict=True)}
        bounds = {b: v for b, v in known.bounds.get(stable_digest, {}).items() if b in caps}
        if unknown := [blob for blob, cap in caps.items() if bounds.get(blob, 0.0) <= cap]:
            first_patches = np.concatenate([patches[blob] for blob in unknown])
            distances, _ = await self._scorer.compute_distances(first_patches)
            bounds |= zip(unknown, distances.tolist(), strict=True)
        distances = await self._search_added([patches[b] for b in bounds], list(bounds.values()))
        lowered = dict(zip(bounds, distances.tolist(), strict=True))
        known.patches, known.bounds = patches, {stable_digest: bounds, candidate_digest: lowered}
        return {blob for blob, cap in caps.items() if lowered[blob] <= cap}

    async def check_defects(
        self,
        defects: Sequence[tuple[RegisteredDefect, str]],
        known: _FirstPatches,
        stable_digest: str,
        candidate_digest: str,
    ) -> list[_Block]:
        caps: dict[str, float] = {}
        for defect, blob in defects:  # Stations can share a defect's patches.
            caps[blob] = max(defect.threshold_cap, caps.get(blob, 0.0))
        suspect_blobs = await self._select_suspects(caps, known, stable_digest, candidate_digest)
        suspects, blocks = [pair for pair in defects if pair[1] in suspect_blobs], []
        for start in range(0, len(suspects), _BATCH_DEFECT_COUNT):
            batch = suspects[start : start + _BATCH_DEFECT_COUNT]
            parts = await self._compute_distances([blob for _, blob in batch])
            await self._check_not_removed([part.stable_ids for part in parts])
            for (defect, _), part in zip(batch, parts, strict=True):
                # The cap cannot protect a defect that is already within it.
                score, cap = part.stable.max(), defect.threshold_cap
                threshold = cap if score > cap else defect.threshold
                if score > threshold >= part.candidate.max():
                    blocks.append(
                        _create_block(defect.defect_id, defect.station_id, threshold, part)
                    )
        return blocks

    # The evaluation set

    async def _score_parts(
        self, blobs: Sequence[str], *, with_removed_rows: bool = False
    ) -> dict[str, PartScore]:
        scores: dict[str, PartScore] = {}
        scorer = self._published_scorer if with_removed_rows else self._scorer
        await scorer.score_parts(list(set(blobs)), scores.__setitem__)
        return scores

    async def _score_defective_parts(self, blobs: Sequence[str]) -> dict[str, PartScore]:
        """After a removal, only the nearest rows of all patches show that the scorer knows it."""
        tail, history = await read_tail(self._archive), self._archive.store.history
        if not tail.list_removals() and history.retracted_version <= self._stable_version:
            return await self._score_parts(blobs)
        scores, nearest_ids = dict[str, PartScore](), list[VectorIds]()
        for blob in dict.fromkeys(blobs):
            (patches,) = await read_patches(self._archive, [blob])
            distances, ids = await self._scorer.compute_distances(patches)
            scores[blob] = PartScore(float(distances.max()), patches[[distances.argmax()]])
            nearest_ids.append(ids)
        await self._check_not_removed(nearest_ids)
        return scores

    async def _select_thresholds(
        self, defect_scores: Mapping[str, float], good: Sequence[tuple[float, str]]
    ) -> dict[str, float]:
        """Return each defect's threshold on `stable`, given the scores without removed rows.

        A removal near a good part raises that part's score, since `stable` lacks the merge's
        repair. A defect within the raised threshold keeps that of `stable` as it was published.
        """
        raised = published = compute_threshold([s for s, _ in good], DEFAULT_FALSE_REJECT_RATE)
        if min(defect_scores.values()) <= raised:
            scores = await self._score_parts([blob for _, blob in good], with_removed_rows=True)
            good_scores = [scores[blob].score for _, blob in good]
            published = compute_threshold(good_scores, DEFAULT_FALSE_REJECT_RATE)
        return {b: raised if score > raised else published for b, score in defect_scores.items()}

    async def _compute_candidate_threshold(
        self, good: Sequence[tuple[float, str]], sufficient: float
    ) -> float:
        """Return the candidate's threshold, or a lower bound on it of at least `sufficient`.

        `good` has the good parts' scores on `stable`, which bound those on the candidate.
        """
        rank, scores = compute_threshold_rank(len(good), DEFAULT_FALSE_REJECT_RATE), list[float]()
        remaining, threshold = sorted(good, reverse=True), -math.inf
        while remaining and threshold < min(remaining[0][0], sufficient):
            batch, remaining = remaining[:_BATCH_PART_COUNT], remaining[_BATCH_PART_COUNT:]
            parts = await self._compute_distances([blob for _, blob in batch])
            scores += (part.candidate.max() for part in parts)
            threshold = sorted(scores)[-rank] if len(scores) >= rank else threshold
        return threshold

    async def check_evaluation_set(self, parts: Sequence[tuple[StoredPart, str]]) -> list[_Block]:
        """Each version has its own threshold, from the good parts, as in `evaluate_version`."""
        defective = [(part, blob) for part, blob in parts if part.label == "defective"]
        scores = await self._score_defective_parts([blob for _, blob in defective])
        distances = await self._search_added(
            [item.farthest_patch for item in scores.values()],
            [item.score for item in scores.values()],
        )
        lowered = dict(zip(scores, distances.tolist(), strict=True))
        if not (affected := {b: s.score for b, s in scores.items() if lowered[b] < s.score}):
            return []
        good_blobs = [blob for part, blob in parts if part.label == "good"]
        good_scores = await self._score_parts(good_blobs)
        good = [(good_scores[blob].score, blob) for blob in good_blobs]
        if math.isinf(good[0][0]):  # `stable` is empty, so it passes no defect.
            threshold = await self._compute_candidate_threshold(good, math.inf)
            thresholds = dict.fromkeys(affected, threshold)
        else:
            thresholds = await self._select_thresholds(affected, good)
        suspects = [
            (part, blob)
            for part, blob in defective
            if blob in affected and affected[blob] > thresholds[blob] >= lowered[blob]
        ]
        blocks: list[tuple[float, _Block]] = []
        for start in range(0, len(suspects), _BATCH_PART_COUNT):
            batch = suspects[start : start + _BATCH_PART_COUNT]
            results = await self._compute_distances([blob for _, blob in batch])
            await self._check_not_removed([result.stable_ids for result in results])
            blocks += (
                (score, _create_block(part.part_id, None, thresholds[blob], result))
                for (part, blob), result in zip(batch, results, strict=True)
                if (score := result.candidate.max()) <= thresholds[blob]
            )
        if not blocks:
            return []
        threshold = await self._compute_candidate_threshold(good, max(s for s, _ in blocks))
        return [block for score, block in blocks if score <= threshold]

    # The contributions to name

    def _trace_rows(self, vector_ids: VectorIds) -> dict[range, tuple[str, str]]:
        """Return the ID and station of the rows' contributions, by their vector IDs."""
        owners: dict[range, tuple[str, str]] = {}
        for vector_id in vector_ids.tolist():
            if not any(vector_id in ids for ids in owners):
                record = self._archive.store.history.trace_vector(vector_id)
                assert record is not None and record.first_vector_id is not None
                receipt, start = record.receipt, record.first_vector_id
                ids = range(start, start + receipt.row_count)
                owners[ids] = receipt.contribution_id, receipt.station_id
        return owners

    async def trace_blocks(self, blocks: Sequence[_Block]) -> list[BlockingDefect]:
        """Name each defect's contributions, until it would fail without all the named ones."""
        owners, row_ids = [dict[range, tuple[str, str]]() for _ in blocks], self._added_ids
        indices = list(range(min(len(blocks), _TRACED_DEFECT_COUNT)))
        for _ in range(_MAX_TRACE_ROUND_COUNT):
            if not indices:
                break
            patches = np.concatenate([blocks[index].patches for index in indices])
            stable = np.concatenate([blocks[index].stable for index in indices])
            starts = np.cumsum([len(blocks[index].patches) for index in indices])[:-1]
            results = await search_rows(self._archive, row_ids, patches, stable)
            columns, passing_indices = (np.split(column, starts) for column in results), []
            for index, distances, ids in zip(indices, *columns, strict=True):
                if distances.max() <= blocks[index].threshold:
                    is_cover = distances <= _MAX_COVER_RATIO * blocks[index].stable
                    is_cover[0] = True
                    read_locally = self._archive.fetcher.read_locally
                    owners[index] |= await read_locally(self._trace_rows, ids[is_cover])
                    passing_indices.append(index)
            indices = passing_indices
            for ids_range in {key for index in indices for key in owners[index]}:
                row_ids = row_ids[(row_ids < ids_range.start) | (row_ids >= ids_range.stop)]
        return [
            BlockingDefect(
                defect_id=block.defect_id,
                station_id=block.station_id,
                contribution_ids=tuple(key for key, _ in named.values()),
                contributing_station_ids=tuple(dict.fromkeys(key for _, key in named.values())),
            )
            for block, named in zip(blocks, owners, strict=True)
        ]


class PromotionGate:
    """Both methods read the registrations from a quorum."""

    def __init__(self, registrations: Registrations, scoring: ScoringService) -> None:
        self._registrations, self._scoring = registrations, scoring
        self._first_patches = WeakKeyDictionary[Archive, _FirstPatches]()

    async def _read_registered(
        self, archive: Archive
    ) -> tuple[list[tuple[RegisteredDefect, str]], list[tuple[StoredPart, str]]]:
        """Return the defects and the evaluation parts that the gate uses, with their blobs."""
        latest = await RecordSet(archive).read_latest()
        defects = [
            (item, str(latest[format_defect_key(item.station_id, item.defect_id)].blob))
            for item in await self._registrations.list_defects(latest)
            if item.is_active
        ]
        if not defects:
            self._first_patches.pop(archive, None)
        return defects, select_parts(latest) if _has_both_labels(latest) else []

    async def has_registrations(self, archive: Archive) -> bool:
        latest = await RecordSet(archive).read_latest()
        return has_defects(latest.values())

    async def find_blocking_defects(
        self, archive: Archive, stable: Manifest, candidate: Manifest
    ) -> list[BlockingDefect]:
        """Return the defects that fail on `stable` and would pass on the later `candidate`.

        Only the first ones name their contributions. Raises UnavailableError if it cannot judge.
        """
        defects, parts = await self._read_registered(archive)
        if not defects and not parts:
            return []
        added_ids = await archive.fetcher.read_locally(
            read_added_ids, archive.store, stable.version, candidate.version
        )
        if len(added_ids) == 0:
            return []
        known = self._first_patches.setdefault(archive, _FirstPatches())
        names = {blob: f"part_id={part.part_id!r}" for part, blob in parts}
        names |= {
            blob: f"defect_id={item.defect_id!r} of station_id={item.station_id!r}"
            for item, blob in defects
            if blob not in known.patches
        }
        await check_patches(archive, names)
        comparison, blocks = _Comparison(archive, self._scoring, stable, added_ids), list[_Block]()
        if defects:
            blocks += await comparison.check_defects(
                defects, known, stable.digest, candidate.digest
            )
        if parts:
            blocks += await comparison.check_evaluation_set(parts)
        return await comparison.trace_blocks(blocks)
