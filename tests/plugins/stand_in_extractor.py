"""A small ONNX extractor and synthetic images for it, so that tests need no torch."""

import io

import numpy as np
import onnx
from onnx import helper, numpy_helper
from PIL import Image

DIMENSION = 8


def create_model(image_size=224, seed=0, input_shape=None):
    """Random filters over blocks of 8 x 8 pixels. The first one measures the brightness."""
    weights = np.random.default_rng(seed).normal(size=(DIMENSION, 3, 8, 8)).astype(np.float32)
    weights -= weights.mean(axis=(1, 2, 3), keepdims=True)
    weights[0] = 0.3
    shape = input_shape or (1, 3, image_size, image_size)
    graph = helper.make_graph(
        [helper.make_node("Conv", ["pixels", "weights"], ["features"], strides=(8, 8))],
        "stand-in",
        [helper.make_tensor_value_info("pixels", onnx.TensorProto.FLOAT, shape)],
        [helper.make_tensor_value_info("features", onnx.TensorProto.FLOAT, None)],
        [numpy_helper.from_array(weights, "weights")],
    )
    model = helper.make_model(graph, opset_imports=[helper.make_opsetid("", 17)], ir_version=8)
    return model.SerializeToString()


def create_pixels(rng, *, has_defect=False):
    """Return 128 x 192 gray values. The defect covers y from 96 to 112, and x from 24 to 48."""
    pixels = rng.normal(120, 8, (128, 192)).astype(np.uint8)
    if has_defect:
        pixels[96:112, 24:48] = 255
    return pixels


def encode_image(image, file_format="PNG", **options):
    image = Image.fromarray(image) if isinstance(image, np.ndarray) else image
    image.save(file := io.BytesIO(), file_format, **options)
    return file.getvalue()
