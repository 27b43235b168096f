"""Scores stored patches on one version, behind the live parts of the nodes that hold it."""

from __future__ import annotations

from collections.abc import Awaitable, Callable, Collection, Mapping, Sequence
from weakref import WeakKeyDictionary

import numpy as np

from refbank.banks.contributions import read_contribution
from refbank.concurrency import gather_or_cancel, retry_while_unavailable
from refbank.errors import OverloadedError, UnavailableError
from refbank.protocol.call_options import CallOptions
from refbank.protocol.manifests import Manifest
from refbank.protocol.messages import Credential
from refbank.protocol.scores import ScoreResult
from refbank.scoring.scorer import create_node_query
from refbank.server.archive.archive import Archive
from refbank.server.scoring.service import ScoringService
from refbank.vectors import Distances, VectorIds, Vectors

_OPTIONS = CallOptions(
    "background", caller=Credential(credential_id="evaluation", role="node", subject="evaluation")
)
_REQUEST_PATCH_COUNT = 4096
_CONCURRENT_REQUEST_COUNT = 4
_CACHED_VERSION_COUNT = 6
_SAMPLE_PATCH_COUNT = 64
# By version digest and blob. An interrupted call continues, and a candidate's scores are there
# once it has become `stable`.
_PART_SCORES = WeakKeyDictionary[Archive, dict[str, dict[str, float]]]()


async def check_patches(archive: Archive, names: Mapping[str, str]) -> None:
    """Fetch the blobs that are the keys of `names`, or name one that every node has lost."""
    if lost := await archive.fetch_record_blobs(list(names)):
        raise UnavailableError(
            f"no node has the patches of {names[lost[0]]} of part_type={archive.name!r}; add them "
            "again, or remove the part or dismiss the defect"
        )


async def read_patches(archive: Archive, blobs: Sequence[str]) -> list[Vectors]:
    await archive.fetcher.fetch_blobs(blobs)
    return await archive.fetcher.read_locally(
        lambda: [np.ascontiguousarray(read_contribution(archive.store.blobs, b)) for b in blobs]
    )


class VersionScorer:
    """Its methods raise UnavailableError if one request fails for `retry_seconds`."""

    def __init__(
        self,
        scoring: ScoringService,
        archive: Archive,
        manifest: Manifest,
        *,
        retry_seconds: float,
        without_removed_rows: bool = False,
    ) -> None:
        self._scoring, self._archive, self._manifest = scoring, archive, manifest
        self._retry_seconds, self._without_removed_rows = retry_seconds, without_removed_rows

    async def _score_patches(self, patches: Vectors, top_count: int | None) -> ScoreResult:
        manifest, part_type = self._manifest, self._archive.part_type
        if manifest.row_count == 0:
            distances, vector_ids = np.full(len(patches), np.inf), np.full(len(patches), -1)
            return ScoreResult(manifest.version, manifest.digest, distances, vector_ids)
        query = create_node_query(
            part_type,
            version=manifest.version,
            top_count=top_count,
            without_removed_rows=self._without_removed_rows,
        )

        async def request_scores() -> ScoreResult:
            try:
                # With false distances, a scoring-only node could have any version promoted.
                return await self._scoring.score_bank(
                    part_type, query, patches, None, _OPTIONS, is_storage_only=True
                )
            except OverloadedError:
                raise
            except UnavailableError:  # No storage node's replica holds that version.
                pass
            return await self._scoring.score_old_version(part_type, query, patches, None, _OPTIONS)

        scores = await retry_while_unavailable(request_scores, self._retry_seconds)
        return scores.finalize(top_count)

    async def compute_distances(self, patches: Vectors) -> tuple[Distances, VectorIds]:
        """Return each patch's distance, rounded as in a verdict, and its nearest row."""
        distances, vector_ids = np.empty(len(patches)), np.empty(len(patches), np.int64)

        async def score_range(index: int) -> None:
            rows = slice(index * _REQUEST_PATCH_COUNT, (index + 1) * _REQUEST_PATCH_COUNT)
            result = await self._score_patches(patches[rows], None)
            distances[rows], vector_ids[rows] = result.distances, result.vector_ids

        await _run_concurrently(score_range, -(-len(patches) // _REQUEST_PATCH_COUNT))
        return distances, vector_ids

    async def score_parts(self, blobs: Collection[str]) -> dict[str, float]:
        """Return the score of each blob, which holds the patches of one part."""
        assert not self._without_removed_rows  # Those scores change with each removal.
        cache, digest = _PART_SCORES.setdefault(self._archive, {}), self._manifest.digest
        scores = cache[digest] = cache.pop(digest, {})
        if len(cache) > _CACHED_VERSION_COUNT:
            del cache[next(iter(cache))]
        missing = list(set(blobs) - scores.keys())

        async def score_part(index: int) -> None:
            if (blob := missing[index]) not in scores:  # A concurrent call may have scored it.
                (patches,) = await read_patches(self._archive, [blob])
                scores[blob] = float(np.nanmax((await self._score_patches(patches, 1)).distances))

        await _run_concurrently(score_part, len(missing))
        return {blob: scores[blob] for blob in blobs}

    async def find_equal_rows(self, blobs: Sequence[str]) -> list[set[int]]:
        """Return for each part the bank rows that equal one of an even sample of its patches."""
        vector_ids: list[set[int]] = [set() for _ in blobs]

        async def score_sample(index: int) -> None:
            (patches,) = await read_patches(self._archive, [blobs[index]])
            step = -(-len(patches) // _SAMPLE_PATCH_COUNT)
            result = await self._score_patches(np.ascontiguousarray(patches[::step]), None)
            vector_ids[index].update(result.vector_ids[result.distances == 0].tolist())

        await _run_concurrently(score_sample, len(blobs))
        return vector_ids


async def _run_concurrently(function: Callable[[int], Awaitable[None]], count: int) -> None:
    remaining = iter(range(count))

    async def run_remaining() -> None:
        for index in remaining:
            await function(index)

    await gather_or_cancel(run_remaining() for _ in range(min(count, _CONCURRENT_REQUEST_COUNT)))
