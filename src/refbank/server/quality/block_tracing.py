"""Names the contributions through which a protected defect would pass on a candidate."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from refbank.protocol.channels import BlockingDefect
from refbank.server.archive.archive import Archive
from refbank.server.quality.added_rows import search_rows
from refbank.server.quality.version_scorer import VersionScorer, read_patches
from refbank.vectors import Distances, VectorIds, Vectors

_BATCH_DEFECT_COUNT = 64
_MAX_ROUND_COUNT = 64
# To a patch's distance on `stable`. Normal rows come a little nearer as the bank grows.
MAX_COVER_RATIO = 0.9

_Owners = dict[range, tuple[str, str]]  # contribution and station IDs, by their vector IDs


class Block(NamedTuple):
    """A protected defect whose score on the candidate is within `threshold`."""

    defect_id: str
    station_id: str | None
    blob: str
    threshold: float


@dataclass
class _Trace:
    threshold: float
    patches: Vectors  # that exceed `threshold` on `stable`, the farthest first; at least one
    stable: Distances
    owners: _Owners = field(default_factory=dict)
    is_complete: bool = False

    def select_covering_ids(self, distances: Distances, nearest_ids: VectorIds) -> VectorIds:
        """Return none if the defect fails, or if it passes only through a higher threshold."""
        is_cover = distances <= MAX_COVER_RATIO * self.stable
        is_cover[0] |= self.stable[0] > self.threshold
        is_cover &= (nearest_ids >= 0) & (distances.max() <= self.threshold)
        covering_ids: VectorIds = nearest_ids[is_cover]
        return covering_ids


def _find_owners(archive: Archive, vector_ids: VectorIds) -> _Owners:
    owners: _Owners = {}
    for vector_id in vector_ids.tolist():
        if not any(vector_id in ids for ids in owners):
            record = archive.store.history.trace_vector(vector_id)
            assert record is not None and record.first_vector_id is not None
            receipt, start = record.receipt, record.first_vector_id
            ids = range(start, start + receipt.row_count)
            owners[ids] = receipt.contribution_id, receipt.station_id
    return owners


async def _create_trace(archive: Archive, scorer: VersionScorer, block: Block) -> _Trace:
    (patches,) = await read_patches(archive, [block.blob])
    distances, _ = await scorer.compute_distances(patches)
    indices = np.argsort(-distances)[: max(np.count_nonzero(distances > block.threshold), 1)]
    return _Trace(block.threshold, patches[indices], distances[indices])


async def _extend_traces(archive: Archive, row_ids: VectorIds, traces: list[_Trace]) -> None:
    """Name each defect's contributions, until it would fail without all the named ones."""
    for _ in range(_MAX_ROUND_COUNT):
        patches = np.concatenate([trace.patches for trace in traces])
        stable = np.concatenate([trace.stable for trace in traces])
        starts = np.cumsum([len(trace.patches) for trace in traces])[:-1]
        results = await search_rows(archive, row_ids, patches, stable)
        columns = (np.split(column, starts) for column in results)
        for trace, distances, nearest_ids in zip(traces, *columns, strict=True):
            covering_ids = trace.select_covering_ids(distances, nearest_ids)
            trace.owners |= await archive.fetcher.read_locally(_find_owners, archive, covering_ids)
            trace.is_complete = len(covering_ids) == 0
        if not (traces := [trace for trace in traces if not trace.is_complete]):
            return
        for ids in {key for trace in traces for key in trace.owners}:
            row_ids = row_ids[(row_ids < ids.start) | (row_ids >= ids.stop)]


async def trace_blocks(
    archive: Archive,
    scorer: VersionScorer,
    added_ids: VectorIds,
    blocks: Sequence[Block],
    traced_count: int,
) -> list[BlockingDefect]:
    """`scorer` is that of `stable`. Only the first `traced_count` defects name contributions."""
    traced, results = blocks[:traced_count], list[tuple[_Owners, bool]]()
    for start in range(0, len(traced), _BATCH_DEFECT_COUNT):
        batch = traced[start : start + _BATCH_DEFECT_COUNT]
        traces = [await _create_trace(archive, scorer, block) for block in batch]
        await _extend_traces(archive, added_ids, traces)
        results += ((trace.owners, trace.is_complete) for trace in traces)
    results += [({}, False)] * (len(blocks) - len(traced))
    return [
        BlockingDefect(
            defect_id=block.defect_id,
            station_id=block.station_id,
            contribution_ids=tuple(key for key, _ in owners.values()),
            contributing_station_ids=tuple(dict.fromkeys(key for _, key in owners.values())),
            is_truncated=not is_complete,
        )
        for block, (owners, is_complete) in zip(blocks, results, strict=True)
    ]
