"""What a station compares of an image itself, since resizing and the extractor can hide it."""

from __future__ import annotations

import msgspec
import numpy as np
from numpy.typing import NDArray
from PIL import Image

from refbank.images.decoding import BIT_DEPTH_KEY

_LINE_STEP = 4  # Every fourth row and column is measured.
_SATURATION_LEVEL = 250 / 255
_MIN_BRIGHTNESS, _MIN_DETAIL = 2 / 255, 0.05 / 255  # added, so that all ratios are finite


class ImageMeasures(msgspec.Struct, frozen=True, kw_only=True):
    """Calibrations store these, so a changed definition needs a new field."""

    width: int
    height: int
    bit_depth: int
    # The rest describes the gray values of the extractor's input, from 0 to 1.
    brightness: float
    saturated_share: float
    horizontal_sharpness: float  # the typical second difference, relative to `brightness`
    vertical_sharpness: float


def _compute_detail(lines: NDArray[np.float32]) -> float:
    """The square roots keep a few strong edges, such as a defect's, from dominating the mean."""
    roots = np.sqrt(np.abs(np.diff(lines, 2)))
    return float(roots.sum() / max(roots.size, 1)) ** 2 + _MIN_DETAIL


def measure_image(image: Image.Image, pixels: NDArray[np.float32]) -> ImageMeasures:
    """`image` is a result of `read_image`, and `pixels` one of `resize_pixels` for it."""
    rows = pixels[0, :, ::_LINE_STEP].mean(axis=0)
    columns = pixels[0, :, :, ::_LINE_STEP].mean(axis=0).T
    brightness = float(rows.mean()) + _MIN_BRIGHTNESS
    return ImageMeasures(
        width=image.width,
        height=image.height,
        bit_depth=image.info[BIT_DEPTH_KEY],
        brightness=brightness,
        saturated_share=float(np.mean(rows >= _SATURATION_LEVEL)),
        horizontal_sharpness=_compute_detail(rows) / brightness,
        vertical_sharpness=_compute_detail(columns) / brightness,
    )
