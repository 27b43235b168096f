"""Decodes a camera image within stated limits."""

from __future__ import annotations

import io
import os
from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from PIL import Image, ImageOps, UnidentifiedImageError

from refbank.errors import InvalidInputError

MAX_IMAGE_BYTES = 256 * 2**20
MAX_PIXEL_COUNT = 2**26
IMAGE_SIGNATURES = (b"\xff\xd8\xff", b"\x89PNG", b"II*\0", b"MM\0*", b"II+\0", b"MM\0+", b"BM")
_FORMATS = ("JPEG", "PNG", "TIFF", "BMP")
_EXPECTED = "expected a JPEG, PNG, TIFF or BMP image"

ImageSource = str | os.PathLike[str] | bytes | Image.Image  # a path, a file's content, or pixels


class _TrackedFile(io.BytesIO):
    """A program that sets Pillow's LOAD_TRUNCATED_IMAGES would get a cut file padded instead."""

    is_exhausted = False

    def read(self, size: int | None = -1, /) -> bytes:
        content = super().read(size)
        self.is_exhausted |= not content and self.tell() >= len(self.getvalue())
        return content


def is_image_source(value: object) -> bool:
    return isinstance(value, str | os.PathLike | bytes | Image.Image)


def _check_image(image: Image.Image, name: str) -> None:
    if not 0 < image.width * image.height <= MAX_PIXEL_COUNT:
        raise InvalidInputError(
            f"{name} has {image.width} x {image.height} pixels; expected 1 to {MAX_PIXEL_COUNT}"
        )
    if image.mode in ("I", "F"):
        raise InvalidInputError(
            f"{name} has mode={image.mode!r}, whose brightest value is undefined; expected 8 or 16 "
            "unsigned bits for each channel"
        )
    if image.format != "MPO" and getattr(image, "is_animated", False):  # MPO: a JPEG's previews
        raise InvalidInputError(f"{name} has several pages or frames; expected one image")


def _decode_file(content: bytes, name: str) -> Image.Image:
    if len(content) > MAX_IMAGE_BYTES:
        raise InvalidInputError(f"{name} exceeds the limit of {MAX_IMAGE_BYTES} bytes")
    _check_image(image := Image.open(io.BytesIO(content), formats=_FORMATS), name)
    image.verify()  # Decoding ignores a PNG's checksums.
    image = Image.open(file := _TrackedFile(content), formats=_FORMATS)
    file.is_exhausted = False
    image.load()
    if file.is_exhausted:
        raise OSError("the file is truncated")
    return image


def read_image(source: ImageSource) -> Image.Image:
    """Return the upright image in the mode "L", "RGB", or for 16-bit gray "F" from 0 to 255."""
    is_path = isinstance(source, str | os.PathLike)
    name = f"the image {os.fspath(source)!r:.200}" if is_path else "the image"  # type: ignore[arg-type]
    try:
        if isinstance(source, Image.Image):
            _check_image(image := source, name)
        elif isinstance(source, bytes):
            image = _decode_file(source, name)
        else:
            with Path(source).open("rb") as file:
                image = _decode_file(file.read(MAX_IMAGE_BYTES + 1), name)
        image = ImageOps.exif_transpose(image)
        if image.mode.startswith("I;16"):
            return Image.fromarray(np.asarray(image, np.float32) / np.float32(257))
        return image if image.mode in ("L", "RGB") else image.convert("RGB")
    except InvalidInputError:
        raise
    except UnidentifiedImageError as error:
        raise InvalidInputError(
            f"{name} has another format or a bad header; {_EXPECTED}"
        ) from error
    except Exception as error:  # Pillow's decoders raise many types.
        raise InvalidInputError(f"cannot read {name}: {error}") from error


def resize_pixels(image: Image.Image, height: int, width: int) -> NDArray[np.float32]:
    """Return RGB values from 0 to 1 in the shape (1, 3, height, width)."""
    resized = image.resize((width, height), Image.Resampling.BILINEAR)
    channels = np.atleast_3d(np.asarray(resized, np.float32) / 255).transpose(2, 0, 1)
    return np.ascontiguousarray(np.broadcast_to(channels, (1, 3, height, width)))
