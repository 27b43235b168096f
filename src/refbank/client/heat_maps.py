"""Renders the patch distances of one part as a PNG image."""

from __future__ import annotations

import io
import math
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray
from PIL import Image

from refbank.errors import InvalidInputError
from refbank.system.files import check_suffix, open_private_file
from refbank.vectors import convert_to_array

_TARGET_SIZE_PIXELS, _MAX_OVERLAY_PIXELS = 512, 1024
_OVERLAY_OPACITIES = (140, 50)  # of 255, above the threshold and below it
_RAMP_COLORS = np.array([(13, 20, 60), (33, 110, 150), (120, 200, 170), (250, 245, 170)])
ABOVE_THRESHOLD_COLOR = (220, 30, 30)
MISSING_COLOR = (128, 128, 128)


def write_heat_map(
    distances: ArrayLike,
    grid_shape: tuple[int, int],
    path: Path | str,
    threshold: float | None = None,
) -> None:
    """Write one square for each patch of a row-major (height, width) grid.

    The colors run from dark blue at 0 to yellow at `threshold`, or at the largest distance if
    there is none. Distances above `threshold` are red; NaN, from `top_count`, is gray.
    """
    check_suffix(Path(path), ".png")
    values = convert_to_array(distances, "distances").astype(np.float64)
    shapes = [tuple(size for size in grid_shape if size != 1), (math.prod(grid_shape),)]
    if len(grid_shape) != 2 or min(grid_shape) < 1 or values.squeeze().shape not in shapes:
        raise InvalidInputError(
            f"grid_shape={grid_shape} does not match {values.size} distances of shape "
            f"{values.shape}; expected (height, width) with height * width equal to the patch count"
        )
    if threshold is not None and not 0 <= threshold < math.inf:
        raise InvalidInputError(f"threshold={threshold}; expected a finite value of at least 0")
    image = _color_patches(values.reshape(grid_shape), threshold)
    scale = max(1, _TARGET_SIZE_PIXELS // max(grid_shape))
    size = (image.width * scale, image.height * scale)
    with open_private_file(Path(path)) as file:
        image.resize(size, Image.Resampling.NEAREST).save(file, format="PNG")


def render_overlay(image: Image.Image, distances: NDArray[Any], threshold: float | None) -> bytes:
    """Return a PNG of `image`, at most 1,024 pixels on a side, tinted by a grid of `distances`."""
    if (scale := _MAX_OVERLAY_PIXELS / max(image.size)) < 1:
        width, height = (max(1, round(size * scale)) for size in image.size)
        image = image.resize((width, height), Image.Resampling.BILINEAR)
    is_above = distances > (math.inf if threshold is None else threshold)
    opacity = np.where(np.isnan(distances), 0, np.where(is_above, *_OVERLAY_OPACITIES))
    colors, mask = (
        layer.resize(image.size, Image.Resampling.NEAREST)
        for layer in (_color_patches(distances, threshold), Image.fromarray(opacity.astype("u1")))
    )
    overlay = Image.composite(colors, image.convert("RGB"), mask)
    overlay.save(file := io.BytesIO(), format="PNG", compress_level=1)
    return file.getvalue()


def _color_patches(values: NDArray[Any], threshold: float | None) -> Image.Image:
    finite_values = np.where(np.isfinite(values), values, 0.0)
    limit = float(finite_values.max()) if threshold is None else threshold
    stops = np.linspace(0.0, limit or 1.0, len(_RAMP_COLORS))
    pixels = np.stack([np.interp(finite_values, stops, ramp) for ramp in _RAMP_COLORS.T], axis=-1)
    pixels[values > limit] = ABOVE_THRESHOLD_COLOR
    pixels[np.isnan(values)] = MISSING_COLOR
    return Image.fromarray(pixels.round().astype(np.uint8))
