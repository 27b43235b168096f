"""One core's time per part, beside flat scans and the best Faiss index without misses.

Usage: OPENBLAS_CORETYPE=SkylakeX taskset -c 0 python benchmarks/search.py [WORKLOAD ...]
OPENBLAS_CORETYPE is for AVX-512 CPUs that the OpenBLAS in Faiss does not recognize.
"""

import argparse
import secrets

import faiss
import numpy as np
from search_roofline import measure_roofline
from search_workloads import (
    check_answers,
    compute_half_norms,
    create_workload,
    measure_call,
    scan_with_numpy,
    time_parts,
)
from threadpoolctl import threadpool_limits

from refbank.search import ExactIndex, compile_kernels, compute_distances
from refbank.testing.mixture import PROFILES

VERDICT_TOP_COUNT = 5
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


def measure_workload(name, options):
    rows, parts = create_workload(
        name, options.row_count, options.part_count, options.seed, options.features_directory
    )
    index, build_duration = measure_call(ExactIndex.build, rows)
    memory_ratio = sum(array.nbytes for array in index.get_arrays().values()) / rows.nbytes
    results, _ = time_parts([index], parts)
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
            runs.append(time_parts([index], parts)[1])
            verdicts, durations = time_parts([index], parts, top_count=VERDICT_TOP_COUNT)
            verdict_runs.append(durations.mean())
    for (top_distances, _), (distances, _) in zip(verdicts, results, strict=True):
        expected = np.sort(distances)[-VERDICT_TOP_COUNT:]
        np.testing.assert_array_equal(np.sort(top_distances)[:VERDICT_TOP_COUNT], expected)
    index = flat_index = None
    panorama = min(time_panorama(rows, parts, results, *pair) for pair in PANORAMA_SETTINGS)

    means = np.mean(runs, axis=1)
    duration, verdict = np.median(means), np.median(verdict_runs)
    scan = min(scans, key=lambda scan: np.median(scan_durations[scan]))
    flat, part_durations = np.median(scan_durations[scan]), np.median(runs, axis=0)
    print(
        f"| {name} | {duration:.1f} ({means.min():.1f}-{means.max():.1f}) "
        f"| {part_durations[::2].mean():.1f} / {part_durations[1::2].mean():.1f} "
        f"| {flat:,.0f} ({scan}) | {flat / duration:,.1f}x "
        f"| {panorama:,.0f} | {panorama / duration:.0f}x "
        f"| {verdict:.1f} ({duration / verdict:.1f}x) "
        f"| {build_duration / 1000:.0f} | {memory_ratio:.2f}x |",
        flush=True,
    )


def run_benchmark():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="*", help="default: all; tile needs its features")
    parser.add_argument("--row-count", type=int, default=2_000_000)
    parser.add_argument("--part-count", type=int, default=12)
    parser.add_argument("--seed", type=int, default=secrets.randbelow(2**31))
    parser.add_argument("--features-directory", help="holds tile_normal.npy, tile_defective.npy")
    options = parser.parse_args()
    threadpool_limits(1)
    compile_kernels()
    multiplication_rate, bandwidth = measure_roofline()
    print(
        f"seed {options.seed}; this core: {multiplication_rate / 1e9:.0f} G int8 multiply-adds/s, "
        f"{bandwidth / 1e9:.1f} GB/s\n"
        "| Workload | ms per part (range of runs) | Normal / defective | Flat scan, ms | Speedup "
        "| Panorama, ms | Speedup | Verdict mode, ms | Build, s | Memory |\n" + "| --- " * 10 + "|"
    )
    default_names = [*PROFILES, *(["tile"] if options.features_directory else []), "unprunable"]
    for name in options.workloads or default_names:
        measure_workload(name, options)


if __name__ == "__main__":
    run_benchmark()
