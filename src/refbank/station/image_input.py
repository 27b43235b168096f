"""A station's copy of its part type's extractor, and what an image adds to a verdict."""

from __future__ import annotations

import asyncio
import concurrent.futures
import contextlib
import ctypes
import dataclasses
import statistics
import threading
import weakref
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from PIL import Image

from refbank.client.async_client import AsyncClient
from refbank.client.heat_maps import render_overlay
from refbank.errors import InvalidInputError, UnavailableError
from refbank.forks import reset_after_forks
from refbank.images.decoding import is_image_source, read_image
from refbank.images.extractor import Extractor
from refbank.images.measures import ImageMeasures
from refbank.protocol.extractors import compute_extractor_id
from refbank.station.calibration.parts_file import MeasuredPart
from refbank.station.part_type_client import PartTypeClient
from refbank.station.results import PixelBox, Verdict
from refbank.system.files import read_unless_damaged, write_file_atomically
from refbank.system.priority import get_gate
from refbank.vectors import convert_to_array

_MODEL_FILE_NAME = "extractor.onnx"
_MIN_16_BIT_PEAK = 2**12  # Unscaled values of up to 12 bits are below it.

# By ID and thread count. The part types of one process usually have the same extractor.
_loaded_extractors = weakref.WeakValueDictionary[tuple[str, int], Extractor]()


def _abandon_extractors() -> None:
    """A forked child lacks the sessions' threads, so running or destroying one can hang."""
    for extractor in _loaded_extractors.values():
        ctypes.pythonapi.Py_IncRef(ctypes.py_object(extractor))  # It outlasts the interpreter.
    _loaded_extractors.clear()


reset_after_forks(_abandon_extractors)


class ImageGrid(NamedTuple):
    image: Image.Image
    shape: tuple[int, ...]  # of its patches: the row count and the column count
    measures: ImageMeasures


class ImageInput:
    """Thread-safe. The extractor loads in the background, so that a caller's timeout holds."""

    def __init__(self, directory: Path, bank: PartTypeClient, thread_count: int) -> None:
        self._path, self._bank, self._thread_count = (
            directory / _MODEL_FILE_NAME,
            bank,
            thread_count,
        )
        self._binding, self._lock = bank.part_type_binding, threading.Lock()
        self._loading: concurrent.futures.Future[Extractor] | None = None
        if self.is_expected:
            self._start_loading()

    def close(self) -> None:
        if self._loading is not None:
            self._loading.cancel()

    @property
    def is_expected(self) -> bool:
        """Whether the program relies on the extractor. One that names its ID may run it itself."""
        return self._binding.stored_extractor_id is not None and self._bank.extractor_id is None

    @property
    def is_used(self) -> bool:
        """Whether the station takes images: it expects them, or has been given one."""
        return self._loading is not None

    def _read_model(self, extractor_id: str) -> bytes | None:
        with contextlib.suppress(FileNotFoundError):
            model = read_unless_damaged(self._path)
            return model if model and compute_extractor_id(model) == extractor_id else None
        return None

    async def _load_extractor(self, client: AsyncClient) -> Extractor:
        extractor_id = self._binding.stored_extractor_id
        assert extractor_id is not None
        if (model := await asyncio.to_thread(self._read_model, extractor_id)) is None:
            model = await client.download_extractor(self._bank.part_type)
            if await asyncio.to_thread(compute_extractor_id, model) != extractor_id:
                raise InvalidInputError(
                    f"state_directory belongs to extractor_id={extractor_id!r}, but part_type="
                    f"{self._bank.part_type!r} has another; use a new state_directory"
                )
            with contextlib.suppress(OSError):  # The next start downloads it again.
                await asyncio.to_thread(write_file_atomically, self._path, model)
        key = extractor_id, self._thread_count
        if (extractor := _loaded_extractors.get(key)) is None:
            extractor = await asyncio.to_thread(Extractor, model, self._thread_count)
        return _loaded_extractors.setdefault(key, extractor)

    def _start_loading(self) -> concurrent.futures.Future[Extractor]:
        with self._lock:
            if (old := self._loading) is None or (old.done() and old.exception()):
                old = self._loading = self._bank.client.submit_call(self._load_extractor)
            return old

    def wait_for_extractor(self, timeout_seconds: float) -> Extractor:
        if self._binding.stored_extractor_id is None:
            self._binding.fetch_part_type(timeout_seconds)
        if self._binding.stored_extractor_id is None:
            raise InvalidInputError(
                f"the part is an image or a path, but this station has no stored extractor; create "
                f"part_type={self._bank.part_type!r} with --extractor and use a new "
                "state_directory without extractor_id, or pass an array of patches"
            )
        try:
            return self._start_loading().result(timeout_seconds)
        except TimeoutError:
            raise UnavailableError("the part type's extractor is still loading") from None

    def convert_part(
        self, part: Any, timeout_seconds: float, *, is_live: bool = False
    ) -> tuple[Any, ImageGrid | None]:
        """Return the patches of an image with its pixels. Any other `part` is returned as it is."""
        # Pillow's images are arrays too, and raw pixels are valid features.
        is_array = isinstance(part, Image.Image) and self._binding.stored_extractor_id is None
        if is_image_source(part) and not (is_array and self._bank.part_type_id):
            extractor = self.wait_for_extractor(timeout_seconds)
            with get_gate().enter_live() if is_live else contextlib.nullcontext():
                patches, measures = extractor.extract_from_decoded(image := read_image(part))
            # A grid whose height equals its dimension would be refused as ambiguous.
            rows = patches.reshape(-1, extractor.dimension)
            return rows, ImageGrid(image, extractor.grid_shape, measures)
        if self._binding.decline_extractor() is not None and self._bank.extractor_id is None:
            convert_to_array(part, "the part")  # A body of an unknown format has its own error.
            raise InvalidInputError(
                f"part_type={self._bank.part_type!r} has an extractor, so pass an image: a path, a "
                "file's bytes or a PIL image. A program that runs the same model itself passes "
                f"extractor_id={self._binding.stored_extractor_id!r} to Station"
            )
        return part, None

    def convert_parts(self, parts: Iterable[Any], timeout_seconds: float) -> Iterator[MeasuredPart]:
        """Convert calibration parts. The iterator raises at its end if the images are unusable."""
        if is_image_source(parts):
            raise InvalidInputError("normal_parts is one image or path; expected a list of them")
        return _check_value_range(self.convert_part(part, timeout_seconds) for part in parts)


def _check_value_range(parts: Iterable[tuple[Any, ImageGrid | None]]) -> Iterator[MeasuredPart]:
    peaks = []  # of the 16-bit images
    for patches, grid in parts:
        if grid is not None and grid.measures.bit_depth == 16:
            peaks.append(round(257 * float(np.asarray(grid.image).max())))
        yield patches, grid and grid.measures
    if peaks and (peak := statistics.median_low(peaks)) < _MIN_16_BIT_PEAK:
        raise InvalidInputError(
            f"the 16-bit images of normal_parts reach only about {peak} of 65535, so the extractor "
            "sees them as nearly black, and defects would pass. Scale the camera's values to the "
            "full range at every station, such as 12-bit values by 16 and 10-bit values by 64. "
            "Then approve and calibrate again"
        )


def locate_defect(verdict: Verdict, image_grid: ImageGrid, include_heat_map: bool) -> Verdict:
    """Add the worst patch of a failed part in pixels, and the heat map."""
    if verdict.distances is None:
        return verdict
    image, grid_shape, _ = image_grid
    grid = verdict.distances.reshape(grid_shape)
    if verdict.outcome == "fail":
        row, column = map(int, np.unravel_index(np.nanargmax(grid), grid_shape))
        row_count, column_count = grid_shape
        box = PixelBox(
            left=column * image.width // column_count,
            top=row * image.height // row_count,
            right=-(-(column + 1) * image.width // column_count),
            bottom=-(-(row + 1) * image.height // row_count),
        )
        verdict = dataclasses.replace(verdict, defect_box=box)
    if include_heat_map:
        verdict = dataclasses.replace(
            verdict, heat_map=render_overlay(image, grid, verdict.threshold)
        )
    return verdict
