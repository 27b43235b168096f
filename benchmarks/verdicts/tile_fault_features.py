"""Writes the tiles' features with simulated camera faults, for detection.py.

Arguments: IMAGE_DIRECTORY OUTPUT_DIRECTORY [resnet | dinov2]
It also writes the files of tile_features.py, which describes the images and the requirements.
"""

import functools
import sys
from pathlib import Path

import numpy as np
import torch
from PIL import Image, ImageFilter
from transformers import AutoModel

from benchmarks.verdicts.tile_features import (
    extract_resnet_patches,
    list_paths,
    load_image,
    normalize,
    write_features,
)

FAULTY_IMAGE_STEP = 8
generator = np.random.default_rng(0)


def create_blank_frame(image, brightness):
    noise = generator.normal(brightness, 1.5, (*image.size, 1))
    return np.repeat(noise.round().clip(0, 255), 3, axis=2)


def overexpose_image(image):
    return np.minimum(3 * np.float32(image), 255)


FAULTS = {
    "black": functools.partial(create_blank_frame, brightness=4),
    "gray": functools.partial(create_blank_frame, brightness=110),
    "white": functools.partial(create_blank_frame, brightness=253),
    "blur_1": lambda image: image.filter(ImageFilter.GaussianBlur(1)),
    "blur_2": lambda image: image.filter(ImageFilter.GaussianBlur(2)),
    "blur_4": lambda image: image.filter(ImageFilter.GaussianBlur(4)),
    "overexposed": overexpose_image,
    "half_covered": lambda image: np.vstack(
        [np.float32(image)[:112], create_blank_frame(image, 4)[112:]]
    ),
    "rotated": lambda image: image.transpose(Image.Transpose.ROTATE_90),
}


@torch.inference_mode()
def extract_dinov2_patches(model, image):
    """Return (256, 384): the patch tokens of the last layer."""
    return model(normalize(image)).last_hidden_state[0, 1:].numpy()


BACKBONES = {
    "resnet": ("microsoft/resnet-50", extract_resnet_patches),
    "dinov2": ("facebook/dinov2-small", extract_dinov2_patches),
}

if __name__ == "__main__":
    image_directory, output_directory = map(Path, sys.argv[1:3])
    name, extract = BACKBONES[sys.argv[3] if len(sys.argv) > 3 else "resnet"]
    extract = functools.partial(extract, AutoModel.from_pretrained(name))
    write_features(image_directory, output_directory, extract)
    images = [load_image(p) for p in list_paths(image_directory)["normal"][::FAULTY_IMAGE_STEP]]
    for fault, apply_fault in FAULTS.items():
        features = [extract(apply_fault(image)) for image in images]
        np.save(output_directory / f"tile_fault_{fault}.npy", features)
