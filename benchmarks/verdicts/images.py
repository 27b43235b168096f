"""Times an image file to its verdict through `Station` and its service, for each given extractor.

Usage: python -m benchmarks.verdicts.images IMAGE_DIRECTORY MODEL.onnx... [--thread-count N]
IMAGE_DIRECTORY has the magnetic tiles; see tile_features.py. With --anomalib, and anomalib
installed, it instead times that library's default PatchCore on the same images.
"""

import argparse
import os
import tempfile
import time
from pathlib import Path

import numpy as np

BANK_IMAGE_COUNT, CALIBRATION_IMAGE_COUNT, TIMED_IMAGE_COUNT = 60, 19, 40
CAPACITY = 6144  # anomalib's default of a tenth of its patches


def print_times(name, inspect_image, paths):
    times = []
    for path in [paths[0], *paths]:
        started_at = time.perf_counter(), time.process_time()
        inspect_image(path)
        times.append(np.subtract((time.perf_counter(), time.process_time()), started_at))
    wall, cpu = 1000 * np.array(times[1:]).T
    print(f"{name}: median {np.median(wall):.0f} ms, max {wall.max():.0f}, CPU {cpu.mean():.0f}")


def time_refbank(model_path, bank_paths, calibration_paths, timed_paths, thread_count):
    from benchmarks.replicas.station_bank import PART_TYPE, run_service
    from benchmarks.verdicts.service import ServiceCaller
    from refbank import Station
    from refbank.images.extractor import Extractor
    from refbank.testing import LocalCluster

    def inspect_image(path):
        assert station.inspect_part(path).score is not None

    def render_heat_map(path):
        assert station.inspect_part(path, include_heat_map=True).heat_map

    def post_image(path):
        assert service.send_request("POST", "/v1/inspect", path.read_bytes())["score"] is not None

    extractor, label = Extractor.from_file(model_path, thread_count), model_path.stem
    identity = {"extractor_id": extractor.extractor_id}
    with tempfile.TemporaryDirectory() as name, LocalCluster(Path(name, "cluster"), 1) as cluster:
        client = cluster.create_client()
        client.create_part_type(PART_TYPE, extractor.dimension, CAPACITY, **identity)
        client.store_extractor(PART_TYPE, model_path)
        patches = np.stack([extractor.extract_patches(path) for path in bank_paths])
        client.wait_until_published(
            client.submit_contribution(PART_TYPE, patches, station_id="a", sequence=1, **identity)
        )
        options, directory = {"scoring": "local", "thread_count": thread_count}, Path(name, "b")
        with Station(
            client, PART_TYPE, station_id="b", state_directory=directory, **options
        ) as station:
            station.wait_until_ready()
            station.calibrate_threshold(calibration_paths, 0.05, allow_young_bank=True)
            print_times(f"{label} alone", extractor.extract_patches, timed_paths)
            print_times(f"{label}, Station", inspect_image, timed_paths)
            print_times(f"{label}, with the heat map", render_heat_map, timed_paths)
        settings = f"station_id = 'b'\nthread_count = {thread_count}"
        with run_service(cluster, directory, settings, os.sched_getaffinity(0)) as address:
            service = ServiceCaller(*address)
            service.send_request("GET", "/v1/ready?timeout_seconds=600")
            print_times(f"{label}, service (the CPU is the caller's)", post_image, timed_paths)


def time_anomalib(timed_paths, thread_count):
    """The backbone has random weights and the bank random rows, which cost the same time."""
    import torch
    from anomalib.data.utils import read_image
    from anomalib.models import Patchcore

    torch.set_num_threads(thread_count)
    module = Patchcore(pre_trained=False)
    model, transform = module.model.eval(), module.pre_processor.transform
    model.memory_bank = torch.randn(CAPACITY, 1536)
    with torch.inference_mode():
        print_times(
            "anomalib",
            lambda path: model(transform(read_image(path, as_tensor=True)[None])),
            timed_paths,
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("image_directory", type=Path)
    parser.add_argument("model_paths", type=Path, nargs="*")
    parser.add_argument("--thread-count", type=int, default=1)
    parser.add_argument("--anomalib", action="store_true")
    options = parser.parse_args()
    paths = np.random.default_rng(0).permutation(
        sorted(options.image_directory.glob("**/MT_Free/**/*.jpg"))
    )
    counts = (BANK_IMAGE_COUNT, CALIBRATION_IMAGE_COUNT, TIMED_IMAGE_COUNT)
    groups = np.split(paths, np.cumsum(counts))[:3]
    if options.anomalib:
        time_anomalib(groups[2], options.thread_count)
    for model_path in options.model_paths:
        time_refbank(model_path, *groups, options.thread_count)


if __name__ == "__main__":
    main()
