"""The pass threshold: a conformal quantile of held-out normal parts, kept up with the bank."""

from __future__ import annotations

import dataclasses
import logging
import math
import secrets
import threading
from collections.abc import Callable, Iterable
from fractions import Fraction
from pathlib import Path

import msgspec
import numpy as np
from blake3 import blake3
from numpy.typing import ArrayLike

from refbank.errors import InvalidInputError, UnavailableError
from refbank.protocol.call_options import Priority
from refbank.station.inspection.part_shapes import check_grid_width, convert_to_part
from refbank.station.part_type_client import REQUEST_PATCH_COUNT, PartTypeClient
from refbank.station.state_files import read_state_file, write_state_file
from refbank.system.files import AtomicFile, delete_unused_file
from refbank.vectors import Vectors, convert_to_rows

CALIBRATION_FILE_NAME = "calibration"
_FIRST_ROUND_PATCH_COUNT = 200
_RETRY_DELAY_SECONDS = 2.0
_SAMPLE_SPARE_PART_COUNT = 49  # beyond the parts that score at least the threshold
_SAMPLE_PATCHES_PER_PART = 4

logger = logging.getLogger(__name__)


class Calibration(msgspec.Struct, frozen=True, kw_only=True):
    """On `version`, a normal part scores above `threshold` at most at `false_reject_rate`.

    That does not hold while the threshold is capped, which `needs_recalibration` says.
    """

    threshold: float
    version: int
    false_reject_rate: float
    part_count: int
    # Only the stored calibration of release 0.2.0 lacks these; both then equal `threshold`.
    uncapped_threshold: float | None = None  # what the held-out parts give on `version`
    lowest_threshold: float | None = None  # since the last call of `calibrate_threshold`
    needs_recalibration: bool = False


def cap_calibration(
    calibration: Calibration, previous: Calibration | None, max_increase: float
) -> Calibration:
    """Limit the threshold to `1 + max_increase` times its lowest value, `previous` included."""
    uncapped = calibration.uncapped_threshold
    uncapped = calibration.threshold if uncapped is None else uncapped
    earlier = [item.lowest_threshold for item in (calibration, previous) if item is not None]
    lowest = min([uncapped, *(value for value in earlier if value is not None)])
    max_threshold = (1 + max_increase) * lowest
    return msgspec.structs.replace(
        calibration,
        threshold=min(uncapped, max_threshold),
        uncapped_threshold=uncapped,
        lowest_threshold=lowest,
        needs_recalibration=uncapped > max_threshold,
    )


class _PartsFile(msgspec.Struct, frozen=True, kw_only=True):
    """Describes a file of raw float32 rows: the patches of all held-out parts."""

    name: str
    digest: str
    dimension: int
    patch_counts: list[int]


@dataclasses.dataclass(eq=False)
class Threshold:
    """A calibration, and a lower bound on its threshold for any other version. Thread-safe."""

    calibration: Calibration
    sample: Vectors  # (part, patch, dimension): the farthest patches of the highest-scoring parts
    min_patch_count: int  # of the smallest held-out part
    max_value: float  # the cap
    bounds: dict[int, float] = dataclasses.field(default_factory=dict)  # by version; never mutated

    @property
    def needs_recalibration(self) -> bool:
        """The lower bound can exceed the cap before the recalibration on its version ends."""
        newest_bound = max(self.bounds.items(), default=(0, 0.0))[1]
        return self.calibration.needs_recalibration or newest_bound > self.max_value

    def compute_value(
        self, bank: PartTypeClient, version: int, priority: Priority = "live"
    ) -> float:
        """Return at most the threshold that a calibration on `version` gives.

        A part's sampled patches score at most as much as all its patches, and the k-th largest
        score of some parts is at most that of all parts.
        """
        calibration = self.calibration
        if version == calibration.version:
            return calibration.threshold
        if (bound := self.bounds.get(version)) is None:
            result = bank.score_live_patches(self.sample, version=version, priority=priority)
            scores = result.distances.reshape(len(self.sample), -1).max(axis=1)
            rank = compute_threshold_rank(calibration.part_count, calibration.false_reject_rate)
            bound = float(np.sort(scores)[-rank])
            # Verdicts still use the replica's current version while the next one is prepared.
            self.bounds = dict([*list(self.bounds.items())[-1:], (version, bound)])
        return min(bound, self.max_value)


def compute_threshold_rank(part_count: int, false_reject_rate: float) -> int:
    """Return k such that the threshold is the k-th largest of `part_count` scores.

    A new normal part is exchangeable with the n held-out ones, so its score exceeds the k-th
    largest of theirs with a probability of at most k / (n + 1), for any distribution.
    """
    if not 0 < false_reject_rate < 1:
        raise InvalidInputError(f"false_reject_rate={false_reject_rate}; expected 0 < rate < 1")
    rate = Fraction(str(false_reject_rate))
    rank = math.floor(rate * (part_count + 1))
    if rank < 1:
        raise InvalidInputError(
            f"normal_parts has too few parts: {part_count}; false_reject_rate={false_reject_rate} "
            f"needs at least {math.ceil(1 / rate) - 1}"
        )
    return rank


def _write_parts(
    directory: Path, parts: Iterable[ArrayLike], dimension: int, min_patch_count: int | None
) -> _PartsFile:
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
    return _PartsFile(
        name=name, digest=hasher.hexdigest(), dimension=dimension, patch_counts=patch_counts
    )


class _HeldOutParts:
    """Computes the exact threshold on each version while rescoring few patches.

    A patch's last distance is an upper bound for as long as its nearest row stays in the bank.
    Only the patches whose bound exceeds the threshold can change it.
    """

    def __init__(self, directory: Path, file: _PartsFile, false_reject_rate: float) -> None:
        self.file, self._false_reject_rate = file, false_reject_rate
        self._rank = compute_threshold_rank(len(file.patch_counts), false_reject_rate)
        shape = (sum(file.patch_counts), file.dimension)
        self._patches = np.memmap(directory / file.name, np.float32, "r", shape=shape)
        self._starts = np.cumsum([0, *file.patch_counts[:-1]])
        self._bounds = np.full(shape[0], np.inf, np.float32)
        self._vector_ids = np.full(shape[0], -1, np.int64)
        self._bounds_version: tuple[int, str] | None = None

    def count_parts_in_bank(self) -> int:
        return int(np.count_nonzero(np.minimum.reduceat(self._bounds, self._starts) == 0))

    def select_sample_indices(self) -> list[list[int]]:
        """Return the farthest patches of the highest-scoring parts; a short part repeats them."""
        bounds = np.split(self._bounds, self._starts[1:])
        order = np.argsort(-np.maximum.reduceat(self._bounds, self._starts))
        return [
            np.resize(self._starts[i] + np.argsort(-bounds[i]), _SAMPLE_PATCHES_PER_PART).tolist()
            for i in order[: self._rank + _SAMPLE_SPARE_PART_COUNT]
        ]

    def create_threshold(
        self, calibration: Calibration, indices: list[list[int]], max_increase: float
    ) -> Threshold:
        assert calibration.lowest_threshold is not None
        max_value = (1 + max_increase) * calibration.lowest_threshold
        sample = np.asarray(self._patches[np.array(indices)])
        return Threshold(calibration, sample, min(self.file.patch_counts), max_value)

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

    def compute_calibration(self, bank: PartTypeClient, stopping: threading.Event) -> Calibration:
        """Calibrate on the version that a live part would be scored on now."""
        probe = bank.score_patches(self._patches[:1])
        self._invalidate_bounds(bank, probe.version)
        self._bounds_version = (probe.version, probe.digest)
        is_exact = np.zeros(len(self._bounds), np.bool_)
        round_size = _FIRST_ROUND_PATCH_COUNT
        while True:
            # A lower bound on the threshold, which is exact once no other bound exceeds it.
            scores = np.maximum.reduceat(np.where(is_exact, self._bounds, 0), self._starts)
            threshold = float(np.sort(scores)[-self._rank])
            indices = np.flatnonzero(~is_exact & (self._bounds > threshold))
            if len(indices) == 0:
                return Calibration(
                    threshold=threshold,
                    version=probe.version,
                    false_reject_rate=self._false_reject_rate,
                    part_count=len(scores),
                )
            count = round_size + int(np.isinf(self._bounds).sum())
            indices = np.sort(indices[np.argsort(self._bounds[indices])[-count:]])
            for start in range(0, len(indices), REQUEST_PATCH_COUNT):
                if stopping.is_set():
                    raise UnavailableError("the Station was closed during the calibration")
                batch = indices[start : start + REQUEST_PATCH_COUNT]
                result = bank.score_patches(self._patches[batch], probe.version)
                self._bounds[batch], self._vector_ids[batch] = result.distances, result.vector_ids
            is_exact[indices] = True
            round_size *= 2


class Calibrator:
    """Holds the durable calibration, and recalibrates on a thread of its own. Thread-safe."""

    def __init__(
        self,
        directory: Path,
        bank: PartTypeClient,
        max_increase: float,
        on_change: Callable[[], None],
    ) -> None:
        """`on_change` is called after each calibration."""
        self._directory, self._bank, self._path = directory, bank, directory / CALIBRATION_FILE_NAME
        self._max_increase, self._on_change = max_increase, on_change
        self._lock = threading.Lock()  # held while calibrating; never needed to read the result
        self._requested, self._stopping = threading.Event(), threading.Event()
        self._parts: _HeldOutParts | None = None
        self.threshold: Threshold | None = None
        if stored := read_state_file(self._path, tuple[Calibration, _PartsFile, list[list[int]]]):
            calibration, file, sample_indices = stored
            calibration = cap_calibration(calibration, None, max_increase)
            path = directory / file.name
            if path.exists() and blake3().update_mmap(path).hexdigest() == file.digest:
                self._parts = _HeldOutParts(directory, file, calibration.false_reject_rate)
                self.threshold = self._parts.create_threshold(
                    calibration, sample_indices, max_increase
                )
            else:
                logger.error("%s is missing or corrupt; call calibrate_threshold again", path)
        self._delete_unused_files()
        self._thread = threading.Thread(
            target=self._run_recalibrations, name="refbank-calibration", daemon=True
        )
        self._thread.start()

    def close(self) -> None:
        self._stopping.set()
        self._requested.set()
        self._thread.join()
        with self._lock:  # Waits for a calibration on a caller's thread.
            self._parts = None

    def _delete_unused_files(self) -> None:
        for path in self._directory.glob("*.parts"):
            if self._parts is None or path.name != self._parts.file.name:
                delete_unused_file(path)

    def _calibrate_on(
        self, parts: _HeldOutParts, bank: PartTypeClient, previous: Calibration | None
    ) -> Calibration:
        """`previous` caps the threshold; an explicit calibration passes None."""
        uncapped = parts.compute_calibration(bank, self._stopping)
        calibration = cap_calibration(uncapped, previous, self._max_increase)
        sample_indices, replaced = parts.select_sample_indices(), self.threshold
        write_state_file(self._path, (calibration, parts.file, sample_indices))
        threshold = parts.create_threshold(calibration, sample_indices, self._max_increase)
        if previous is not None and replaced is not None:  # Any sample gives a lower bound.
            threshold.bounds = {v: b for v, b in replaced.bounds.items() if v > calibration.version}
        self._parts, self.threshold = parts, threshold
        if calibration.needs_recalibration and not (previous and previous.needs_recalibration):
            logger.warning("the threshold is capped; call calibrate_threshold: %s", calibration)
        self._on_change()
        return calibration

    def calibrate_threshold(
        self,
        normal_parts: Iterable[ArrayLike],
        dimension: int,
        min_patch_count: int | None,
        false_reject_rate: float,
        timeout_seconds: float,
    ) -> Calibration:
        """Replace the held-out parts. After an error, the previous calibration stands."""
        bank = dataclasses.replace(self._bank, timeout_seconds=timeout_seconds)
        with self._lock:
            try:
                file = _write_parts(self._directory, normal_parts, dimension, min_patch_count)
                parts = _HeldOutParts(self._directory, file, false_reject_rate)
                calibration = self._calibrate_on(parts, bank, None)
                if count := parts.count_parts_in_bank():
                    logger.warning(
                        "%d of normal_parts contain bank rows; if they were approved, the "
                        "threshold is too low",
                        count,
                    )
                return calibration
            finally:
                self._delete_unused_files()

    def request_version(self, version: int) -> None:
        """Start a recalibration if the calibration is older than `version`. Never blocks."""
        if self.threshold is not None and self.threshold.calibration.version < version:
            self._requested.set()

    def _run_recalibrations(self) -> None:
        while self._requested.wait() and not self._stopping.is_set():
            self._requested.clear()
            try:
                with self._lock:
                    assert self._parts is not None and self.threshold is not None
                    self._calibrate_on(self._parts, self._bank, self.threshold.calibration)
            except Exception as error:  # The thread must outlive any failure of one attempt.
                if self._stopping.is_set():
                    return
                logger.warning("the recalibration failed, and the next part retries it: %r", error)
                self._stopping.wait(_RETRY_DELAY_SECONDS)
            if self._stopping.is_set():
                return
