"""Decodes a camera image within stated limits."""

from __future__ import annotations

import io
import os
from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from PIL import Image, ImageFile, ImageOps, UnidentifiedImageError

from refbank.errors import InvalidInputError
from refbank.images.encodings import (
    EXPECTED_FORMAT,
    FORMATS,
    check_alpha,
    check_encoding,
    get_bit_depth,
)

MAX_IMAGE_BYTES = 256 * 2**20
MIN_SIDE_PIXEL_COUNT, MAX_PIXEL_COUNT = 8, 2**26
IMAGE_SIGNATURES = (b"\xff\xd8\xff", b"\x89PNG", b"II*\0", b"MM\0*", b"II+\0", b"MM\0+", b"BM")
BIT_DEPTH_KEY = "refbank.bit_depth"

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


def _check_header(image: Image.Image, name: str, *, may_seek: bool) -> None:
    if min(image.size) < MIN_SIDE_PIXEL_COUNT or image.width * image.height > MAX_PIXEL_COUNT:
        raise InvalidInputError(
            f"{name} has {image.width} x {image.height} pixels; expected at least "
            f"{MIN_SIDE_PIXEL_COUNT} on each side, and at most {MAX_PIXEL_COUNT} in all"
        )
    check_encoding(image, name, may_seek=may_seek)


def _decode_file(content: bytes, name: str) -> Image.Image:
    if len(content) > MAX_IMAGE_BYTES:
        raise InvalidInputError(f"{name} exceeds the limit of {MAX_IMAGE_BYTES} bytes")
    _check_header(image := Image.open(io.BytesIO(content), formats=FORMATS), name, may_seek=True)
    image.verify()  # Decoding ignores a PNG's checksums.
    image = Image.open(file := _TrackedFile(content), formats=FORMATS)
    file.is_exhausted = False
    image.load()
    if file.is_exhausted:
        raise OSError("the file is truncated")
    return image


def _read_content(source: ImageSource) -> bytes | None:
    """Return the file, also that of an image which Pillow has only opened. None for pixels."""
    if isinstance(source, bytes):
        return source
    if not isinstance(source, Image.Image):
        with Path(source).open("rb") as file:
            return file.read(MAX_IMAGE_BYTES + 1)
    if not isinstance(source, ImageFile.ImageFile) or source.format not in ("MPO", *FORMATS):
        return None
    if not source.tile or source.fp is None or source.decoderconfig or source.tell():
        return None  # The caller has loaded it, or has selected a scale or a frame.
    source.fp.seek(0)
    return source.fp.read(MAX_IMAGE_BYTES + 1)


def read_image(source: ImageSource) -> Image.Image:
    """Return the upright image in the mode "L", "RGB", or for 16-bit gray "F" from 0 to 255.

    Its `info[BIT_DEPTH_KEY]` has the source's bits for each channel.
    """
    is_path = isinstance(source, str | os.PathLike)
    name = f"the image {os.fspath(source)!r:.200}" if is_path else "the image"  # type: ignore[arg-type]
    try:
        if (content := _read_content(source)) is not None:
            image = _decode_file(content, name)
        else:
            assert isinstance(source, Image.Image)
            _check_header(image := source, name, may_seek=False)
        check_alpha(image, name)
        bit_depth = get_bit_depth(image, content)
        image = ImageOps.exif_transpose(image)
        if image.mode.startswith("I;16"):
            image = Image.fromarray(np.asarray(image, np.float32) / np.float32(257))
        elif image.mode not in ("L", "RGB"):
            image = image.convert("RGB")
        image.info[BIT_DEPTH_KEY] = bit_depth
        return image
    except InvalidInputError:
        raise
    except UnidentifiedImageError as error:
        raise InvalidInputError(
            f"{name} has another format or a bad header; {EXPECTED_FORMAT}"
        ) from error
    except Exception as error:  # Pillow's decoders raise many types.
        raise InvalidInputError(f"cannot read {name}: {error}") from error


def resize_pixels(image: Image.Image, height: int, width: int) -> NDArray[np.float32]:
    """Return RGB values from 0 to 1 in the shape (1, 3, height, width)."""
    resized = image.resize((width, height), Image.Resampling.BILINEAR)
    channels = np.atleast_3d(np.asarray(resized, np.float32) / 255).transpose(2, 0, 1)
    return np.ascontiguousarray(np.broadcast_to(channels, (1, 3, height, width)))
