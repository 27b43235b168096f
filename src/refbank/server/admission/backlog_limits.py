"""Decides whether a part type's merge backlog has room for an upload, without I/O.

An acknowledgement starts a 15-minute clock, and the limits leave room for one failed merge. They
count on one node, since the others may fail or become busy. An upload counts until its version is
committed, also if it is retracted.
"""

from __future__ import annotations

import copy
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from refbank.banks.costs import (
    Seconds,
    estimate_merge_seconds,
    estimate_refinement_seconds,
    estimate_rescored_counts,
    estimate_rescoring_seconds,
)
from refbank.protocol.messages import PartType

MAX_BACKLOG_AGE_SECONDS = 400.0
# A merge may wait this long for the end of an import, and this long for an upload in transit. The
# limits below allow for a wait of _ASSUMED_WAIT_SECONDS, and shrink with a longer one.
MAX_IMPORT_SECONDS, MAX_RECEIVING_SECONDS, _ASSUMED_WAIT_SECONDS = 180.0, 30.0, 60.0
# One station's limit is below that of all, so that its uploads leave room for the others.
_MAX_SECONDS, _MAX_STATION_SECONDS = 420.0, 300.0
_MAX_BYTES, _MAX_STATION_BYTES = 12 * 2**30, 3 * 2**30
_MAX_ENTERING_BYTES = 4 * 2**30  # of the rows that can enter the bank, which a draft writes
_MAX_COUNT, _MAX_STATION_COUNT = 10_000, 4000
MAX_UPLOAD_SECONDS = 600.0  # One upload may exceed its station's limit.
# For each merging node, of all of a group's part types. A part type may have a multiple of what
# remains free, so that flooded ones always leave room for one with a smaller backlog.
_MAX_NODE_SECONDS, _MAX_FREE_RATIO = 750.0, 2.0
_NEGLIGIBLE_OTHER_SECONDS = 60.0  # for each merging node; it fits beside any one part type
REMOVAL_SECONDS = 90.0  # of each version that applies removals, which their budget aims at
# Of the uploads that are estimated at the worst case, which a slower processor can exceed.
_BACKGROUND_SAMPLING_SECONDS, _MAX_UNSAMPLED_SECONDS = 100.0, 160.0
_MIN_SAMPLING_GAIN_SECONDS = 20.0
_MAX_COARSE_SECONDS = _MAX_SECONDS / 2  # A refusal would look like a pause, and start the merge.
_BACKGROUND_REFINEMENT_SECONDS, _MAX_REFINEMENT_SECONDS = 100.0, 400.0  # likewise, among themselves
_MAX_UNSCREENED_REFINEMENT_SECONDS = 100.0  # against the bank
_MIN_STORM_COUNT = 32  # unsampled uploads; a storm would reach that limit before a sample ends


@dataclass(frozen=True)
class PendingUpload:
    station_id: str
    row_count: int
    pair_seconds: float = np.nan  # see `estimate_merge_seconds`
    is_screened: bool = True  # False is known only to the node that admits the upload
    entering_share: float = np.nan  # see `estimate_entering_share`; NaN counts as all rows


@dataclass(frozen=True)
class MergeContext:
    part_type: PartType
    bank_row_count: int
    thread_count: int
    slowdown: float = 1.0
    age_seconds: float = 0.0  # of the oldest pending upload
    removal_seconds: float = 0.0
    has_interrupted_removals: bool = False
    node_count: int = 1  # that merge at the same time
    # The group's other part types, with their unsampled uploads at the worst and at the least cost.
    other_seconds: float = 0.0
    least_other_seconds: float = 0.0
    vector_count: int = 0  # of the history
    version_seconds: float = 0.0  # the fixed cost
    import_seconds: float = 0.0  # the longest time for which a merge of the group has awaited one

    @property
    def delay_seconds(self) -> float:
        """Return by how much a merge may start later than the limits assume."""
        wait_seconds = min(self.import_seconds + MAX_RECEIVING_SECONDS, MAX_IMPORT_SECONDS)
        return max(wait_seconds - _ASSUMED_WAIT_SECONDS, 0.0)

    def may_rescore_much(self, row_count: int) -> bool:
        """Return whether the entering share of `row_count` new rows is worth a search."""
        costs = np.array([(np.nan, np.nan), (np.nan, 0.0)])
        worst, least = (_estimate_seconds(self, np.array([row_count]), c[None]) for c in costs)
        return bool(worst[0] - least[0] > _MIN_SAMPLING_GAIN_SECONDS)

    def compute_share_seconds(self, other_seconds: float) -> float:
        """Return how long this part type's merge may be, if the others' take `other_seconds`."""
        free_seconds = max(
            self.node_count * (_MAX_NODE_SECONDS - self.delay_seconds) - other_seconds, 0.0
        )
        if other_seconds > self.node_count * _NEGLIGIBLE_OTHER_SECONDS:
            return free_seconds * _MAX_FREE_RATIO / (1 + _MAX_FREE_RATIO)
        return np.inf


@dataclass(frozen=True)
class AdmissionDecision:
    refusal: str | None  # the limit that the upload would exceed
    own_seconds: float  # the estimate for merging it alone, without the slowdown
    needs_sample: bool  # The verdict is final only once the unsampled uploads are sampled.
    should_sample: bool  # A later verdict will probably need them.
    is_near_limit: bool  # A coarse sample no longer suffices.


class PendingUploads:
    """An immutable table of one part type's unpublished uploads."""

    def __init__(self, uploads: Sequence[PendingUpload]) -> None:
        self._station_indices: dict[str, int] = {}
        self._stations = self._row_counts = np.empty(0, np.int64)
        self._samples = np.empty((0, 2))
        self._append_rows(uploads)

    def _append_rows(self, uploads: Sequence[PendingUpload]) -> None:
        indices = self._station_indices = self._station_indices.copy()
        stations = [indices.setdefault(upload.station_id, len(indices)) for upload in uploads]
        row_counts = [upload.row_count for upload in uploads]
        self._stations = np.concatenate([self._stations, np.array(stations, np.int64)])
        self._row_counts = np.concatenate([self._row_counts, np.array(row_counts, np.int64)])
        samples = np.array([*map(_get_sample, uploads)], np.float64).reshape(-1, 2)
        self._samples = np.concatenate([self._samples, samples])
        self._cached_range: tuple[object, float, float] = None, 0.0, 0.0

    def add_uploads(self, uploads: Sequence[PendingUpload]) -> PendingUploads:
        table = copy.copy(self)
        table._append_rows(uploads)
        return table

    def estimate_seconds(self, context: MergeContext) -> Seconds:
        """Return each upload's share of the merge's duration, without the slowdown.

        Evictions count only where they are measured: their worst case is far from the usual one.
        """
        samples = np.stack([self._samples[:, 0], np.nan_to_num(self._samples[:, 1])], axis=1)
        return _estimate_seconds(context, self._row_counts, samples)

    def estimate_range(self, context: MergeContext) -> tuple[float, float]:
        """Return the merge's duration with unsampled uploads at the least and the worst cost."""
        key = (
            context.part_type,
            context.bank_row_count,
            context.vector_count,
            context.thread_count,
        )
        if self._cached_range[0] != key:  # Each admission needs that of every other part type.
            least = _estimate_seconds(context, self._row_counts, np.nan_to_num(self._samples))
            worst = _estimate_seconds(context, self._row_counts, self._samples)
            self._cached_range = key, float(least.sum()), float(worst.sum())
        _, least_seconds, seconds = self._cached_range
        fixed_seconds = context.removal_seconds
        if fixed_seconds or len(self._row_counts):
            fixed_seconds += context.version_seconds
        return (
            context.slowdown * least_seconds + fixed_seconds,
            context.slowdown * seconds + fixed_seconds,
        )

    def has_room(self, upload_count: int, row_count: int, context: MergeContext) -> bool:
        """Return whether that many screened uploads and rows, of any stations, need no decision."""
        stations, row_bytes = self._stations, 4 * context.part_type.dimension
        max_count = np.bincount(stations).max(initial=0) + upload_count
        max_row_count = np.bincount(stations, self._row_counts).max(initial=0) + row_count
        if (
            len(stations) + upload_count > _MAX_COUNT
            or max_count > _MAX_STATION_COUNT
            or row_bytes * max_row_count > _MAX_STATION_BYTES
            or context.may_rescore_much(row_count)
        ):
            return False
        seconds = np.bincount(stations, _estimate_seconds(context, self._row_counts, self._samples))
        slowest_id = list(self._station_indices)[seconds.argmax()] if len(stations) else ""
        decision = self.decide_admission(PendingUpload(slowest_id, row_count), context)
        return not (decision.refusal or decision.needs_sample)

    def decide_admission(self, upload: PendingUpload, context: MergeContext) -> AdmissionDecision:
        station = self._station_indices.get(upload.station_id, len(self._station_indices))
        stations = np.append(self._stations, station).astype(np.int64)
        row_counts = np.append(self._row_counts, upload.row_count)
        samples = np.vstack([self._samples, _get_sample(upload)])
        is_own, is_unsampled = stations == station, np.isnan(samples[:, 0])

        row_bytes, row_count = 4 * context.part_type.dimension, int(row_counts.sum())
        entering_count = min(row_count, context.part_type.capacity)

        def find_refusal(seconds: Seconds, other_seconds: float) -> str | None:
            if context.has_interrupted_removals:
                return "to wait for a slow retraction or withdrawal"
            station_seconds = context.slowdown * np.bincount(stations, seconds)
            # The slowdown changes only with a version, so it must not refuse every first upload.
            total_seconds = station_seconds.sum() if len(stations) > 1 else seconds[-1]
            # Removals shrink the limit of all stations and that of one in proportion.
            station_seconds *= _MAX_SECONDS / (_MAX_SECONDS - context.removal_seconds)
            excess_seconds = max(station_seconds.max() - _MAX_STATION_SECONDS, 0.0)
            own = f"station_id={upload.station_id!r}"
            limits = [
                ("s since its oldest entry", context.age_seconds, MAX_BACKLOG_AGE_SECONDS),
                (
                    "s of merging",
                    station_seconds.sum() - excess_seconds,
                    _MAX_SECONDS - context.delay_seconds / 2,  # A failed merge runs twice.
                ),
                (
                    "s of merging beside other part types",
                    total_seconds + context.removal_seconds + context.version_seconds,
                    context.compute_share_seconds(other_seconds),
                ),
                ("bytes", row_bytes * row_count, _MAX_BYTES),
                ("bytes for the bank", row_bytes * entering_count, _MAX_ENTERING_BYTES),
                ("uploads", len(stations), _MAX_COUNT),
                ("s of merging for this upload", seconds[-1], MAX_UPLOAD_SECONDS),
            ]
            if (own_count := np.count_nonzero(is_own)) > 1:
                limits += [
                    (f"s of merging for {own}", station_seconds[station], _MAX_STATION_SECONDS),
                    (f"bytes of {own}", row_bytes * row_counts[is_own].sum(), _MAX_STATION_BYTES),
                    (f"uploads of {own}", own_count, _MAX_STATION_COUNT),
                ]
            for unit, value, limit in limits:
                if value > limit:
                    return f"{value:.0f} {unit} (limit {limit:.0f})"
            return None

        seconds = _estimate_seconds(context, row_counts, samples)
        least_seconds = _estimate_seconds(context, row_counts, np.nan_to_num(samples))
        refusal = find_refusal(seconds, context.other_seconds)
        is_final = find_refusal(least_seconds, context.least_other_seconds) is not None
        gain_seconds = context.slowdown * (seconds - least_seconds).sum()
        threshold = _MIN_SAMPLING_GAIN_SECONDS if refusal else _MAX_UNSAMPLED_SECONDS
        unsampled_count = int(row_counts[is_unsampled].sum())
        refinement_seconds = estimate_refinement_seconds(
            context.part_type.dimension, unsampled_count**2, context.thread_count
        )
        is_uncertain = gain_seconds > threshold or refinement_seconds > _MAX_REFINEMENT_SECONDS
        # All rows of a normalized bank are near ties for a near-zero row. Screening passes up to
        # half of such rows from each station, and any number may be exempt from it.
        if upload.is_screened:
            tied_count, max_tied_seconds = unsampled_count // 2, _MAX_REFINEMENT_SECONDS
        else:
            tied_count, max_tied_seconds = unsampled_count, _MAX_UNSCREENED_REFINEMENT_SECONDS
        tied_seconds = estimate_refinement_seconds(
            context.part_type.dimension, tied_count * context.bank_row_count, context.thread_count
        )
        is_uncertain |= tied_seconds > max_tied_seconds
        if refusal and find_refusal(seconds, 0.0) is None:  # Any part type's sample may admit it.
            is_uncertain = True
        own_seconds = float(PendingUploads([upload]).estimate_seconds(context)[0])
        return AdmissionDecision(
            refusal,
            own_seconds,
            needs_sample=not is_final and is_uncertain,
            should_sample=gain_seconds > _BACKGROUND_SAMPLING_SECONDS
            or refinement_seconds > _BACKGROUND_REFINEMENT_SECONDS
            or (is_unsampled.sum() > _MIN_STORM_COUNT and tied_seconds > max_tied_seconds / 4),
            is_near_limit=refusal is not None
            or context.slowdown * least_seconds.sum() > _MAX_COARSE_SECONDS,
        )


def sum_admitted_seconds(estimates: Sequence[float]) -> float:
    """Return the duration of acknowledged uploads, some of which only other nodes have sampled."""
    largest_seconds = min(max(estimates, default=0.0), MAX_UPLOAD_SECONDS)
    return min(sum(estimates), _MAX_SECONDS + max(largest_seconds - _MAX_STATION_SECONDS, 0.0))


def _get_sample(upload: PendingUpload) -> tuple[float, float]:
    return upload.pair_seconds, upload.entering_share


def _estimate_seconds(
    context: MergeContext, row_counts: NDArray[np.int64], samples: NDArray[np.float64]
) -> Seconds:
    """`samples` has a row from `_get_sample` for each upload."""
    part_type, bank_count, thread_count = (
        context.part_type,
        context.bank_row_count,
        context.thread_count,
    )
    pair_seconds, entering_counts = (
        samples[:, 0],
        np.nan_to_num(samples[:, 1], nan=1.0) * row_counts,
    )
    rescored_counts = estimate_rescored_counts(bank_count, context.vector_count, entering_counts)
    seconds = estimate_merge_seconds(part_type, bank_count, row_counts, pair_seconds, thread_count)
    return seconds + estimate_rescoring_seconds(
        part_type.dimension, bank_count, rescored_counts, pair_seconds, thread_count
    )
