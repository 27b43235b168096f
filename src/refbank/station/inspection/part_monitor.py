"""Applies the whole-part check to inspected parts, and detects a shift of the recent ones."""

from __future__ import annotations

import dataclasses
import logging
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Any

from numpy.typing import NDArray

from refbank.images.measures import ImageMeasures
from refbank.station.calibration.calibrator import Calibrator
from refbank.station.calibration.held_out_parts import HeldOutParts
from refbank.station.calibration.part_model import summarize_part
from refbank.station.calibration.shift_window import ShiftWindow
from refbank.station.disk_worker import DiskWorker
from refbank.station.results import Verdict
from refbank.station.state_files import read_state_file, write_state_file

logger = logging.getLogger(__name__)


class PartMonitor:
    """Thread-safe. A shift is stored, so that a restart does not end it."""

    def __init__(
        self, directory: Path, calibrator: Calibrator, on_change: Callable[[], None]
    ) -> None:
        """`on_change` is called when a shift starts or ends."""
        self._path, self._calibrator, self._on_change = directory / "shift", calibrator, on_change
        self._lock, self._writer = threading.Lock(), DiskWorker("store the shift")
        # A shift is relative to one set of calibration parts, which their digest identifies.
        self._shifted_digest = read_state_file(self._path, str) or None
        self._window: tuple[HeldOutParts, ShiftWindow] | None = None

    def close(self) -> None:
        self._writer.shutdown()

    @property
    def has_shift(self) -> bool:
        parts = self._calibrator.parts
        return parts is not None and parts.file.digest == self._shifted_digest

    @property
    def lacks_image_limits(self) -> bool:
        """Whether a calibration exists, but none of its parts came with an image's measures."""
        parts = self._calibrator.parts
        return parts is not None and parts.model.image_limits is None

    def check_part(
        self, part: NDArray[Any], image: ImageMeasures | None, verdict: Verdict
    ) -> Verdict:
        """Turn a pass into "not_inspected" if the part is unlike the calibration parts.

        An image of another size or bit depth does not fail either.
        """
        if verdict.outcome == "not_inspected" or (parts := self._calibrator.parts) is None:
            return verdict
        limits = parts.model.image_limits
        if limits and image and (difference := limits.find_format_difference(image)):
            reason = (
                f"the frame is unlike the calibration images: {difference}. Check the camera's "
                "settings, or call calibrate_threshold if the change is intended"
            )
            return dataclasses.replace(verdict, outcome="not_inspected", reason=reason)
        summary = summarize_part(part.reshape(-1, part.shape[-1]), image)
        self._update_shift(parts, parts.model.compute_offset(summary))
        if verdict.outcome == "pass" and (difference := parts.model.find_difference(summary)):
            reason = (
                f"the part is unlike the calibration parts: {difference}. Check the lens, the "
                "focus, the lighting and that the right part is in view"
            )
            return dataclasses.replace(verdict, outcome="not_inspected", reason=reason)
        return verdict

    def _update_shift(self, parts: HeldOutParts, offset: NDArray[Any]) -> None:
        with self._lock:
            had_shift = parts.file.digest == self._shifted_digest
            if self._window is None or self._window[0] is not parts:
                self._window = parts, ShiftWindow(len(offset), had_shift)
            window = self._window[1]
            window.add_offset(offset)
            if window.has_shift == had_shift:
                return
            self._shifted_digest = parts.file.digest if window.has_shift else None
            self._writer.submit(self._store_shift, self._shifted_digest)  # No verdict waits for it.
        self._on_change()

    def _store_shift(self, shifted_digest: str | None) -> None:
        logger.warning("a shift of the recent parts has %s", "begun" if shifted_digest else "ended")
        try:
            write_state_file(self._path, shifted_digest or "")
        except OSError as error:
            logger.error("cannot write %s: %s", self._path, error)
