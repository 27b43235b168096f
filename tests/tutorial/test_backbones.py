"""The exported backbones agree with the published models, as torch runs them."""

import numpy as np
import pytest
from PIL import Image

from refbank.images.extractor import Extractor

pytestmark = pytest.mark.pretrained


def compute_expected_patches(name, image):
    import torch
    from torch.nn.functional import adaptive_avg_pool1d, avg_pool2d, interpolate
    from transformers import AutoModel

    size, model_name = (224, "microsoft/resnet-50")
    if name == "dinov2-small":
        size, model_name = (392, "facebook/dinov2-small")
    pixels = np.float32(image.resize((size, size), Image.Resampling.BILINEAR)) / 255
    pixels = np.float32((pixels - (0.485, 0.456, 0.406)) / (0.229, 0.224, 0.225))
    with torch.inference_mode():
        batch = torch.from_numpy(pixels).permute(2, 0, 1)[None]
        output = AutoModel.from_pretrained(model_name)(batch, output_hidden_states=True)
        if name == "dinov2-small":
            return output.last_hidden_state[0, 1:].reshape(28, 28, -1).numpy()
        layers = (avg_pool2d(layer, 3, 1, 1) for layer in output.hidden_states[2:4])
        maps = (interpolate(layer, 28, mode="bilinear")[0].permute(1, 2, 0) for layer in layers)
        return np.concatenate([adaptive_avg_pool1d(values, 128) for values in maps], axis=-1)


@pytest.mark.parametrize("name", ["resnet50", "dinov2-small", "resnet50+dinov2-small"])
def test_each_patch_is_within_the_stated_tolerance(name):
    from refbank.images import backbones

    image = Image.fromarray(np.random.default_rng(0).integers(0, 256, (30, 40, 3), np.uint8))
    weights = (1.0, backbones._DINOV2_WEIGHT)
    parts = zip(name.split("+"), weights, strict=False)
    expected = np.concatenate([w * compute_expected_patches(n, image) for n, w in parts], axis=-1)
    extractor = Extractor(backbones.export_module(backbones.BACKBONES[name]()))
    errors = np.linalg.norm(extractor.extract_patches(image) - expected, axis=-1)
    print(name, (errors / np.linalg.norm(expected, axis=-1)).max())
    assert (errors <= 1e-4 * np.linalg.norm(expected, axis=-1)).all()
