"""The pass threshold: a conformal quantile of held-out normal parts, kept up with the bank."""

from __future__ import annotations

import contextlib
import dataclasses
import itertools
import logging
import math
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import AbstractContextManager, nullcontext
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from refbank.errors import (
    ConflictError,
    InvalidInputError,
    NotFoundError,
    RefbankError,
    UnavailableError,
)
from refbank.protocol.call_options import Priority
from refbank.station.calibration.held_out_parts import HeldOutParts, check_not_stopping
from refbank.station.calibration.part_model import PartModel
from refbank.station.calibration.parts_file import (
    CorruptPartsError,
    MeasuredPart,
    PartsFile,
    delete_unused_parts,
    write_parts,
)
from refbank.station.calibration.threshold_rule import (
    Calibration,
    cap_calibration,
    compute_threshold_rank,
    count_late_outliers,
)
from refbank.station.calibration.version_history import list_versions_before_removals
from refbank.station.part_type_client import PartTypeClient
from refbank.station.running_calls import check_not_reentrant
from refbank.station.state_files import read_state_file, write_state_file
from refbank.system.files import AtomicFile
from refbank.vectors import Vectors

CALIBRATION_FILE_NAME = "calibration"
_RETRY_DELAY_SECONDS = 2.0
_VERSION_CHECK_SECONDS = 30.0  # Each recalibration causes a report, and each report a check.
_OLD_VERSION_TIMEOUT_FACTOR = 10  # A node first rebuilds that version's index.
_YOUNG_BANK_MESSAGE = (
    "the bank is too young: on version %d, many calibration parts have a kind of patch of which it "
    "holds too few rows, so defects pass or normal parts fail too often. Approve more parts (and "
    "raise the capacity of a full bank), check that no calibration image is blank and that the "
    "bank has this extractor's features"
)
_COPIES_MESSAGE = (
    "normal_parts are copies of one or two images, apart from noise and outliers, so their "
    "threshold would pass defects or reject normal parts. Check that the camera is not frozen, and "
    "pass images of different parts. If they are different, version %d of the bank is too young "
    "for this camera: approve some of its parts"
)

logger = logging.getLogger(__name__)


class CalibrationOptions(msgspec.Struct, frozen=True, kw_only=True):
    """`Station.calibrate_threshold` describes them."""

    false_reject_rate: float
    exclude_outliers: bool
    allow_young_bank: bool
    timeout_seconds: float


@dataclasses.dataclass(eq=False)
class Threshold:
    """A calibration, and a lower bound on its threshold for any other version. Thread-safe."""

    calibration: Calibration
    sample: Vectors  # (part, patch, dimension): the farthest patches of the highest-scoring parts
    model: PartModel  # of the same accepted parts
    max_value: float  # the cap
    bounds: dict[int, float] = dataclasses.field(default_factory=dict)  # by version; never mutated
    has_corrupt_parts: bool = False  # so it cannot be recalibrated, and only gives lower bounds

    @property
    def needs_recalibration(self) -> bool:
        """The lower bound can exceed the cap before the recalibration on its version ends."""
        newest_bound = max(self.bounds.items(), default=(0, 0.0))[1]
        is_capped = self.calibration.needs_recalibration or newest_bound > self.max_value
        return is_capped or self.has_corrupt_parts

    @property
    def may_include_outliers(self) -> bool:
        """True for the calibration of a release before 0.4.0, on which no part may pass."""
        return self.calibration.expected_reject_rate is None

    def _compute_bound(self, sample_scores: NDArray[np.floating[Any]]) -> float:
        calibration, scores = self.calibration, np.sort(sample_scores)[::-1]
        part_count, outlier_count = calibration.part_count, len(calibration.outlier_indices)
        rank = compute_threshold_rank(part_count, calibration.false_reject_rate, outlier_count)
        late_count = calibration.exclude_outliers * count_late_outliers(
            scores, part_count - outlier_count, rank, self.max_value
        )
        # The recalibration may readmit outliers.
        if calibration.has_young_bank is not False or calibration.late_outlier_indices:
            rank = compute_threshold_rank(part_count, calibration.false_reject_rate)
        return float(scores[: rank + late_count][-1])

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
            rows = self.sample.reshape(-1, self.sample.shape[-1])
            result = bank.score_patches(rows, version=version, priority=priority)
            bound = self._compute_bound(result.distances.reshape(len(self.sample), -1).max(axis=1))
            # Verdicts still use the replica's current version while the next one is prepared.
            self.bounds = dict([*list(self.bounds.items())[-1:], (version, bound)])
        return min(bound, self.max_value)


def _describe_young_bank(parts: HeldOutParts, calibration: Calibration) -> str:
    return (_COPIES_MESSAGE if parts.are_copies else _YOUNG_BANK_MESSAGE) % calibration.version


def read_stored_calibration(
    directory: Path,
) -> tuple[Calibration, PartsFile, list[list[int]]] | None:
    """Return the calibration, its parts and its sample's indices. The parts are not verified."""
    path = directory / CALIBRATION_FILE_NAME
    if (stored := read_state_file(path, tuple[dict[str, Any], PartsFile, list[list[int]]])) is None:
        return None
    # Release 0.4.0 stored the caller's options unchecked, such as exclude_outliers=1.
    fields = stored[0] | {"exclude_outliers": bool(stored[0].get("exclude_outliers", True))}
    return msgspec.convert(fields, Calibration, strict=False), stored[1], stored[2]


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
        self._max_increase, self._on_change = float(max_increase), on_change
        self._lock = threading.RLock()  # held while calibrating; never needed to read the result
        self._requested, self._stopping = threading.Event(), threading.Event()
        self._has_calibrated = threading.Event()  # since the station was opened
        self._version_checked_at = time.monotonic()
        # Calls are numbered as they start. The second is that of the newest one that has succeeded.
        self._call_numbers, self._stored_call_number = itertools.count(1), 0
        self.parts: HeldOutParts | None = None
        self.threshold: Threshold | None = None
        if stored := read_stored_calibration(directory):
            calibration, file, sample_indices = stored
            calibration = cap_calibration(calibration, None, max_increase)
            rate, excludes = calibration.false_reject_rate, calibration.exclude_outliers
            try:
                self.parts = HeldOutParts(directory, file, rate, excludes, calibration)
                self.threshold = self._create_threshold(self.parts, calibration, sample_indices)
            except CorruptPartsError as error:
                logger.error("%s", error)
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
            pass

    def check_not_reentrant(self) -> None:
        """Refuse a calibration that has interrupted another one on the same thread."""
        check_not_reentrant(self._lock)

    def check_uncalibrated(self) -> None:
        """A stored calibration counts even if it could not be read."""
        if self.threshold is not None or self._path.exists():
            raise ConflictError(
                f"the station already has a calibration, in {self._path}; replace it with "
                "calibrate_threshold or import_calibration"
            )

    def _delete_unused_files(self) -> None:
        """After an interrupt or a failed sync, the stored calibration is not the one in use."""
        files = [stored[1]] if (stored := read_stored_calibration(self._directory)) else []
        if stored is None and self._path.exists():  # A read error may pass.
            return
        delete_unused_parts(self._directory, files + ([self.parts.file] if self.parts else []))

    def _compute_cap(self, calibration: Calibration | None) -> float:
        if calibration is None:
            return math.inf
        assert calibration.lowest_threshold is not None
        return (1 + self._max_increase) * calibration.lowest_threshold

    def _create_threshold(
        self, parts: HeldOutParts, calibration: Calibration, sample_indices: list[list[int]]
    ) -> Threshold:
        sample = parts.read_sample(sample_indices)
        return Threshold(calibration, sample, parts.model, self._compute_cap(calibration))

    def _compute_calibration(
        self,
        parts: HeldOutParts,
        bank: PartTypeClient,
        previous: Calibration | None,
        version: int | None = None,
    ) -> Calibration:
        """`previous` caps the threshold; an explicit calibration passes None."""
        cap = self._compute_cap(previous)
        uncapped = parts.compute_calibration(bank, self._stopping, cap, version)
        return cap_calibration(uncapped, previous, self._max_increase)

    def _store_calibration(
        self, parts: HeldOutParts, calibration: Calibration, previous: Calibration | None
    ) -> None:
        sample_indices, replaced = parts.select_sample_indices(), self.threshold
        threshold = self._create_threshold(parts, calibration, sample_indices)
        write_state_file(self._path, (calibration, parts.file, sample_indices))
        has_new_outliers = (
            previous is None
            or previous.expected_reject_rate is None
            or previous.outlier_indices != calibration.outlier_indices
        )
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
        if calibration.has_young_bank and not (replaced and replaced.calibration.has_young_bank):
            logger.warning("%s", _describe_young_bank(parts, calibration))
        self._on_change()

    @contextlib.contextmanager
    def _create_parts(
        self,
        normal_parts: Iterable[MeasuredPart],
        dimension: int,
        min_patch_count: int | None,
        options: CalibrationOptions | Calibration,
        may_replace: bool = True,
    ) -> Iterator[HeldOutParts]:
        """Yield new parts under the lock. Only a stored calibration keeps their file.

        Without `may_replace`, the call yields to every other one, whichever has started first.
        """
        call_number = next(self._call_numbers) if may_replace else 0

        def iterate_parts() -> Iterator[MeasuredPart]:
            for part in normal_parts:
                check_not_stopping(self._stopping)
                yield part

        rate, excludes = options.false_reject_rate, options.exclude_outliers
        imported = options if isinstance(options, Calibration) else None
        with contextlib.ExitStack() as stack:
            stack.callback((output := AtomicFile(self._directory)).discard)
            # Without the lock, since the caller's iterator may wait for a camera.
            file = write_parts(output, iterate_parts(), dimension, min_patch_count)
            stack.enter_context(self._lock)
            check_not_stopping(self._stopping)
            if not may_replace:
                self.check_uncalibrated()
            if call_number < self._stored_call_number:  # Its caller may have given up long ago.
                raise ConflictError(
                    "a calibration that started after this one has been stored, and stays; repeat "
                    "this call to replace it"
                )
            stack.callback(self._delete_unused_files)
            output.commit(self._directory / file.name)
            yield HeldOutParts(self._directory, file, rate, excludes, imported)
            self._stored_call_number = call_number

    def calibrate_threshold(
        self,
        normal_parts: Iterable[MeasuredPart],
        dimension: int,
        min_patch_count: int | None,
        options: CalibrationOptions,
        record_decision: Callable[[Calibration], AbstractContextManager[None]] = lambda _: (
            nullcontext()
        ),
    ) -> Calibration:
        """Replace the held-out parts. After an error, the previous calibration stands."""
        bank = dataclasses.replace(self._bank, timeout_seconds=options.timeout_seconds)
        with self._create_parts(normal_parts, dimension, min_patch_count, options) as parts:
            calibration = self._compute_calibration(parts, bank, None)
            if calibration.has_young_bank and not options.allow_young_bank:
                raise InvalidInputError(
                    _describe_young_bank(parts, calibration)
                    + ", wait until they are published, and calibrate again; or override this "
                    "check with allow_young_bank=True"
                )
            with record_decision(calibration):
                self._store_calibration(parts, calibration, None)
            if count := parts.count_parts_in_bank():
                logger.warning(
                    "%d of normal_parts contain bank rows; if they were approved, the threshold "
                    "is too low",
                    count,
                )
            return calibration

    def import_calibration(
        self,
        normal_parts: Iterable[MeasuredPart],
        dimension: int,
        imported: Calibration,
        cluster_bank: PartTypeClient,
        *,
        may_replace: bool,
        record_decision: Callable[[Calibration], AbstractContextManager[None]],
    ) -> Calibration:
        """Continue `imported`, with the cap that its PC has reached since the export.

        `cluster_bank` scores on the nodes, since a replica has no old versions.
        """
        seconds = cluster_bank.timeout_seconds
        bank = dataclasses.replace(self._bank, timeout_seconds=seconds)
        old_bank = dataclasses.replace(
            cluster_bank, timeout_seconds=_OLD_VERSION_TIMEOUT_FACTOR * seconds
        )
        previous = cap_calibration(imported, None, self._max_increase)
        with self._create_parts(normal_parts, dimension, None, imported, may_replace) as parts:
            probe = bank.score_background_patches(np.zeros((1, dimension), np.float32))
            for version in list_versions_before_removals(bank, imported.version, probe.version):
                # An empty bank, or a number that a restore has skipped.
                with contextlib.suppress(NotFoundError):
                    previous = self._compute_calibration(parts, old_bank, previous, version)
            calibration = self._compute_calibration(parts, bank, previous)
            with record_decision(calibration):
                self._store_calibration(parts, calibration, imported)
            return calibration

    def request_version(self, version: int) -> None:
        """Start a recalibration if the calibration is older than `version`. Never blocks."""
        if (threshold := self.threshold) is not None and (
            threshold.calibration.version < version or threshold.calibration.has_young_bank is None
        ):
            self._requested.set()

    def check_newest_version(self, bank: PartTypeClient) -> None:
        """Follow the bank on an idle line. Calls within `_VERSION_CHECK_SECONDS` do nothing."""
        is_due = time.monotonic() - self._version_checked_at >= _VERSION_CHECK_SECONDS
        if is_due and (threshold := self.threshold) is not None:
            self._version_checked_at = time.monotonic()
            with contextlib.suppress(RefbankError, OSError):
                self.request_version(bank.score_background_patches(threshold.sample[0, :1]).version)

    def wait_for_outlier_search(self, timeout_seconds: float) -> None:
        """Return once the stored calibration of an earlier release has its outliers set aside."""
        if (threshold := self.threshold) is not None and threshold.may_include_outliers:
            self._requested.set()
            if not self._has_calibrated.wait(min(timeout_seconds, threading.TIMEOUT_MAX)):
                raise UnavailableError(
                    "the calibration of an earlier release is still being searched for outliers"
                )

    def _recalibrate_parts(self, parts: HeldOutParts, threshold: Threshold) -> None:
        if threshold.has_corrupt_parts:
            return
        try:
            calibration = self._compute_calibration(parts, self._bank, threshold.calibration)
            self._store_calibration(parts, calibration, threshold.calibration)
        except CorruptPartsError as error:
            logger.error("%s", error)
            threshold.has_corrupt_parts = True
            self._on_change()

    def _run_recalibrations(self) -> None:
        while self._requested.wait() and not self._stopping.is_set():
            self._requested.clear()
            try:
                with self._lock:
                    assert self.parts is not None and self.threshold is not None
                    self._recalibrate_parts(self.parts, self.threshold)
            except Exception as error:  # The thread must outlive any failure of one attempt.
                if self._stopping.is_set():
                    return
                logger.warning("the recalibration failed, and the next part retries it: %r", error)
                self._stopping.wait(_RETRY_DELAY_SECONDS)
            if self._stopping.is_set():
                return
