"""The removal guard: a part passes only if it would also pass without the removed rows.

The station keeps its own list of those rows. A search only proposes a covering row for each patch,
and the station checks it against that list, so a node whose list lags cannot make a part pass.
"""

from __future__ import annotations

import dataclasses
import time
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from refbank.errors import UnavailableError
from refbank.protocol.call_options import CallOptions
from refbank.protocol.id_ranges import IdRanges
from refbank.station.calibration.held_out_parts import HeldOutParts
from refbank.station.part_type_client import PartTypeClient
from refbank.station.results import Verdict
from refbank.vectors import reshape_to_rows

REFUSAL_PREFIX = "the part passes only because of retracted or withdrawn rows"
# A node may get a list a moment after the station has it from another.
_NODE_LAG_SECONDS, _RETRY_SECONDS = 1.0, 0.1


class ListedCopies(NamedTuple):
    vector_ids: IdRanges  # the guarded rows that are not removed
    parts: HeldOutParts | None  # of the station's calibration


def _count_uncovered_patches(
    bank: PartTypeClient,
    patches: NDArray[Any],
    verdict: Verdict,
    removed_ids: IdRanges,
    options: CallOptions,
) -> int:
    """Count `patches` without a row within the verdict's threshold, other than `removed_ids`."""
    deadline = time.monotonic() + min(_NODE_LAG_SECONDS, (options.timeout_seconds or 0.0) / 2)
    while True:
        result = bank.limit_timeout(options).score_patches(
            patches, version=verdict.version, threshold=verdict.threshold, without_removed_rows=True
        )
        is_covered = result.distances <= np.float64(verdict.threshold or 0.0)
        is_removed = removed_ids.contains_ids(result.vector_ids)
        if not is_covered.all() or not is_removed.any() or time.monotonic() >= deadline:
            return int(np.count_nonzero(~is_covered | is_removed))
        patches = patches[is_removed]
        time.sleep(_RETRY_SECONDS)


def _find_background_patches(
    bank: PartTypeClient, patches: NDArray[Any], verdict: Verdict, copies: ListedCopies
) -> NDArray[np.bool_]:
    """Return which `patches` calibration parts have exactly, and have a listed copy as nearest row.

    A summary has a constant background only once, so the cluster can take it for a rare defect.
    """
    if not copies.vector_ids or copies.parts is None:
        return np.zeros(len(patches), np.bool_)
    is_background = copies.parts.find_common_patches(np.asarray(patches, np.float32))
    if is_background.any():
        rows, indices = np.unique(patches[is_background], axis=0, return_inverse=True)
        result = bank.score_patches(rows, version=verdict.version)
        is_covered = result.distances <= np.float64(verdict.threshold or 0.0)
        is_covered &= copies.vector_ids.contains_ids(result.vector_ids)
        is_background[is_background] = is_covered[indices.reshape(-1)]
    return is_background


def check_removed_rows(
    verdict: Verdict,
    part: NDArray[Any],
    removed_ids: IdRanges,
    bank: PartTypeClient,
    options: CallOptions,
    may_hold_removed_rows: Callable[[], bool],
    copies: ListedCopies,
) -> Verdict:
    """Turn a "pass" that needs one of `removed_ids` into "not_inspected".

    A patch needs another search if its nearest row is removed, or was omitted from the verdict.
    """
    assert verdict.vector_ids is not None
    is_removed = removed_ids.contains_ids(verdict.vector_ids)
    is_unproven = is_removed | (verdict.vector_ids < 0)
    try:
        if not is_unproven.any() or not (is_removed.any() or may_hold_removed_rows()):
            return verdict
        patches = reshape_to_rows(part, name="patches")
        patches = patches if is_unproven.all() else patches[is_unproven]
        if not (count := _count_uncovered_patches(bank, patches, verdict, removed_ids, options)):
            return verdict
        is_background = _find_background_patches(
            bank.limit_timeout(options), patches, verdict, copies
        )
        if is_background.any():
            others = patches[~is_background]
            count = len(others) and _count_uncovered_patches(
                bank, others, verdict, removed_ids, options
            )
            if not count:
                return verdict
        reason = (
            f"{REFUSAL_PREFIX}: without those, version={verdict.version} leaves {count} of its "
            f"patches beyond threshold={verdict.threshold:.6g}"
        )
    except UnavailableError as error:
        reason = f"cannot check the part without retracted or withdrawn rows: {error}"
    return dataclasses.replace(verdict, outcome="not_inspected", reason=reason)
