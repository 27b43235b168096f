"""An image gives the same patches however it is saved, or an error that names the cause."""

import struct
import zlib

import numpy as np
import pytest
from PIL import Image, ImageFile
from stand_in_extractor import DIMENSION, create_model, create_pixels, encode_image

from refbank.errors import InvalidInputError
from refbank.images.extractor import Extractor

PIXELS = create_pixels(np.random.default_rng(0), has_defect=True)
GRAY = Image.fromarray(PIXELS)


@pytest.fixture(scope="module")
def extractor():
    return Extractor(create_model(64))


def encode_rotated(file_format):
    (exif := Image.Exif())[0x0112] = 6
    return encode_image(GRAY.transpose(Image.Transpose.ROTATE_90), file_format, exif=exif)


@pytest.mark.parametrize(
    "image",
    [
        GRAY,
        encode_image(GRAY, "BMP"),
        encode_image(GRAY, "TIFF"),
        encode_image(GRAY, "TIFF", compression="tiff_lzw"),
        encode_image(GRAY.convert("RGB"), "BMP"),
        *(encode_image(GRAY.convert(mode)) for mode in ("RGB", "RGBA", "LA", "P")),
        encode_rotated("PNG"),
        encode_rotated("TIFF"),
    ],
    ids=lambda _: "",
)
def test_lossless_variants_give_equal_patches(extractor, tmp_path, image):
    (path := tmp_path / "pièce 1.png").write_bytes(encode_image(GRAY))
    expected = extractor.extract_patches(path)
    assert expected.shape == (8, 8, DIMENSION) == (*extractor.grid_shape, extractor.dimension)
    assert np.unravel_index(expected[..., 0].argmax(), (8, 8)) == (6, 1)
    np.testing.assert_array_equal(extractor.extract_patches(image), expected)


@pytest.mark.parametrize(
    "image",
    [
        encode_image(PIXELS.astype(np.uint16) * 257),
        encode_image(PIXELS.astype(np.uint16) * 257, "TIFF"),
        encode_image((PIXELS.astype(np.uint16) * 257).astype(">u2"), "TIFF"),
        encode_image(GRAY, "JPEG", quality=100),
        encode_image(GRAY.convert("CMYK"), "JPEG", quality=100, progressive=True),
    ],
    ids=lambda _: "",
)
def test_other_variants_differ_only_by_rounding(extractor, image):
    expected = extractor.extract_patches(GRAY)
    np.testing.assert_allclose(extractor.extract_patches(image), expected, atol=0.2)


def test_16_bit_images_keep_their_low_bits(extractor):
    first, second = (
        extractor.extract_patches(encode_image(np.full((64, 64), value, np.uint16)))
        for value in (1000, 1020)
    )
    np.testing.assert_allclose(second[..., 0] / first[..., 0], 1.02, rtol=1e-4)


@pytest.mark.parametrize("file_format", ["JPEG", "PNG", "TIFF", "BMP"])
@pytest.mark.parametrize("pads_files", [False, True])
def test_a_truncated_file_is_refused(extractor, monkeypatch, file_format, pads_files):
    monkeypatch.setattr(ImageFile, "LOAD_TRUNCATED_IMAGES", pads_files)
    content = encode_image(GRAY, file_format)
    with pytest.raises(InvalidInputError, match="cannot read the image"):
        extractor.extract_patches(content[: len(content) * 9 // 10])


def encode_png_header(width, height):
    content = encode_image(GRAY)
    chunk = b"IHDR" + struct.pack(">II", width, height) + content[24:29]
    return content[:12] + chunk + struct.pack(">I", zlib.crc32(chunk)) + content[33:]


def flip_byte(content):
    return content[:-40] + bytes([content[-40] ^ 1]) + content[-39:]


@pytest.mark.parametrize(
    ("image", "cause"),
    [
        (b"", "another format"),
        (encode_image(GRAY, "GIF"), "expected a JPEG, PNG, TIFF or BMP"),
        (encode_png_header(9000, 9000), "9000 x 9000 pixels"),
        (encode_png_header(60_000, 60_000), "exceeds limit"),
        (flip_byte(encode_image(GRAY)), "checksum"),
        (encode_image(PIXELS.astype(np.float32), "TIFF"), "mode='F'"),
        (encode_image(GRAY, "TIFF", save_all=True, append_images=[GRAY]), "several pages"),
        ("absent.png", "absent.png.*No such file"),
    ],
    ids=lambda _: "",
)
def test_a_bad_image_names_its_cause(extractor, image, cause):
    with pytest.raises(InvalidInputError, match=cause):
        extractor.extract_patches(image)


@pytest.mark.parametrize(
    ("model", "cause"),
    [
        (b"not a model", "not a valid ONNX model"),
        (create_model(input_shape=(1, 3, "height", "width")), "fixed height and width"),
    ],
    ids=lambda _: "",
)
def test_a_bad_model_names_its_cause(model, cause):
    with pytest.raises(InvalidInputError, match=cause):
        Extractor(model)


def test_a_model_may_have_any_batch_size():
    assert Extractor(create_model(input_shape=("batch", 3, 16, 24))).grid_shape == (2, 3)
