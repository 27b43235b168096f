"""Measures which share of an upload will enter a full bank, where each such row evicts another."""

from __future__ import annotations

import asyncio
import math
from collections.abc import Awaitable, Callable

import numpy as np

from refbank.banks.costs import PROBE_COUNT, SAMPLE_COUNT, estimate_entering_share
from refbank.errors import RefbankError
from refbank.protocol.call_options import CallOptions
from refbank.protocol.messages import Credential, PartType
from refbank.protocol.scores import ScoreQuery, ScoreResult
from refbank.scoring.scorer import create_node_query
from refbank.server.archive.archive import Archive
from refbank.vectors import Vectors

ScoreBank = Callable[[PartType, ScoreQuery, Vectors, None, CallOptions], Awaitable[ScoreResult]]

_SEARCH_TIMEOUT_SECONDS = 5.0
_SEARCH_OPTIONS = CallOptions(
    "background", caller=Credential(credential_id="admission", role="node", subject="admission")
)


def select_sample_indices(row_count: int) -> np.ndarray:
    return np.random.default_rng(0).permutation(row_count)[:SAMPLE_COUNT]


async def measure_entering_share(
    archive: Archive, score_bank: ScoreBank, head_digest: str, sample: Vectors, row_count: int
) -> float:
    """`sample` has random rows of an upload of `row_count` rows. NaN if no replica answers.

    A sample of the bank would not do: its distances exceed the bank's separation for any row.
    """
    try:
        async with asyncio.timeout(_SEARCH_TIMEOUT_SECONDS):
            manifest = await archive.read_manifest(head_digest)
            probes = sample[:PROBE_COUNT]
            result = await score_bank(
                archive.part_type,
                create_node_query(archive.part_type),
                probes,
                None,
                _SEARCH_OPTIONS,
            )
    except (RefbankError, TimeoutError):
        return math.nan
    threshold = (1 + manifest.epsilon) * (manifest.separation or 0.0)
    return await asyncio.to_thread(
        estimate_entering_share, sample, row_count, result.distances, threshold
    )
