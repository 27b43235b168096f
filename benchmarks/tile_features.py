"""Writes tile_normal.npy and tile_defective.npy, the real features that the benchmarks read.

Usage: python benchmarks/tile_features.py IMAGE_DIRECTORY OUTPUT_DIRECTORY
It needs torch, transformers and pillow. IMAGE_DIRECTORY is a clone of the GitHub repository
"abin24/Magnetic-tile-defect-datasets." (Huang et al., "Saliency of magnetic tile surface defects").
"""

import sys
from pathlib import Path

import numpy as np
import torch
from PIL import Image
from torch.nn.functional import adaptive_avg_pool1d, avg_pool2d, interpolate
from transformers import ResNetModel

IMAGENET_MEAN, IMAGENET_DEVIATION = np.float32([[0.485, 0.456, 0.406], [0.229, 0.224, 0.225]])


@torch.inference_mode()
def extract_patches(model, path):
    """Return (784, 256): ResNet layers 2 and 3, smoothed and pooled to 128 channels each."""
    image = Image.open(path).convert("RGB").resize((224, 224), Image.Resampling.BILINEAR)
    pixels = torch.from_numpy((np.float32(image) / 255 - IMAGENET_MEAN) / IMAGENET_DEVIATION)
    layers = model(pixels.permute(2, 0, 1)[None], output_hidden_states=True).hidden_states[2:4]
    maps = [interpolate(avg_pool2d(layer, 3, 1, 1), 28, mode="bilinear") for layer in layers]
    return np.hstack([adaptive_avg_pool1d(values[0].flatten(1).T, 128) for values in maps])


if __name__ == "__main__":
    image_directory, output_directory = map(Path, sys.argv[1:])
    model = ResNetModel.from_pretrained("microsoft/resnet-50")
    normal_paths = set(image_directory.glob("MT_Free/**/*.jpg"))
    defective_paths = set(image_directory.glob("MT_*/**/*.jpg")) - normal_paths
    for kind, paths in ("normal", normal_paths), ("defective", defective_paths):
        features = [extract_patches(model, path) for path in sorted(paths)]
        np.save(output_directory / f"tile_{kind}.npy", features)
