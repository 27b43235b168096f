"""Each encoding is read right or refused by name, and each model depends only on its own bytes."""

import io
import itertools
import struct

import numpy as np
import onnx
import pytest
from onnx import helper, numpy_helper
from PIL import Image, ImageFile
from stand_in_extractor import create_model, encode_image

from refbank.errors import InvalidInputError
from refbank.images import encodings
from refbank.images.decoding import BIT_DEPTH_KEY, read_image
from refbank.images.extractor import Extractor

PIXELS = np.random.default_rng(0).integers(0, 256, (16, 24, 4), np.uint8)
GRAY, RGB = PIXELS[..., :1], PIXELS[..., :3]


def encode_tiff(samples, photometric, is_planar=False, tags=None):
    """Return an uncompressed file of the (height, width, sample) array, with a strip per plane."""
    height, width, sample_count = samples.shape
    strips = [item.tobytes() for item in (samples.transpose(2, 0, 1) if is_planar else [samples])]
    data = b"".join(strips)
    tags = {
        **{256: [width], 257: [height], 258: [8 * samples.itemsize] * sample_count, 259: [1]},
        **{262: [photometric], 277: [sample_count], 278: [height], 284: [1 + is_planar]},
        273: [8 + index * len(strips[0]) for index in range(len(strips))],
        279: [len(strip) for strip in strips],
        **(tags or {}),
    }
    entries = []
    for tag, values in sorted(tags.items()):
        value = values[0] if len(values) == 1 else 8 + len(data)
        data += struct.pack(f"<{len(values)}I", *values)
        entries.append(struct.pack("<HHII", tag, 4, len(values), value))
    directory = struct.pack("<H", len(entries)) + b"".join(entries) + bytes(4)
    return b"II*\0" + struct.pack("<I", 8 + len(data)) + data + directory


def widen_samples(samples):
    return samples.astype("<u2") * 257


def encode_mpo(second_size):
    image = Image.fromarray(RGB)
    return encode_image(image, "MPO", save_all=True, append_images=[image.resize(second_size)])


def open_image(content, is_loaded=False):
    image = Image.open(io.BytesIO(content))
    if is_loaded:
        image.load()
    return image


@pytest.mark.parametrize(
    ("photometric", "is_planar", "bit_depth"),
    list(itertools.product([0, 1, 2], [False, True], [8, 16])),
)
def test_a_tiff_layout_is_read_right_or_refused_by_name(photometric, is_planar, bit_depth):
    expected = RGB if photometric == 2 else GRAY
    samples = expected if bit_depth == 8 else widen_samples(expected)
    content = encode_tiff(~samples if photometric == 0 else samples, photometric, is_planar)
    try:
        image = read_image(content)
    except InvalidInputError as error:
        assert f"BitsPerSample=({bit_depth}," in str(error)
        assert is_planar or (photometric, bit_depth) == (0, 16)
    else:
        np.testing.assert_array_equal(np.atleast_3d(image), expected)
        assert image.info[BIT_DEPTH_KEY] == bit_depth


def test_16_bit_planes_are_refused_with_a_pillow_that_misreads_them(monkeypatch):
    monkeypatch.setattr(encodings, "_READS_ALL_PLANES", False)
    with pytest.raises(InvalidInputError, match="PlanarConfiguration=2"):
        read_image(encode_tiff(widen_samples(RGB), 2, is_planar=True))
    np.testing.assert_array_equal(read_image(encode_tiff(RGB, 2, is_planar=True)), RGB)


REFUSED_FILES = {
    r"BitsPerSample=\(12,\)": encode_tiff(widen_samples(GRAY), 1, tags={258: [12]}),
    "WhiteIsZero": encode_tiff(widen_samples(GRAY), 0),
    r"SampleFormat=\(2,\)": encode_tiff(GRAY, 1, tags={339: [2]}),
    "NewSubfileType=1": encode_tiff(GRAY, 1, tags={254: [1]}),
    "PackBits and a Predictor": encode_tiff(GRAY, 1, tags={259: [32773], 317: [2]}),
    "SubIFDs": encode_tiff(GRAY, 1, tags={330: [8]}),
    "SamplesPerPixel=4": encode_tiff(PIXELS, 2, tags={338: [0]}),
    "alpha channel that varies": encode_image(PIXELS),
    "several pages or frames": encode_mpo((24, 16)),
    "1 x 1 pixels": encode_image(PIXELS[:1, :1, 0]),
    "expected a JPEG, PNG, TIFF or BMP": encode_image(RGB, "GIF"),
}


@pytest.mark.parametrize("cause", REFUSED_FILES)
@pytest.mark.parametrize("convert", [bytes, open_image, lambda content: open_image(content, True)])
def test_other_encodings_are_refused_by_name(cause, convert):
    source = convert(REFUSED_FILES[cause])
    with pytest.raises(InvalidInputError, match=cause):
        read_image(source)


@pytest.mark.parametrize("alpha", [0, 255])
def test_a_constant_alpha_channel_is_ignored(alpha):
    pixels = np.dstack([RGB, np.full_like(GRAY, alpha)])
    np.testing.assert_array_equal(read_image(encode_image(pixels)), RGB)


@pytest.mark.parametrize("convert", [bytes, open_image])
def test_the_preview_of_a_jpeg_file_is_ignored(convert):
    expected = read_image(encode_image(RGB, "JPEG"))
    np.testing.assert_array_equal(read_image(convert(content := encode_mpo((12, 8)))), expected)
    stripped = content[: content.rfind(b"\xff\xd8\xff")]
    np.testing.assert_array_equal(read_image(convert(stripped)), expected)


def test_an_opened_file_that_is_truncated_is_refused(monkeypatch):
    monkeypatch.setattr(ImageFile, "LOAD_TRUNCATED_IMAGES", True)
    with pytest.raises(InvalidInputError, match="truncated"):
        read_image(open_image(encode_image(RGB, "BMP")[:-200]))


@pytest.mark.parametrize("is_attribute", [False, True])
def test_a_model_with_external_weights_is_refused(tmp_path, monkeypatch, is_attribute):
    monkeypatch.chdir(tmp_path)
    model = onnx.load_from_string(create_model(64))
    if is_attribute:
        weights = model.graph.initializer.pop()
        model.graph.node.insert(0, helper.make_node("Constant", [], ["weights"], value=weights))
    onnx.save(model, "model.onnx", save_as_external_data=True, convert_attribute=True)
    with pytest.raises(InvalidInputError, match="external_data=False"):
        Extractor.from_file("model.onnx")
    onnx.save(onnx.load("model.onnx"), "whole.onnx")
    assert Extractor.from_file("whole.onnx").grid_shape == (8, 8)


@pytest.mark.parametrize(
    "nodes",
    [
        [helper.make_node("Dropout", ["dense", "ratio", "is_training"], ["features"])],
        [  # It changes one run in a million.
            helper.make_node("RandomUniform", [], ["draw"], shape=[1], high=1.000001),
            helper.make_node("Floor", ["draw"], ["offset"]),
            helper.make_node("Add", ["dense", "offset"], ["features"]),
        ],
    ],
)
def test_a_model_that_is_not_deterministic_is_refused(nodes):
    model = onnx.load_from_string(create_model(64))
    model.graph.node[0].output[0] = "dense"
    model.graph.node.extend(nodes)
    for name, value in ("ratio", np.float32(0.1)), ("is_training", True):
        model.graph.initializer.append(numpy_helper.from_array(np.array(value), name))
    with pytest.raises(InvalidInputError, match="not deterministic"):
        Extractor(model.SerializeToString())
