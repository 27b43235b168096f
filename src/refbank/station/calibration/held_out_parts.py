"""The calibration parts: which of them are accepted, and their exact threshold on each version."""

from __future__ import annotations

import dataclasses
import functools
import logging
import math
import threading
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from refbank.errors import UnavailableError
from refbank.protocol.outlier_rule import find_high_scores
from refbank.station.calibration.image_limits import fit_image_limits
from refbank.station.calibration.part_model import (
    PartModel,
    find_unlike_minority,
    fit_part_model,
    summarize_part,
)
from refbank.station.calibration.parts_file import PartsFile, PartsReader
from refbank.station.calibration.repeated_images import has_too_few_images
from refbank.station.calibration.sensitivity import create_novel_patches, is_threshold_insensitive
from refbank.station.calibration.sparse_bank import (
    is_bank_sparse,
    is_uncovered_blank,
    measure_probes,
)
from refbank.station.calibration.threshold_rule import (
    Calibration,
    compute_threshold_rank,
    count_late_outliers,
    count_required_scores,
)
from refbank.station.calibration.young_bank import (
    FarthestPatches,
    is_bank_young,
    select_farthest_patches,
    select_part_indices,
)
from refbank.station.part_type_client import REQUEST_PATCH_COUNT, PartTypeClient
from refbank.vectors import Vectors

_FIRST_ROUND_PATCH_COUNT = 200
_SAMPLE_SPARE_PART_COUNT = 49  # beyond the parts that score at least the threshold
_SAMPLE_PATCHES_PER_PART = 4
_NEGLIGIBLE_EXCESS = 0.02
_MAX_COPY_DISTANCE = 0.3  # between the patches of two images of one part, in median bank distances
_MANIFEST_TIMEOUT_SECONDS = 5.0
# Among so many parts a missing kind of patch recurs, and shuffled patches only add false refusals.
_MIN_RECURRING_PART_COUNT = 50
_MIN_COMMON_PART_COUNT = 3  # One or two parts may be images of a defect.

logger = logging.getLogger(__name__)


def check_not_stopping(stopping: threading.Event) -> None:
    if stopping.is_set():
        raise UnavailableError("the Station was closed during the calibration")


def _is_full(bank: PartTypeClient, version: int) -> bool:
    """Return False if that is unknown: a replica calibrates without the cluster."""
    client, seconds = bank.client, min(bank.timeout_seconds, _MANIFEST_TIMEOUT_SECONDS)
    try:
        manifest = client.get_manifest(bank.part_type, version, timeout_seconds=seconds)
    except UnavailableError:
        return False
    return manifest.row_count >= manifest.capacity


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
        """Unless `stored` lists the outliers, the next calibration finds them."""
        compute_threshold_rank(len(file.patch_counts), false_reject_rate)  # refuses too few parts
        self.file, self._false_reject_rate = file, false_reject_rate
        self._exclude_outliers, self._is_stored = exclude_outliers, stored is not None
        self._outlier_indices: list[int] | None = None
        if stored is not None and stored.expected_reject_rate is not None:
            self._outlier_indices = stored.outlier_indices
        self._late_indices = [] if stored is None else stored.late_outlier_indices
        self._has_young_bank = None if stored is None else stored.has_young_bank
        self.are_copies = False  # of one or two images, which counts as a young bank
        self._reader, row_count = PartsReader(directory, file), sum(file.patch_counts)
        self._starts = np.cumsum([0, *file.patch_counts[:-1]])
        self._bounds = np.full(row_count, np.inf, np.float32)
        self._vector_ids = np.full(row_count, -1, np.int64)
        self._bounds_version: tuple[int, str] | None = None
        self._summaries = [
            summarize_part(
                self._reader.read_rows(self._list_row_indices(index)), file.images.get(index)
            )
            for index in range(len(self._starts))
        ]
        self._image_limits = fit_image_limits(list(file.images.values()), exclude_outliers)
        self.model = self._fit_model()

    def _fit_model(self) -> PartModel:
        summaries = [self._summaries[index] for index in self._list_included_indices()]
        model = fit_part_model(summaries, self._exclude_outliers)
        return dataclasses.replace(model, image_limits=self._image_limits)

    def _set_outliers(self, indices: list[int]) -> None:
        if indices != self._outlier_indices:
            self._outlier_indices = indices
            self.model = self._fit_model()

    def _find_unlike_parts(self) -> NDArray[np.bool_]:
        return np.array([self.model.is_outlier(summary) for summary in self._summaries])

    def _list_row_indices(self, part_index: int) -> NDArray[np.intp]:
        return np.arange(self.file.patch_counts[part_index]) + int(self._starts[part_index])

    def _list_included_indices(self) -> NDArray[np.intp]:
        return np.delete(np.arange(len(self._starts)), self._outlier_indices or [])

    def _compute_rank(self) -> int:
        outlier_count = len(self._outlier_indices or ())
        return compute_threshold_rank(len(self._starts), self._false_reject_rate, outlier_count)

    def count_parts_in_bank(self) -> int:
        return int(np.count_nonzero(np.minimum.reduceat(self._bounds, self._starts) == 0))

    def find_common_patches(self, patches: Vectors) -> NDArray[np.bool_]:
        """Return which `patches` several parts have exactly, such as a saturated background."""
        return self._reader.find_common_rows(patches, _MIN_COMMON_PART_COUNT)

    def select_sample_indices(self) -> list[list[int]]:
        """Return the farthest patches of the highest-scoring parts; a short part repeats them."""
        bounds = np.split(self._bounds, self._starts[1:])
        included = self._list_included_indices()
        order = included[np.argsort(-np.maximum.reduceat(self._bounds, self._starts)[included])]
        rank = self._compute_rank()
        return [
            # Equal patches would fill the sample of a part.
            np.resize(
                self._starts[i] + np.unique(-bounds[i], return_index=True)[1],
                _SAMPLE_PATCHES_PER_PART,
            ).tolist()
            for i in order[
                : max(rank + _SAMPLE_SPARE_PART_COUNT, count_required_scores(len(order), rank))
            ]
        ]

    def read_sample(self, indices: list[list[int]]) -> Vectors:
        return self._reader.read_rows(np.ravel(indices)).reshape(*np.shape(indices), -1)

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
            check_not_stopping(stopping)
            batch = indices[start : start + REQUEST_PATCH_COUNT]
            result = bank.score_background_patches(self._reader.read_rows(batch), version)
            self._bounds[batch], self._vector_ids[batch] = result.distances, result.vector_ids

    def _find_outliers(self) -> list[int]:
        """All bounds must be exact. A blank frame scores low, and would distort the quantiles."""
        # A stored calibration keeps its variants, since nobody would see that they were set aside.
        if self._exclude_outliers and not self._is_stored:
            self._set_outliers(np.flatnonzero(find_unlike_minority(self._summaries)).tolist())
        is_outlier, scores = (
            self._find_unlike_parts(),
            np.maximum.reduceat(self._bounds, self._starts),
        )
        is_outlier[~is_outlier] = find_high_scores(scores[~is_outlier])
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

    def _update_outliers(self, scores: NDArray[np.float32], max_threshold: float) -> None:
        """Set aside the parts that stand out by now, and readmit those that the bank lacked."""
        included, rank = self._list_included_indices(), self._compute_rank()
        order = included[np.argsort(-scores[included])]
        count = count_late_outliers(scores[order], len(order), rank, max_threshold)
        is_failing = scores > min(scores[order[count + rank - 1]], max_threshold)
        indices = set(self._outlier_indices or ()) - set(self._late_indices)
        if self._has_young_bank is not False:  # Then the scores of all outliers are exact.
            is_unlike = self._find_unlike_parts()
            indices = {index for index in indices if is_unlike[index] or is_failing[index]}
            if self._has_young_bank is None:  # Release 0.4.0 did not list all parts beyond a limit.
                indices.update(np.flatnonzero(is_unlike).tolist())
        late_indices = [index for index in self._late_indices if is_failing[index]]
        self._late_indices = sorted({*late_indices, *order[:count].tolist()} - indices)
        self._set_outliers(sorted([*indices, *self._late_indices]))

    def _select_distinct_parts(self, indices: NDArray[np.intp]) -> list[NDArray[np.intp]]:
        """Return the rows of a sample of those parts, with one image of each repeated part."""
        distinct: dict[int, NDArray[np.float64]] = {}
        copy_distance = _MAX_COPY_DISTANCE * float(np.median(self._bounds))
        for index in select_part_indices(indices):
            summary = self._summaries[index]
            limit = copy_distance / math.sqrt(summary.patch_count)
            if all(np.linalg.norm(summary.mean - mean) > limit for mean in distinct.values()):
                distinct[index] = summary.mean
        return [self._list_row_indices(index) for index in distinct]

    def _has_blank_threshold_part(self) -> bool:
        """Return whether uncovered blank frames set the threshold. All bounds must be exact."""
        included = self._list_included_indices()
        scores = np.maximum.reduceat(self._bounds, self._starts)[included]
        index = included[np.argsort(scores)[-self._compute_rank()]]
        distances = self._bounds[self._list_row_indices(index)]
        other_parts = [self._summaries[i] for i in included if i != index]
        return is_uncovered_blank(self._summaries[index], distances, other_parts)

    def _detect_young_bank(
        self, bank: PartTypeClient, version: int, threshold: float, stopping: threading.Event
    ) -> bool:
        """All bounds must be exact."""

        def read_rows(indices: NDArray[np.intp]) -> Vectors:
            check_not_stopping(stopping)
            return self._reader.read_rows(indices)

        included = select_part_indices(self._list_included_indices())
        included_parts = [self._list_row_indices(index) for index in included]
        self.are_copies = has_too_few_images(included_parts, self._bounds, read_rows)
        if self.are_copies or self._has_blank_threshold_part():
            return True
        is_full = functools.cache(lambda: _is_full(bank, version))
        # Without `_exclude_outliers`, the caller has accepted the highest scores.
        if self._exclude_outliers and (
            len(included_parts) < _MIN_RECURRING_PART_COUNT or is_full()
        ):
            row_indices = np.concatenate(included_parts)
            novel = bank.score_background_patches(
                create_novel_patches(row_indices, read_rows), version
            )
            if is_threshold_insensitive(threshold, self._bounds[row_indices], novel.distances):
                return True
        parts = self._select_distinct_parts(np.flatnonzero(~self._find_unlike_parts()))
        indices, other_indices = select_farthest_patches(parts, self._bounds)
        rows = self._reader.read_rows(indices)
        part_indices = np.searchsorted(self._starts, indices, "right") - 1
        nearest_ids = self._vector_ids[indices]
        second_ids = bank.score_background_patches(rows, version, nearest_ids).vector_ids
        third = bank.score_background_patches(rows, version, np.stack([nearest_ids, second_ids], 1))
        patches = FarthestPatches(
            rows=rows,
            part_indices=part_indices,
            is_accepted=np.isin(part_indices, self._list_included_indices()),
            distances=self._bounds[indices],
            third_distances=third.distances,
        )
        if is_bank_young(patches, self._bounds[other_indices], threshold, is_full):
            return True
        return is_bank_sparse(measure_probes(included_parts, self._bounds, read_rows), is_full)

    def _compute_highest_scores(
        self, bank: PartTypeClient, version: int, stopping: threading.Event
    ) -> NDArray[np.float32]:
        """Return a lower bound on each part's score. The required scores are exact."""
        part_count, included = len(self._starts), self._list_included_indices()
        # True where the bound may not be exact.
        is_pending = np.repeat(np.isin(np.arange(part_count), included), self.file.patch_counts)
        is_excluded, round_size = ~is_pending, _FIRST_ROUND_PATCH_COUNT
        required_count = count_required_scores(len(included), self._compute_rank())
        while True:
            exact_bounds = np.where(is_pending | is_excluded, 0, self._bounds)
            scores: NDArray[np.float32] = np.maximum.reduceat(exact_bounds, self._starts)
            lowest_score = np.sort(scores[included])[-required_count]
            indices = np.flatnonzero(is_pending & (self._bounds > lowest_score))
            if len(indices) == 0:
                return scores
            count = round_size + int(np.isinf(self._bounds[indices]).sum())
            indices = np.sort(indices[np.argsort(self._bounds[indices])[-count:]])
            self._score_patches(bank, indices, version, stopping)
            is_pending[indices] = False
            round_size *= 2

    def compute_calibration(
        self,
        bank: PartTypeClient,
        stopping: threading.Event,
        max_threshold: float,
        version: int | None = None,
    ) -> Calibration:
        """Calibrate on `version`, by default the one that a live part would be scored on now.

        `max_threshold` is the cap, which the caller applies.
        """
        probe = bank.score_background_patches(self._reader.read_rows(np.arange(1)), version)
        self._invalidate_bounds(bank, probe.version)
        self._bounds_version = (probe.version, probe.digest)
        needs_all_scores = self._outlier_indices is None or self._has_young_bank is not False
        if needs_all_scores:
            self._score_patches(bank, np.arange(len(self._bounds)), probe.version, stopping)
            scores = np.maximum.reduceat(self._bounds, self._starts)
        else:
            scores = self._compute_highest_scores(bank, probe.version, stopping)
            for index in self._late_indices:
                row_indices = self._list_row_indices(index)
                self._score_patches(bank, row_indices, probe.version, stopping)
                scores[index] = self._bounds[row_indices].max()
        if self._outlier_indices is None:
            self._set_outliers(self._find_outliers())
        elif self._exclude_outliers:
            self._update_outliers(scores, max_threshold)
        rank, outlier_indices = self._compute_rank(), list(self._outlier_indices or ())
        threshold = float(np.sort(scores[self._list_included_indices()])[-rank])
        if needs_all_scores:
            self._has_young_bank = self._detect_young_bank(bank, probe.version, threshold, stopping)
        return Calibration(
            threshold=threshold,
            version=probe.version,
            false_reject_rate=self._false_reject_rate,
            part_count=len(scores),
            outlier_indices=outlier_indices,
            late_outlier_indices=list(self._late_indices),
            expected_reject_rate=(rank + len(outlier_indices)) / (len(scores) + 1),
            exclude_outliers=self._exclude_outliers,
            has_young_bank=self._has_young_bank,
        )
