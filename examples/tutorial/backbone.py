"""Turns an image into PatchCore-style patches, with a ResNet-50 that was trained on ImageNet.

It needs torch and transformers. The first call downloads the model from Hugging Face.
"""

import functools

import numpy as np
import torch
from PIL import Image, ImageOps
from torch.nn.functional import adaptive_avg_pool1d, avg_pool2d, interpolate
from transformers import ResNetModel

MODEL_NAME = "microsoft/resnet-50"  # or the directory of a saved copy
IMAGE_SIZE = 224
GRID_SIZE = IMAGE_SIZE // 8  # Layer 2 has a stride of 8 pixels.
DIMENSION = 256
IMAGENET_MEAN, IMAGENET_DEVIATION = np.float32([[0.485, 0.456, 0.406], [0.229, 0.224, 0.225]])


@functools.cache
def load_model():
    # On a busy PC, many threads for one small image mostly wait for each other.
    torch.set_num_threads(min(torch.get_num_threads(), 2))
    return ResNetModel.from_pretrained(MODEL_NAME)


def read_pixels(path):
    """Return the normalized image with the shape (1, 3, IMAGE_SIZE, IMAGE_SIZE)."""
    with Image.open(path) as image:
        if image.mode.startswith(("I", "F")):  # Pillow would clip these values to 255.
            raise ValueError(f"{path} has mode={image.mode!r}; expected 8 bits for each channel")
        colors = ImageOps.exif_transpose(image).convert("RGB")
    resized = colors.resize((IMAGE_SIZE, IMAGE_SIZE), Image.Resampling.BILINEAR)
    pixels = (np.float32(resized) / 255 - IMAGENET_MEAN) / IMAGENET_DEVIATION
    return torch.from_numpy(pixels).permute(2, 0, 1)[None]


@torch.inference_mode()
def extract_patches(path):
    """Return (28, 28, 256) float32: layers 2 and 3, smoothed and pooled to 128 channels each."""
    layers = load_model()(read_pixels(path), output_hidden_states=True).hidden_states[2:4]
    halves = []
    for layer in layers:
        feature_map = interpolate(avg_pool2d(layer, 3, 1, 1), GRID_SIZE, mode="bilinear")[0]
        halves.append(adaptive_avg_pool1d(feature_map.permute(1, 2, 0), DIMENSION // 2))
    return torch.cat(halves, dim=-1).numpy()
