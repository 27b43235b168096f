"""From (B, C, H, W) feature maps to verdicts and heat maps, on a temporary local cluster.

    python examples/patchcore.py OUTPUT_DIRECTORY [--extractor torch]

Copy `convert_to_patch_grids` and `inspect_batch`, and replace the extractor with your backbone.
A score is the largest Euclidean distance of a part's patches: not squared, and not reweighted as
in the PatchCore paper. Thresholds from such implementations do not transfer, so calibrate again.
"""

import argparse
import tempfile
from pathlib import Path

import numpy as np

from refbank import Station
from refbank.client.heat_maps import write_heat_map
from refbank.testing import LocalCluster

IMAGE_SHAPE = (96, 160)
PATCH_SIZE = 8
CHANNEL_COUNT = 32


def convert_to_patch_grids(feature_maps):
    """Return a (B, C, H, W) tensor or array as (B, H, W, C): refbank reads the last axis as C."""
    if hasattr(
        feature_maps, "detach"
    ):  # a torch tensor: any device and dtype, with or without grad
        feature_maps = feature_maps.detach().float().cpu()
    return np.moveaxis(np.asarray(feature_maps), 1, -1)


def inspect_batch(station, feature_maps, heat_map_paths):
    """Return one verdict for each image, and write the heat map of each scored one."""
    verdicts = []
    for grid, path in zip(convert_to_patch_grids(feature_maps), heat_map_paths, strict=True):
        verdicts.append(verdict := station.inspect_part(grid))
        if verdict.distances is not None:
            write_heat_map(verdict.distances, grid.shape[:2], path, verdict.threshold)
    return verdicts


def create_numpy_extractor():
    """Return a random convolution, as a stand-in that needs no deep learning framework."""
    weights = np.random.default_rng(0).normal(size=(CHANNEL_COUNT, PATCH_SIZE, PATCH_SIZE))

    def extract_features(images):
        count, height, _ = images.shape
        blocks = images.reshape(count, height // PATCH_SIZE, PATCH_SIZE, -1, PATCH_SIZE)
        return np.einsum("bhywx,cyx->bchw", blocks, weights / PATCH_SIZE)

    return extract_features


def create_torch_extractor():
    import torch

    torch.manual_seed(0)
    backbone = torch.nn.Sequential(
        torch.nn.Conv2d(1, CHANNEL_COUNT, PATCH_SIZE, stride=PATCH_SIZE),
        torch.nn.ReLU(),
        torch.nn.AvgPool2d(3, stride=1, padding=1),  # PatchCore's neighborhood aggregation
    )
    return lambda images: backbone(torch.from_numpy(images).float().unsqueeze(1))


EXTRACTORS = {"numpy": create_numpy_extractor, "torch": create_torch_extractor}


def create_images(rng, count):
    """Return grayscale images of a brushed surface."""
    phases = rng.uniform(0, 2 * np.pi, (count, 1, 1))
    stripes = np.sin(0.7 * np.arange(IMAGE_SHAPE[1]) + phases)
    return stripes + rng.normal(0, 0.05, (count, *IMAGE_SHAPE))


def run_example(client, state_directory, output_directory, extract_features):
    rng = np.random.default_rng(1)
    client.create_part_type("brushed-panel", dimension=CHANNEL_COUNT, capacity=2000)
    with Station(
        client, "brushed-panel", station_id="camera-1", state_directory=state_directory
    ) as station:
        approved = extract_features(create_images(rng, 30))
        station.add_approved_patches(convert_to_patch_grids(approved))
        for receipt in station.sync_contributions():
            client.wait_until_published(receipt)

        held_out = extract_features(create_images(rng, 199))
        station.calibrate_threshold(convert_to_patch_grids(held_out), false_reject_rate=0.01)

        images = create_images(rng, 4)
        images[2, 24:32, 104:128] += 2.0  # a scratch
        paths = [output_directory / f"part-{index}.png" for index in range(len(images))]
        verdicts = inspect_batch(station, extract_features(images), paths)
    for path, verdict in zip(paths, verdicts, strict=True):
        detail = verdict.reason or f"score {verdict.score:.3f}, threshold {verdict.threshold:.3f}"
        print(f"{path}: {verdict.outcome} ({detail})")
    return verdicts


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--extractor", choices=EXTRACTORS, default="numpy")
    arguments = parser.parse_args()
    extract_features = EXTRACTORS[arguments.extractor]()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory() as name, LocalCluster(Path(name, "cluster")) as cluster:
        client, state_directory = cluster.create_client(), Path(name, "station")
        run_example(client, state_directory, arguments.output_directory, extract_features)


if __name__ == "__main__":
    main()
