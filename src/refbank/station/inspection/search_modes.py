"""Which distances a verdict needs, and the searches for them. Every mode gives the same outcome."""

from __future__ import annotations

import dataclasses
import numbers
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from refbank.errors import InvalidInputError, UnavailableError
from refbank.protocol.call_options import CallOptions
from refbank.protocol.scores import ScoreResult
from refbank.station.calibration.calibrator import Threshold
from refbank.station.part_type_client import PartTypeClient


@dataclasses.dataclass(frozen=True)
class SearchMode:
    """The options of `Station.inspect_part`. By default, all distances are exact."""

    top_count: int | None = None
    above_threshold_only: bool = False
    exact_above_share: float | None = None

    def __post_init__(self) -> None:
        if (share := self.exact_above_share) is None:
            return
        if isinstance(share, bool) or not isinstance(share, numbers.Real) or not 0 < share <= 1:
            raise InvalidInputError(
                f"exact_above_share={share!r:.80}; expected a share of the threshold above 0 and "
                "at most 1, such as 0.7"
            )
        if self.top_count is not None or self.above_threshold_only:
            raise InvalidInputError(
                "exact_above_share gives every patch a distance, so it cannot be combined with "
                "top_count or above_threshold_only"
            )


class PartScores(NamedTuple):
    result: ScoreResult
    is_upper_bound: NDArray[np.bool_] | None = None  # only with `exact_above_share`


def _score_above_floor(
    bank: PartTypeClient,
    part: NDArray[Any],
    mode: SearchMode,
    threshold: Threshold,
    options: CallOptions,
) -> tuple[ScoreResult, float, float]:
    """Return the result, the floor that it was searched with, and its version's threshold.

    That version is not known before, so the lowest recent threshold stands in for its threshold.
    If that was too high, the search is repeated.
    """
    share = float(mode.exact_above_share or 1.0)

    def score_patches(value: float, version: int | None) -> ScoreResult:
        return bank.limit_timeout(options).score_patches(
            part,
            version=version,
            top_count=mode.top_count,
            threshold=share * value,
            with_upper_bounds=mode.exact_above_share is not None,
        )

    assumed = min([threshold.calibration.threshold, *threshold.bounds.values()])
    result = score_patches(assumed, None)
    value = threshold.compute_value(bank.limit_timeout(options), result.version)
    if value < assumed:
        result = score_patches(value, result.version)
    return result, share * min(assumed, value), value


def _flag_upper_bounds(
    bank: PartTypeClient, part: NDArray[Any], result: ScoreResult, floor: float
) -> PartScores:
    """Also make the largest distance exact, which is the part's score."""
    is_upper_bound = result.distances <= np.float64(floor)
    if not is_upper_bound.all():
        return PartScores(result, is_upper_bound)
    top = bank.score_patches(part, version=result.version, top_count=1)
    is_upper_bound = np.isnan(top.distances)
    distances = np.minimum(result.distances, np.nanmax(top.distances))
    vector_ids = np.where(is_upper_bound, result.vector_ids, top.vector_ids)
    result = dataclasses.replace(result, distances=distances, vector_ids=vector_ids)
    return PartScores(result, is_upper_bound)


def score_part(
    bank: PartTypeClient,
    part: NDArray[Any],
    mode: SearchMode,
    threshold: Threshold | None,
    options: CallOptions,
) -> PartScores:
    """Without a `threshold`, only `mode.top_count` applies."""
    has_floor = mode.exact_above_share is not None
    if threshold is not None and (mode.above_threshold_only or has_floor):
        result, floor, value = _score_above_floor(bank, part, mode, threshold, options)
        if not has_floor:
            return PartScores(result.finalize(None, value))
    else:
        result = bank.limit_timeout(options).score_patches(part, top_count=mode.top_count)
        floor = -1.0
    is_missing = np.isnan(result.distances)
    if is_missing.any() if has_floor else is_missing.all():  # NaN would be read as a pass.
        raise UnavailableError(f"version={result.version} was answered without a distance")
    if not has_floor:
        return PartScores(result)
    return _flag_upper_bounds(bank.limit_timeout(options), part, result, floor)
