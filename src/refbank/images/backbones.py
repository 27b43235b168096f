"""Pretrained backbones as torch modules that meet the contract of `Extractor`, and their export."""

from __future__ import annotations

import warnings
from typing import Any

import torch
from torch.nn.functional import avg_pool2d, interpolate
from transformers import Dinov2Model, ResNetModel

GRID_SIZE = 28
_IMAGENET_MEAN, _IMAGENET_DEVIATION = (0.485, 0.456, 0.406), (0.229, 0.224, 0.225)
_POOLED_CHANNEL_COUNT = 128  # of each ResNet layer
_DINOV2_WEIGHT = 0.4  # The best of those in journal/images.md.


def _normalize_pixels(pixels: Any) -> Any:
    mean, deviation = torch.tensor([_IMAGENET_MEAN, _IMAGENET_DEVIATION])[..., None, None]
    return (pixels - mean) / deviation


class _ResNet50(torch.nn.Module):  # type: ignore[misc]
    """As in PatchCore: layers 2 and 3, each averaged over 3 x 3 positions and adjacent channels."""

    image_sizes = (8 * GRID_SIZE,)

    def __init__(self) -> None:
        super().__init__()
        self.model = ResNetModel.from_pretrained("microsoft/resnet-50")

    def forward(self, pixels: Any) -> Any:
        values, halves = self.model.embedder(_normalize_pixels(pixels)), []
        for index, stage in enumerate(self.model.encoder.stages[:3]):
            values = stage(values)
            if index > 0:  # All three steps are linear, so the channels can be reduced first.
                pooled = values.unflatten(1, (_POOLED_CHANNEL_COUNT, -1)).mean(2)
                halves.append(interpolate(avg_pool2d(pooled, 3, 1, 1), GRID_SIZE, mode="bilinear"))
        return torch.cat(halves, 1)


class _Dinov2Small(torch.nn.Module):  # type: ignore[misc]
    image_sizes = (14 * GRID_SIZE,)

    def __init__(self) -> None:
        super().__init__()
        self.model = Dinov2Model.from_pretrained("facebook/dinov2-small")
        embeddings, (size,) = self.model.embeddings, self.image_sizes
        with torch.no_grad():  # The position embeddings are resized once, not in each run.
            tokens = torch.empty(1, 1 + GRID_SIZE**2, self.model.config.hidden_size)
            positions = embeddings.interpolate_pos_encoding(tokens, size, size)
        embeddings.interpolate_pos_encoding = lambda *_: positions

    def forward(self, pixels: Any) -> Any:
        tokens = self.model(_normalize_pixels(pixels)).last_hidden_state[:, 1:]
        return tokens.transpose(1, 2).unflatten(2, (GRID_SIZE, GRID_SIZE))


class _Concatenation(torch.nn.Module):  # type: ignore[misc]
    image_sizes = (*_ResNet50.image_sizes, *_Dinov2Small.image_sizes)

    def __init__(self) -> None:
        super().__init__()
        self.resnet, self.dinov2 = _ResNet50(), _Dinov2Small()

    def forward(self, small_pixels: Any, large_pixels: Any) -> Any:
        return torch.cat([self.resnet(small_pixels), _DINOV2_WEIGHT * self.dinov2(large_pixels)], 1)


BACKBONES = {
    "resnet50": _ResNet50,
    "dinov2-small": _Dinov2Small,
    "resnet50+dinov2-small": _Concatenation,
}


def export_module(module: Any) -> bytes:
    """Return the ONNX model of an instance of one of BACKBONES."""
    inputs = tuple(torch.zeros(1, 3, size, size) for size in module.image_sizes)
    with warnings.catch_warnings(action="ignore"):
        program = torch.onnx.export(module.eval(), inputs, dynamo=True, verbose=False)
    model = program.model_proto
    for item in (*model.graph.node, *model.graph.value_info, model.graph):
        item.ClearField("metadata_props")  # They hold this machine's paths.
    return bytes(model.SerializeToString())
