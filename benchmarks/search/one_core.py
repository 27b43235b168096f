"""One core's time per part, beside flat scans and the best Faiss index without misses.

Usage: OPENBLAS_CORETYPE=SkylakeX taskset -c 0 python -m benchmarks.search.one_core [WORKLOAD ...]
OPENBLAS_CORETYPE is for AVX-512 CPUs that the OpenBLAS in Faiss does not recognize.
"""

import argparse
import os
import secrets
import tempfile
from pathlib import Path

import faiss
import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.search.banks import INPUT_RATIOS, load_shards, merge_versions
from benchmarks.search.roofline import measure_roofline
from benchmarks.search.workloads import (
    check_answers,
    compute_half_norms,
    create_workload,
    measure_call,
    scan_with_numpy,
    time_parts,
)
from refbank.search import ExactIndex, compile_kernels, compute_distances
from refbank.search.cpu.query.workspace import collect_counters
from refbank.simulation.mixture import PROFILES

KINDS = ("raw", "merged")
VERDICT_TOP_COUNT = 5
TILE_PART_FACTOR = 3  # Real parts differ in cost by 10 times, so more of them are timed.
PANORAMA_SETTINGS = ((1024, 8), (2048, 16))  # (lists, levels)
# Faiss searches each patch on its own, and can take minutes per part, so a sample is timed.
PANORAMA_PATCH_STRIDE = 40


def time_panorama(rows, parts, results, list_count, level_count):
    """Return the milliseconds per part with the smallest nprobe that misses no nearest row."""
    dimension, sample = rows.shape[1], rows[:: max(1, len(rows) // (40 * list_count))].copy()
    rotation, quantizer = faiss.PCAMatrix(dimension, dimension), faiss.IndexFlatL2(dimension)
    lists = faiss.IndexIVFFlatPanorama(quantizer, dimension, list_count, level_count)
    index = faiss.IndexPreTransform(rotation, lists)
    index.train(sample)
    for start in range(0, len(rows), 100_000):
        index.add(rows[start : start + 100_000])
    for part, (_, nearest) in zip(parts, results, strict=True):
        homes = quantizer.search(rotation.apply(rows[nearest]), 1)[1]
        probed = quantizer.search(rotation.apply(part), list_count)[1]
        lists.nprobe = max(lists.nprobe, int((probed == homes).argmax(axis=1).max()) + 1)
    patches = np.concatenate([part[::PANORAMA_PATCH_STRIDE] for part in parts])
    distances = np.concatenate([distances[::PANORAMA_PATCH_STRIDE] for distances, _ in results])
    (_, found), duration = measure_call(index.search, patches, 1)
    np.testing.assert_allclose(compute_distances(patches, rows[found[:, 0]]), distances, rtol=1e-3)
    return duration * len(parts[0]) / len(patches)


def create_bank(name, kind, options):
    """Return (indexes, their ascending row IDs, their rows, parts, the cells on the build)."""
    part_count = options.part_count * (TILE_PART_FACTOR if name == "tile" else 1)
    row_count = round(options.row_count * (INPUT_RATIOS[-1] if kind == "merged" else 1))
    vectors, parts = create_workload(
        name, row_count, part_count, options.seed, options.features_directory
    )
    if kind == "raw":
        index, duration = measure_call(ExactIndex.build, vectors)
        ratio = sum(array.nbytes for array in index.get_arrays().values()) / vectors.nbytes
        return (
            [index],
            np.arange(len(vectors)),
            vectors,
            parts,
            f"{duration / 1000:.0f} | {ratio:.2f}x",
        )
    path = options.cache_directory / f"{name}-{len(vectors)}-{options.seed}.npy"
    if not path.exists():
        np.save(path, merge_versions(vectors, len(os.sched_getaffinity(0))))
    versions = np.load(path)
    return load_shards(vectors, versions), versions[-1], vectors[versions[-1]], parts, " | "


def measure_workload(name, kind, options):
    indexes, row_ids, rows, parts, build_cells = create_bank(name, kind, options)
    time_parts(indexes, parts)  # Shards measure their exclusion radii after about 20 parts.
    results = [
        (distances, row_ids.searchsorted(ids)) for distances, ids in time_parts(indexes, parts)[0]
    ]
    flat_index, half_norms = faiss.IndexFlatL2(rows.shape[1]), compute_half_norms(rows)
    flat_index.add(rows)
    scans = {
        "NumPy": lambda part: scan_with_numpy(rows, half_norms, part),
        "Faiss": lambda part: flat_index.search(part, 1)[1][:, 0],
    }
    scan_durations, runs, verdict_runs = {scan: [] for scan in scans}, [], []
    for number, (part, result) in enumerate(zip(parts, results, strict=True)):
        scan = list(scans)[number % 2]
        nearest, duration = measure_call(scans[scan], part)
        check_answers(rows, part, result, nearest)
        scan_durations[scan].append(duration)
        if number % 2:
            runs.append(time_parts(indexes, parts)[1])
            verdicts, durations = time_parts(indexes, parts, top_count=VERDICT_TOP_COUNT)
            verdict_runs.append(durations.mean())
    for (top_distances, _), (distances, _) in zip(verdicts, results, strict=True):
        expected = np.sort(distances)[-VERDICT_TOP_COUNT:]
        np.testing.assert_array_equal(np.sort(top_distances)[:VERDICT_TOP_COUNT], expected)
    collect_counters()
    time_parts(indexes, parts)
    work = {key: count / len(parts) for key, count in collect_counters().items()}
    indexes = flat_index = None

    means = np.mean(runs, axis=1)
    duration, verdict = np.median(means), np.median(verdict_runs)
    scan = min(scans, key=lambda scan: np.median(scan_durations[scan]))
    flat, part_durations = np.median(scan_durations[scan]), np.median(runs, axis=0)
    panorama_cell = ""
    if kind == "raw":
        panorama = min(time_panorama(rows, parts, results, *pair) for pair in PANORAMA_SETTINGS)
        panorama_cell = f"{panorama:,.0f} ({panorama / duration:.0f}x)"
    print(
        f"| {name}, {kind} | {duration:.1f} ({means.min():.1f}-{means.max():.1f}) "
        f"| {part_durations[::2].mean():.1f} / {part_durations[1::2].mean():.1f} "
        f"| {flat:,.0f} ({scan}) | {flat / duration:,.1f}x "
        f"| {panorama_cell} "
        f"| {verdict:.1f} ({duration / verdict:.1f}x) "
        f"| {work['multiplications'] / 1e9:.2f} | {work['code_bytes'] / 1e6:.0f} "
        f"| {build_cells} |",
        flush=True,
    )


def run_benchmark():
    temporary_directory = tempfile.TemporaryDirectory()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="*", help="default: all; tile needs its features")
    parser.add_argument("--row-count", type=int, default=2_000_000)
    parser.add_argument("--part-count", type=int, default=16)
    parser.add_argument("--seed", type=int, default=secrets.randbelow(2**31))
    parser.add_argument("--features-directory", help="holds tile_normal.npy, tile_defective.npy")
    parser.add_argument("--kinds", nargs="+", choices=KINDS, default=KINDS)
    parser.add_argument(
        "--cache-directory", type=Path, default=temporary_directory.name, help="keeps merged banks"
    )
    options = parser.parse_args()
    threadpool_limits(1)
    compile_kernels()
    multiplication_rate, bandwidth = measure_roofline()
    print(
        f"seed {options.seed}; this core: {multiplication_rate / 1e9:.0f} G int8 multiply-adds/s, "
        f"{bandwidth / 1e9:.1f} GB/s\n"
        "| Workload | ms per part (range of runs) | Normal / defective | Flat scan, ms | Speedup "
        "| Panorama, ms | Verdict mode, ms | G multiply-adds | MB of codes | Build, s | Memory |\n"
        + "| --- " * 11
        + "|"
    )
    default_names = [*PROFILES, *(["tile"] if options.features_directory else []), "unprunable"]
    for name in options.workloads or default_names:
        for kind in options.kinds:
            if (name, kind) != ("unprunable", "merged"):  # Merging it takes hours.
                measure_workload(name, kind, options)


if __name__ == "__main__":
    run_benchmark()
