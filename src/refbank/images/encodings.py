"""The allow list of image encodings. Pillow opens others too, and reads some of them wrongly.

Nothing here converts an encoding: an accepted file must keep its patches, or the stored banks would
stop matching. journal/image-allow-list.md lists what each release of Pillow does with each entry.
"""

from __future__ import annotations

from typing import Any

import PIL
from PIL import Image
from PIL.ExifTags import Base as Tag

from refbank.errors import InvalidInputError

FORMATS = ("JPEG", "PNG", "TIFF", "BMP")
EXPECTED_FORMAT = "expected a JPEG, PNG, TIFF or BMP image"
_ALPHA_MODES = ("LA", "PA", "RGBA")
_MODES = ("1", "L", "P", "RGB", "RGBX", "CMYK", "YCbCr", "HSV", *_ALPHA_MODES)
_PNG_BIT_DEPTH_OFFSET = 24
_MPO_ENTRIES_TAG = 0xB002
_PACKBITS = 32773  # a value of Compression

_RGB, _PALETTE, _YCBCR = 2, 3, 6
# By PhotometricInterpretation: its name, its number of color samples, and their BitsPerSample.
_TIFF_COLOR_SPACES = {
    0: ("WhiteIsZero", 1, (1, 2, 4, 8)),
    1: ("BlackIsZero", 1, (1, 2, 4, 8, 16)),
    _RGB: ("RGB", 3, (8, 16)),
    _PALETTE: ("Palette", 1, (1, 2, 4, 8)),
    5: ("CMYK", 4, (8, 16)),
    _YCBCR: ("YCbCr", 3, (8,)),
}
_ALPHA_SAMPLES = ((1,), (2,))  # values of ExtraSamples
_PLANAR_8_BIT_SPACES = ("BlackIsZero", "RGB", "Palette", "CMYK")
# Earlier releases decode every uncompressed plane as 8-bit BlackIsZero samples.
_READS_ALL_PLANES = tuple(map(int, PIL.__version__.split(".")[:2])) >= (13, 1)


def _find_tiff_fault(tags: Any) -> str | None:
    """Return the tags that are not on the allow list, and what is expected instead."""
    if (new_type := tags.get(Tag.NewSubfileType, 0)) & ~2 or tags.get(Tag.SubfileType) == 2:
        return f"a thumbnail or mask first (NewSubfileType={new_type}); expected the full image"
    if Tag.SubIFDs in tags:
        return "further images in SubIFDs; expected one image"
    if set(sample_formats := tags.get(Tag.SampleFormat, (1,))) != {1}:
        return f"SampleFormat={sample_formats}; expected unsigned integers"
    if (photometric := tags.get(Tag.PhotometricInterpretation)) not in _TIFF_COLOR_SPACES:
        return f"PhotometricInterpretation={photometric}; expected gray, RGB, palette or CMYK"
    space, color_count, bit_depths = _TIFF_COLOR_SPACES[photometric]
    bit_counts = tags.get(Tag.BitsPerSample, (1,))
    if len(set(bit_counts)) > 1 or bit_counts[0] not in bit_depths:
        return (
            f"BitsPerSample={bit_counts} with PhotometricInterpretation={space}; expected one of "
            f"{bit_depths}"
        )
    sample_count = tags.get(Tag.SamplesPerPixel, color_count)
    extra_samples = tags.get(Tag.ExtraSamples, (2,) * (sample_count - color_count))
    if sample_count != color_count + (extra_samples in _ALPHA_SAMPLES):
        return (
            f"SamplesPerPixel={sample_count} with PhotometricInterpretation={space}; expected "
            f"{color_count}, and no further channel but alpha"
        )
    if tags.get(Tag.Compression) == _PACKBITS and tags.get(Tag.Predictor, 1) != 1:
        return "PackBits and a Predictor, which libtiff ignores; expected LZW or Deflate with it"
    if tags.get(Tag.Compression, 1) != 1:  # libtiff decodes it.
        return None
    if photometric == _YCBCR:
        return "uncompressed samples with PhotometricInterpretation=YCbCr; expected RGB"
    is_plain = space in _PLANAR_8_BIT_SPACES and bit_counts[0] == 8 and Tag.FillOrder not in tags
    if tags.get(Tag.PlanarConfiguration, 1) != 1 and not (is_plain or _READS_ALL_PLANES):
        return (
            f"PlanarConfiguration=2 with BitsPerSample={bit_counts}, which Pillow "
            f"{PIL.__version__} misreads; expected interleaved samples, or Pillow 13.1 or later"
        )
    return None


def _has_several_frames(image: Any, may_seek: bool) -> bool:
    """A JPEG file's previews and gain maps are smaller than its image, and do not count."""
    if image.format != "MPO":
        return bool(getattr(image, "is_animated", False))
    width, height = image.size
    for index, entry in enumerate(image.mpinfo[_MPO_ENTRIES_TAG][1:], 1):
        if not entry["Attribute"]["MPType"].startswith("Large Thumbnail"):
            if not may_seek:
                return True
            try:
                image.seek(index)
            except ValueError:  # An editor has stripped the frame, and kept its entry.
                continue
            if image.width * image.height >= width * height:
                return True
    return False


def check_encoding(image: Image.Image, name: str, *, may_seek: bool) -> None:
    """Raise unless the header is on the allow list. `may_seek` lets it select another frame."""
    if image.format not in (None, "MPO", *FORMATS):
        raise InvalidInputError(f"{name} has format={image.format!r}; {EXPECTED_FORMAT}")
    if image.mode not in _MODES and not image.mode.startswith("I;16"):
        raise InvalidInputError(
            f"{name} has mode={image.mode!r}; expected gray, RGB, palette or CMYK pixels with up "
            "to 16 unsigned bits for each channel"
        )
    if (tags := getattr(image, "tag_v2", None)) is not None and (fault := _find_tiff_fault(tags)):
        raise InvalidInputError(f"{name} is a TIFF file with {fault}")
    if _has_several_frames(image, may_seek):
        raise InvalidInputError(f"{name} has several pages or frames; expected one image")


def check_alpha(image: Image.Image, name: str) -> None:
    """The extractor gets no alpha channel, so that must not hold any part of the picture."""
    if image.mode == "P" and image.has_transparency_data:
        image = image.convert("RGBA")
    if image.mode in _ALPHA_MODES:
        low, high = image.getchannel("A").getextrema()
        if low != high:
            raise InvalidInputError(
                f"{name} has an alpha channel that varies from {low} to {high}, which would not be "
                "inspected; expected a constant one. Remove it with image.convert('RGB')"
            )


def get_bit_depth(image: Image.Image, content: bytes | None) -> int:
    """Return the bits of each channel. `content` is the file, without which PNG color has 8."""
    if image.mode in ("P", "PA"):
        return 8
    if (tags := getattr(image, "tag_v2", None)) is not None:
        return int(tags.get(Tag.BitsPerSample, (1,))[0])
    if image.format == "PNG" and content is not None:
        return content[_PNG_BIT_DEPTH_OFFSET]
    return 16 if image.mode.startswith("I;16") else 1 if image.mode == "1" else 8
