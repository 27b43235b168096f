"""Runs an ONNX model that turns an image into a grid of patches."""

from __future__ import annotations

import os
from pathlib import Path
from typing import Any, Self

import numpy as np
from numpy.typing import NDArray
from PIL import Image

from refbank.errors import InvalidInputError
from refbank.images.decoding import ImageSource, read_image, resize_pixels
from refbank.images.measures import ImageMeasures, measure_image
from refbank.protocol.extractors import compute_extractor_id, read_model_file
from refbank.protocol.onnx_models import check_model

_MAX_RUN_DIFFERENCE = 1e-4  # of the largest feature; parallel sums may round differently


def _create_session(model: bytes, thread_count: int) -> Any:
    os.environ.setdefault("ORT_DISABLE_TELEMETRY", "1")
    try:
        import onnxruntime
    except ImportError as error:
        raise InvalidInputError(
            "images need ONNX Runtime; install refbank with the extra [images]"
        ) from error
    onnxruntime.disable_telemetry_events()
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = thread_count
    # Otherwise its threads would keep the cores busy during the search that follows.
    options.add_session_config_entry("session.force_spinning_stop", "1")
    try:
        return onnxruntime.InferenceSession(model, options, ["CPUExecutionProvider"])
    except Exception as error:  # Its exceptions have no other common base.
        raise InvalidInputError(f"the extractor is not a valid ONNX model: {error}") from error


def _get_input_size(item: Any) -> tuple[int, int]:
    sizes = item.shape[1:]
    is_fixed = len(sizes) == 3 and all(isinstance(size, int) for size in sizes)
    if item.type != "tensor(float)" or not is_fixed or sizes[0] != 3:
        raise InvalidInputError(
            f"the extractor's input {item.name!r} is a {item.type} of shape {item.shape}; expected "
            "float32 of shape (1, 3, height, width), with a fixed height and width"
        )
    return sizes[1], sizes[2]


class Extractor:
    """Thread-safe. Each input of the model gets the image at that input's size.

    The inputs are RGB values from 0 to 1, so the model includes its normalization. Its only output
    is a feature map of shape (1, dimension, grid height, grid width) that spans the whole image.
    """

    def __init__(self, model: bytes, thread_count: int = 2) -> None:
        self.extractor_id = compute_extractor_id(model)
        check_model(model)
        self._session = _create_session(model, thread_count)
        self._sizes = {item.name: _get_input_size(item) for item in self._session.get_inputs()}
        # This run also allocates what the first part would wait for.
        rng = np.random.default_rng(0)
        inputs = {name: rng.random((1, 3, *size), np.float32) for name, size in self._sizes.items()}
        outputs = self._run_model(inputs)
        shapes = [np.shape(output) for output in outputs]
        if not self._sizes or len(shapes) != 1 or len(shapes[0]) != 4 or shapes[0][0] != 1:
            raise InvalidInputError(
                f"the extractor has {len(self._sizes)} inputs, and outputs of the shapes {shapes}; "
                "expected an image, and one output of shape (1, dimension, height, width)"
            )
        first, second = np.array([outputs[0], self._run_model(inputs)[0]], np.float64)
        if (difference := np.abs(first - second).max()) > _MAX_RUN_DIFFERENCE * np.abs(first).max():
            raise InvalidInputError(
                f"the extractor is not deterministic: its features of one image differ by up to "
                f"{difference:.3g}; export it without dropout, after model.eval()"
            )
        self.dimension, self.grid_shape = shapes[0][1], shapes[0][2:]

    @classmethod
    def from_file(cls, path: Path | str, thread_count: int = 2) -> Self:
        return cls(read_model_file(Path(path)), thread_count)

    def _run_model(self, inputs: dict[str, NDArray[np.float32]]) -> list[NDArray[Any]]:
        try:
            return list(self._session.run(None, inputs))
        except Exception as error:
            raise InvalidInputError(f"the extractor has failed: {error}") from error

    def extract_patches(self, image: ImageSource) -> NDArray[np.float32]:
        """Return the patches in the shape (grid height, grid width, dimension)."""
        return self.extract_from_decoded(read_image(image))[0]

    def extract_from_decoded(self, image: Image.Image) -> tuple[NDArray[np.float32], ImageMeasures]:
        """`image` is a result of `read_image`."""
        inputs = {name: resize_pixels(image, *size) for name, size in self._sizes.items()}
        patches = np.ascontiguousarray(self._run_model(inputs)[0][0].transpose(1, 2, 0), np.float32)
        return patches, measure_image(image, max(inputs.values(), key=np.size))
