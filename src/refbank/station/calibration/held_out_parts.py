"""The calibration parts on disk, and their exact threshold on each version."""

from __future__ import annotations

import logging
import secrets
import threading
from collections.abc import Iterable
from pathlib import Path

import msgspec
import numpy as np
from blake3 import blake3
from numpy.typing import ArrayLike, NDArray

from refbank.errors import UnavailableError
from refbank.station.calibration.part_model import fit_part_model, summarize_part
from refbank.station.calibration.part_shapes import check_grid_width, convert_to_part
from refbank.station.calibration.threshold_rule import (
    Calibration,
    compute_threshold_rank,
    find_high_scores,
)
from refbank.station.part_type_client import REQUEST_PATCH_COUNT, PartTypeClient
from refbank.system.files import AtomicFile
from refbank.vectors import Vectors, convert_to_rows

_FIRST_ROUND_PATCH_COUNT = 200
_SAMPLE_SPARE_PART_COUNT = 49  # beyond the parts that score at least the threshold
_SAMPLE_PATCHES_PER_PART = 4
_NEGLIGIBLE_EXCESS = 0.02

logger = logging.getLogger(__name__)


class PartsFile(msgspec.Struct, frozen=True, kw_only=True):
    """Describes a file of raw float32 rows: the patches of all held-out parts."""

    name: str
    digest: str
    dimension: int
    patch_counts: list[int]


def write_parts(
    directory: Path, parts: Iterable[ArrayLike], dimension: int, min_patch_count: int | None
) -> PartsFile:
    file, hasher, patch_counts, shapes = AtomicFile(directory), blake3(), [], {}
    try:
        for index, value in enumerate(parts):
            name = f"normal_parts[{index}]"
            part = convert_to_part(value, name)
            rows, shapes[name] = convert_to_rows(part, dimension, name=name), part.shape
            file.write(rows.data.cast("B"))
            hasher.update(rows.data.cast("B"))
            patch_counts.append(len(rows))
        part_patch_count = min_patch_count or min(patch_counts, default=0)
        for name, shape in shapes.items():
            check_grid_width(shape, part_patch_count, name)
        name = f"{secrets.token_hex(8)}.parts"
        file.commit(directory / name)
    finally:
        file.discard()
    return PartsFile(
        name=name, digest=hasher.hexdigest(), dimension=dimension, patch_counts=patch_counts
    )


class HeldOutParts:
    """Computes the exact threshold on each version while rescoring few patches.

    A patch's last distance is an upper bound for as long as its nearest row stays in the bank.
    Only the patches whose bound exceeds the threshold can change it.
    """

    def __init__(
        self,
        directory: Path,
        file: PartsFile,
        false_reject_rate: float,
        exclude_outliers: bool,
        stored: Calibration | None = None,
    ) -> None:
        """Unless `stored` lists the outliers, the next calibration finds them for good."""
        compute_threshold_rank(len(file.patch_counts), false_reject_rate)  # refuses too few parts
        self.file, self._false_reject_rate = file, false_reject_rate
        self._exclude_outliers, self._is_stored = exclude_outliers, stored is not None
        self._outlier_indices: list[int] | None = None
        if stored is not None and stored.expected_reject_rate is not None:
            self._outlier_indices = stored.outlier_indices
        shape = (sum(file.patch_counts), file.dimension)
        self._patches = np.memmap(directory / file.name, np.float32, "r", shape=shape)
        self._starts = np.cumsum([0, *file.patch_counts[:-1]])
        self._bounds = np.full(shape[0], np.inf, np.float32)
        self._vector_ids = np.full(shape[0], -1, np.int64)
        self._bounds_version: tuple[int, str] | None = None
        summaries = [summarize_part(part) for part in np.split(self._patches, self._starts[1:])]
        self.model = fit_part_model(summaries, exclude_outliers)
        self._is_unlike = np.array([bool(self.model.find_difference(item)) for item in summaries])

    def _list_included_indices(self) -> NDArray[np.intp]:
        return np.delete(np.arange(len(self._starts)), self._outlier_indices or [])

    def _compute_rank(self) -> int:
        outlier_count = len(self._outlier_indices or ())
        return compute_threshold_rank(len(self._starts), self._false_reject_rate, outlier_count)

    def count_parts_in_bank(self) -> int:
        return int(np.count_nonzero(np.minimum.reduceat(self._bounds, self._starts) == 0))

    def select_sample_indices(self) -> list[list[int]]:
        """Return the farthest patches of the highest-scoring parts; a short part repeats them."""
        bounds = np.split(self._bounds, self._starts[1:])
        included = self._list_included_indices()
        order = included[np.argsort(-np.maximum.reduceat(self._bounds, self._starts)[included])]
        return [
            np.resize(self._starts[i] + np.argsort(-bounds[i]), _SAMPLE_PATCHES_PER_PART).tolist()
            for i in order[: self._compute_rank() + _SAMPLE_SPARE_PART_COUNT]
        ]

    def read_sample(self, indices: list[list[int]]) -> Vectors:
        return np.asarray(self._patches[np.array(indices)])

    def _invalidate_bounds(self, bank: PartTypeClient, version: int) -> None:
        previous = self._bounds_version
        if previous is None or previous[0] == version:
            return
        is_stale = np.ones(len(self._bounds), np.bool_)
        try:
            bank.client.check_reachability(bank.part_type, timeout_seconds=bank.timeout_seconds)
            if bank.has_version(*previous):
                is_stale = np.isin(self._vector_ids, bank.list_removed_ids(previous[0], version))
        except UnavailableError as error:  # A plant that is cut off can still score.
            logger.info("rescoring all held-out parts: %s", error)
        self._bounds[is_stale] = np.inf

    def _score_patches(
        self,
        bank: PartTypeClient,
        indices: NDArray[np.intp],
        version: int,
        stopping: threading.Event,
    ) -> None:
        for start in range(0, len(indices), REQUEST_PATCH_COUNT):
            if stopping.is_set():
                raise UnavailableError("the Station was closed during the calibration")
            batch = indices[start : start + REQUEST_PATCH_COUNT]
            result = bank.score_background_patches(self._patches[batch], version)
            self._bounds[batch], self._vector_ids[batch] = result.distances, result.vector_ids

    def _find_outliers(self) -> list[int]:
        """All bounds must be exact. A blank frame scores low, and would distort the quantiles."""
        is_outlier, scores = self._is_unlike.copy(), np.maximum.reduceat(self._bounds, self._starts)
        is_outlier[~self._is_unlike] = find_high_scores(scores[~self._is_unlike])
        indices: list[int] = np.flatnonzero(is_outlier).tolist()
        count, rate = len(scores), self._false_reject_rate
        inclusive = np.sort(scores)[-compute_threshold_rank(count, rate)]
        exclusive = np.sort(scores[~is_outlier])[-compute_threshold_rank(count, rate, len(indices))]
        is_raised = inclusive > (1 + _NEGLIGIBLE_EXCESS) * exclusive
        if is_raised and not self._exclude_outliers:
            logger.warning(
                "with exclude_outliers=False, the calibration parts %s raise the threshold from "
                "%.4g to %.4g, and defects that score in between pass",
                *(indices, exclusive, inclusive),
            )
        # An upgrade keeps a threshold that its outliers hardly raise.
        return indices if self._exclude_outliers and (is_raised or not self._is_stored) else []

    def compute_calibration(self, bank: PartTypeClient, stopping: threading.Event) -> Calibration:
        """Calibrate on the version that a live part would be scored on now."""
        probe = bank.score_background_patches(self._patches[:1])
        self._invalidate_bounds(bank, probe.version)
        self._bounds_version = (probe.version, probe.digest)
        is_pending = np.ones(len(self._bounds), np.bool_)  # The bound may not be exact.
        if self._outlier_indices is None:
            self._score_patches(bank, np.arange(len(self._bounds)), probe.version, stopping)
            self._outlier_indices, is_pending[:] = self._find_outliers(), False
        part_count, included = len(self._starts), self._list_included_indices()
        is_pending &= np.repeat(np.isin(np.arange(part_count), included), self.file.patch_counts)
        rank, round_size = self._compute_rank(), _FIRST_ROUND_PATCH_COUNT
        while True:
            # A lower bound on the threshold, which is exact once no other bound exceeds it.
            scores = np.maximum.reduceat(np.where(is_pending, 0, self._bounds), self._starts)
            threshold = float(np.sort(scores[included])[-rank])
            indices = np.flatnonzero(is_pending & (self._bounds > threshold))
            if len(indices) == 0:
                break
            count = round_size + int(np.isinf(self._bounds[indices]).sum())
            indices = np.sort(indices[np.argsort(self._bounds[indices])[-count:]])
            self._score_patches(bank, indices, probe.version, stopping)
            is_pending[indices] = False
            round_size *= 2
        return Calibration(
            threshold=threshold,
            version=probe.version,
            false_reject_rate=self._false_reject_rate,
            part_count=part_count,
            outlier_indices=list(self._outlier_indices),
            expected_reject_rate=(rank + len(self._outlier_indices)) / (part_count + 1),
            exclude_outliers=self._exclude_outliers,
        )
