"""Writes a bank of real ResNet-50 features of the magnetic tile images, and held-out parts.

    python -m benchmarks.real_bank IMAGE_DIRECTORY OUTPUT_DIRECTORY [--dimension 1536]

The split is by physical tile. The bank has each of its images once unchanged, and then flipped,
shifted and re-exposed copies until it has `--row-count` rows. The parts are never augmented.
The files are bank.npy (row, dimension), and normal.npy and defective.npy (part, patch, dimension).
benchmarks/verdicts/tile_features.py describes the images and the requirements.
"""

import argparse
import functools
import multiprocessing
import os
from pathlib import Path

import numpy as np
import torch
from transformers import ResNetModel

from benchmarks.verdicts.tile_features import (
    assign_tiles,
    extract_resnet_patches,
    list_paths,
    load_image,
)

PATCH_COUNT = 784
PART_COUNT, HELD_OUT_TILE_COUNT = 60, 20
MAX_SHIFT_PIXELS = 6


def augment_image(image, copy_index, seed):
    """Flip `image` according to `copy_index`, shift it, and apply a random gain and gamma."""
    rng, pixels = np.random.default_rng(seed), np.float32(image) / 255
    pixels = pixels[:: -1 if copy_index & 2 else 1, :: -1 if copy_index & 1 else 1]
    padded = np.pad(pixels, [(MAX_SHIFT_PIXELS,) * 2] * 2 + [(0, 0)], mode="reflect")
    top, left = rng.integers(0, 2 * MAX_SHIFT_PIXELS + 1, 2)
    pixels = padded[top : top + len(pixels), left : left + len(pixels)]
    gain, gamma = rng.uniform(0.85, 1.15), rng.uniform(0.9, 1.1)
    return np.round(255 * np.clip(gain * pixels**gamma, 0, 1))


@functools.cache
def load_model():
    torch.set_num_threads(1)
    model = ResNetModel.from_pretrained("microsoft/resnet-50").eval()
    model.encoder.stages = model.encoder.stages[:3]
    return model


def extract_patches(dimension, task):
    path, copy_index, seed = task
    image = augment_image(load_image(path), copy_index, seed) if copy_index else load_image(path)
    return extract_resnet_patches(load_model(), image, is_pooled=dimension == 256)


def list_tasks(image_directory, image_count, seed):
    """Return a path, a copy index and a seed for each image of each output file."""
    rng, paths = np.random.default_rng(seed), list_paths(image_directory)
    tiles = assign_tiles(paths["normal"])
    is_held_out = np.isin(tiles, rng.choice(tiles.max() + 1, HELD_OUT_TILE_COUNT, replace=False))
    parts = {"normal": np.flatnonzero(is_held_out), "defective": len(paths["defective"])}
    tasks = {
        kind: [(paths[kind][index], 0, 0) for index in rng.permutation(indices)[:PART_COUNT]]
        for kind, indices in parts.items()
    }
    originals = [paths["normal"][index] for index in rng.permutation(np.flatnonzero(~is_held_out))]
    tasks["bank"] = [
        (originals[index % len(originals)], index // len(originals), (seed, index))
        for index in range(image_count)
    ]
    return tasks


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("image_directory", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--row-count", type=int, default=2_000_000)
    parser.add_argument("--dimension", type=int, choices=(256, 1536), default=256)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    options.output_directory.mkdir(parents=True, exist_ok=True)
    tasks = list_tasks(options.image_directory, -(-options.row_count // PATCH_COUNT), options.seed)
    extract = functools.partial(extract_patches, options.dimension)
    with multiprocessing.get_context("spawn").Pool(len(os.sched_getaffinity(0))) as pool:
        for kind in "normal", "defective":
            np.save(options.output_directory / f"{kind}.npy", pool.map(extract, tasks[kind]))
        shape = options.row_count, options.dimension
        partial_path = options.output_directory / "bank.partial"
        bank = np.lib.format.open_memmap(partial_path, "w+", "<f4", shape)
        for index, patches in enumerate(pool.imap(extract, tasks["bank"], 8)):
            rows = bank[index * PATCH_COUNT : (index + 1) * PATCH_COUNT]
            rows[:] = patches[: len(rows)]
        bank.flush()
    partial_path.replace(partial_path.with_suffix(".npy"))


if __name__ == "__main__":
    main()
