"""Banks of two shards that are built once, and then mapped from files as a station maps them."""

import argparse
import atexit
import secrets
import shutil
import tempfile
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.search.banks import load_shards
from benchmarks.search.workloads import (
    check_answers,
    compute_half_norms,
    create_workload,
    scan_with_numpy,
)
from refbank.search import ExactIndex, search_indexes
from refbank.simulation.mixture import PROFILES

WARM_UP_PART_COUNT = 32  # Shards measure their exclusion radii after about 20 parts.
CHECKED_PATCH_STRIDE = 50


def parse_options(parser: argparse.ArgumentParser, part_count):
    """Add the options of `open_bank` to `parser`, and return all parsed options."""
    parser.add_argument("workloads", nargs="*", help="default: all; tile needs its features")
    parser.add_argument("--row-count", type=int, default=2_000_000)
    parser.add_argument("--part-count", type=int, default=part_count)
    parser.add_argument("--run-count", type=int, default=3)
    parser.add_argument("--seed", type=int, default=secrets.randbelow(2**31))
    parser.add_argument("--features-directory", type=Path, help="output of tile_features.py")
    parser.add_argument("--cache-directory", type=Path, help="keeps the banks for later runs")
    options = parser.parse_args()
    if options.cache_directory is None:
        options.cache_directory = Path(tempfile.mkdtemp())
        atexit.register(shutil.rmtree, options.cache_directory)
    if not options.workloads:
        options.workloads = [*PROFILES, *(["tile"] if options.features_directory else [])]
    threadpool_limits(1)
    return options


def _store_bank(name, options, directory):
    """Write each shard's arrays, the parts, and their results after a check against a flat scan."""
    rows, parts = create_workload(
        name, options.row_count, options.part_count, options.seed, options.features_directory
    )
    indexes = load_shards(rows, [np.arange(len(rows))])
    results = [search_indexes(indexes, part) for part in parts]
    patches, *sample = (
        np.concatenate(values)[::CHECKED_PATCH_STRIDE]
        for values in (parts, *zip(*results, strict=True))
    )
    check_answers(rows, patches, sample, scan_with_numpy(rows, compute_half_norms(rows), patches))
    for number, index in enumerate(indexes):
        (directory / str(number)).mkdir(parents=True, exist_ok=True)
        for key, array in index.get_arrays().items():
            np.save(directory / str(number) / key, array)
    np.savez(directory / "parts", parts=parts, results=results)


def open_bank(name, options):
    """Return the mapped and warmed shards of a workload, its parts, and their exact results."""
    key = f"{name}-{options.row_count}-{options.part_count}-{options.seed}"
    directory = options.cache_directory / key
    if not (directory / "parts.npz").exists():
        _store_bank(name, options, directory)
    parts, expected = np.load(directory / "parts.npz").values()
    indexes = [
        ExactIndex.from_arrays({path.stem: np.load(path, "r") for path in shard.iterdir()})
        for shard in sorted(directory.glob("[0-9]"))
    ]
    for number in range(max(WARM_UP_PART_COUNT, len(parts))):
        search_indexes(indexes, parts[number % len(parts)])
    return indexes, parts, expected
