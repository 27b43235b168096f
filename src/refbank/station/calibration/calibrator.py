"""The pass threshold: a conformal quantile of held-out normal parts, kept up with the bank."""

from __future__ import annotations

import dataclasses
import logging
import threading
from collections.abc import Callable, Iterable
from pathlib import Path

import numpy as np
from blake3 import blake3
from numpy.typing import ArrayLike

from refbank.errors import UnavailableError
from refbank.protocol.call_options import Priority
from refbank.station.calibration.held_out_parts import HeldOutParts, PartsFile, write_parts
from refbank.station.calibration.threshold_rule import (
    Calibration,
    cap_calibration,
    compute_threshold_rank,
)
from refbank.station.part_type_client import PartTypeClient
from refbank.station.state_files import read_state_file, write_state_file
from refbank.system.files import delete_unused_file
from refbank.vectors import Vectors

CALIBRATION_FILE_NAME = "calibration"
_RETRY_DELAY_SECONDS = 2.0

logger = logging.getLogger(__name__)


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

    @property
    def may_include_outliers(self) -> bool:
        """True for the calibration of a release before 0.4.0, on which no part may pass."""
        return self.calibration.expected_reject_rate is None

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
            result = bank.score_patches(self.sample, version=version, priority=priority)
            scores = result.distances.reshape(len(self.sample), -1).max(axis=1)
            rank = compute_threshold_rank(
                calibration.part_count,
                calibration.false_reject_rate,
                len(calibration.outlier_indices),
            )
            bound = float(np.sort(scores)[-rank])
            # Verdicts still use the replica's current version while the next one is prepared.
            self.bounds = dict([*list(self.bounds.items())[-1:], (version, bound)])
        return min(bound, self.max_value)


def read_stored_calibration(
    directory: Path,
) -> tuple[Calibration, PartsFile, list[list[int]]] | None:
    """Return the calibration, its parts and its sample's indices, if their files are intact."""
    path = directory / CALIBRATION_FILE_NAME
    if (stored := read_state_file(path, tuple[Calibration, PartsFile, list[list[int]]])) is None:
        return None
    path = directory / stored[1].name
    if path.exists() and blake3().update_mmap(path).hexdigest() == stored[1].digest:
        return stored
    logger.error("%s is missing or corrupt; call calibrate_threshold again", path)
    return None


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
        self._has_calibrated = threading.Event()  # since the station was opened
        self.parts: HeldOutParts | None = None
        self.threshold: Threshold | None = None
        if stored := read_stored_calibration(directory):
            calibration, file, sample_indices = stored
            calibration = cap_calibration(calibration, None, max_increase)
            rate, excludes = calibration.false_reject_rate, calibration.exclude_outliers
            self.parts = HeldOutParts(directory, file, rate, excludes, calibration)
            self.threshold = self._create_threshold(self.parts, calibration, sample_indices)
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
            self.parts = None

    def _delete_unused_files(self) -> None:
        for path in self._directory.glob("*.parts"):
            if self.parts is None or path.name != self.parts.file.name:
                delete_unused_file(path)

    def _create_threshold(
        self, parts: HeldOutParts, calibration: Calibration, sample_indices: list[list[int]]
    ) -> Threshold:
        assert calibration.lowest_threshold is not None
        max_value = (1 + self._max_increase) * calibration.lowest_threshold
        sample = parts.read_sample(sample_indices)
        return Threshold(calibration, sample, parts.model.min_patch_count, max_value)

    def _calibrate_on(
        self, parts: HeldOutParts, bank: PartTypeClient, previous: Calibration | None
    ) -> Calibration:
        """`previous` caps the threshold; an explicit calibration passes None."""
        uncapped = parts.compute_calibration(bank, self._stopping)
        calibration = cap_calibration(uncapped, previous, self._max_increase)
        sample_indices, replaced = parts.select_sample_indices(), self.threshold
        write_state_file(self._path, (calibration, parts.file, sample_indices))
        threshold = self._create_threshold(parts, calibration, sample_indices)
        has_new_outliers = previous is None or previous.expected_reject_rate is None
        if replaced is not None and parts is self.parts and not has_new_outliers:
            # Any sample of the same parts gives a lower bound.
            threshold.bounds = {v: b for v, b in replaced.bounds.items() if v > calibration.version}
        self.parts, self.threshold = parts, threshold
        self._has_calibrated.set()
        if has_new_outliers and calibration.outlier_indices:
            logger.warning(
                "the calibration parts %s are outliers, and were set aside. If they are normal, "
                "expect a reject rate of %.1f%% until more parts are approved",
                calibration.outlier_indices,
                100 * (calibration.expected_reject_rate or 0.0),
            )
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
        exclude_outliers: bool,
        timeout_seconds: float,
        imported: Calibration | None = None,
    ) -> Calibration:
        """Replace the held-out parts. After an error, the previous calibration stands.

        `imported` is an earlier calibration of the same parts, whose outliers and cap continue.
        """
        bank = dataclasses.replace(self._bank, timeout_seconds=timeout_seconds)
        with self._lock:
            try:
                file = write_parts(self._directory, normal_parts, dimension, min_patch_count)
                parts = HeldOutParts(
                    self._directory, file, false_reject_rate, exclude_outliers, imported
                )
                calibration = self._calibrate_on(parts, bank, imported)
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
        if (threshold := self.threshold) is not None and (
            threshold.calibration.version < version or threshold.may_include_outliers
        ):
            self._requested.set()

    def wait_for_outlier_search(self, timeout_seconds: float) -> None:
        """Return once the stored calibration of an earlier release has its outliers set aside."""
        if (threshold := self.threshold) is not None and threshold.may_include_outliers:
            self._requested.set()
            if not self._has_calibrated.wait(min(timeout_seconds, threading.TIMEOUT_MAX)):
                raise UnavailableError(
                    "the calibration of an earlier release is still being searched for outliers"
                )

    def _run_recalibrations(self) -> None:
        while self._requested.wait() and not self._stopping.is_set():
            self._requested.clear()
            try:
                with self._lock:
                    assert self.parts is not None and self.threshold is not None
                    self._calibrate_on(self.parts, self._bank, self.threshold.calibration)
            except Exception as error:  # The thread must outlive any failure of one attempt.
                if self._stopping.is_set():
                    return
                logger.warning("the recalibration failed, and the next part retries it: %r", error)
                self._stopping.wait(_RETRY_DELAY_SECONDS)
            if self._stopping.is_set():
                return
