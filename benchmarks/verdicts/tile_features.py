"""Writes tile_normal.npy and tile_defective.npy, the real features that the benchmarks read.

A `_sources.npy` file beside each holds two rows: each image's physical tile, and its exposure.
A `_classes.npy` file holds each image's defect class.

Usage: python -m benchmarks.verdicts.tile_features IMAGE_DIRECTORY OUTPUT_DIRECTORY
It needs torch, transformers and pillow. IMAGE_DIRECTORY is a clone of the GitHub repository
"abin24/Magnetic-tile-defect-datasets." (Huang et al., "Saliency of magnetic tile surface defects").
"""

import functools
import re
import sys
from pathlib import Path

import numpy as np
import torch
from PIL import Image
from torch.nn.functional import adaptive_avg_pool1d, avg_pool2d, interpolate
from transformers import ResNetModel

IMAGENET_MEAN, IMAGENET_DEVIATION = np.float32([[0.485, 0.456, 0.406], [0.229, 0.224, 0.225]])


def load_image(path):
    return Image.open(path).convert("RGB").resize((224, 224), Image.Resampling.BILINEAR)


def normalize(image):
    """Return a batch of one image, (1, 3, 224, 224)."""
    pixels = torch.from_numpy((np.float32(image) / 255 - IMAGENET_MEAN) / IMAGENET_DEVIATION)
    return pixels.permute(2, 0, 1)[None]


@torch.inference_mode()
def extract_resnet_patches(model, image, is_pooled=True):
    """Return ResNet layers 2 and 3, smoothed: (784, 1536), or pooled to 128 channels each."""
    layers = model(normalize(image), output_hidden_states=True).hidden_states[2:4]
    maps = [interpolate(avg_pool2d(layer, 3, 1, 1), 28, mode="bilinear") for layer in layers]
    maps = [values[0].flatten(1).T for values in maps]
    return np.hstack([adaptive_avg_pool1d(values, 128) for values in maps] if is_pooled else maps)


def parse_name(path):
    """Return the frame number and the exposure of a file such as exp1_num_10181.jpg."""
    numbers = re.findall(r"\d+", path.stem)
    return int(numbers[-1]), int(numbers[0])


def list_paths(image_directory):
    normal_paths = set(image_directory.glob("MT_Free/**/*.jpg"))
    defective_paths = set(image_directory.glob("MT_*/**/*.jpg")) - normal_paths
    return {
        "normal": sorted(normal_paths, key=parse_name),
        "defective": sorted(defective_paths, key=parse_name),
    }


def assign_tiles(paths):
    """Return the physical tile of each of the sorted `paths`. Its exposures have close frames."""
    frames = [parse_name(path)[0] for path in paths]
    return np.cumsum(np.diff(frames, prepend=frames[0]) > 100)


def write_features(image_directory, output_directory, extract_patches):
    output_directory.mkdir(parents=True, exist_ok=True)
    for kind, paths in list_paths(image_directory).items():
        exposures = [parse_name(path)[1] for path in paths]
        np.save(output_directory / f"tile_{kind}_sources.npy", [assign_tiles(paths), exposures])
        classes = [path.relative_to(image_directory).parts[0][3:].lower() for path in paths]
        np.save(output_directory / f"tile_{kind}_classes.npy", classes)
        features = [extract_patches(load_image(path)) for path in paths]
        np.save(output_directory / f"tile_{kind}.npy", features)


if __name__ == "__main__":
    model = ResNetModel.from_pretrained("microsoft/resnet-50")
    write_features(*map(Path, sys.argv[1:]), functools.partial(extract_resnet_patches, model))
