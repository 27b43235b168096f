"""Search time for other banks and requests than one fresh index and one part.

Usage: taskset -c 0 python -m benchmarks.search.scenarios SCENARIO [--workload NAME]
For the AVX2 path, set NUMBA_CPU_NAME=haswell NUMBA_CPU_FEATURES=+avx,+avx2,+fma,+bmi,+bmi2.
"""

import argparse
import secrets

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.search.workloads import (
    check_answers,
    compute_half_norms,
    create_workload,
    measure_call,
    scan_with_numpy,
    time_parts,
)
from refbank.banks.layout import train_router
from refbank.compute.compiler import INSTRUCTION_SET
from refbank.search import ExactIndex, compile_kernels, search_indexes
from refbank.search.cpu.query.workspace import collect_counters

SHARD_COUNT = 4
ROUTER_SAMPLE_ROWS = 2**19


def compare_layouts(rows, parts, layouts):
    """Time the `layouts` of `rows` alternately. All must agree, and two parts are scanned."""
    expected, _ = time_parts(next(iter(layouts.values())), parts)
    for part, result in zip(parts[:2], expected, strict=False):
        nearest, flat_duration = measure_call(scan_with_numpy, rows, compute_half_norms(rows), part)
        check_answers(rows, part, result, nearest)
    for indexes in layouts.values():
        time_parts(indexes, (2 * parts)[:32])  # Exclusion radii are measured after about 20 parts.
    runs, counters = {name: [] for name in layouts}, {}
    for _ in range(3):
        for name, indexes in layouts.items():
            collect_counters()
            results, durations = time_parts(indexes, parts)
            counters[name] = collect_counters()
            np.testing.assert_array_equal(results, expected)
            runs[name].append(durations.mean())
    for name, means in runs.items():
        work = ", ".join(f"{key} {count / len(parts):.2g}" for key, count in counters[name].items())
        print(
            f"{name}: {np.median(means):.2f} ms ({min(means):.2f}-{max(means):.2f}), "
            f"{flat_duration / np.median(means):.0f}x the NumPy scan\n    {work}",
            flush=True,
        )


def build_shards(rows):
    sample = rows[:: -(-len(rows) // ROUTER_SAMPLE_ROWS)].copy()
    shards = train_router(sample, SHARD_COUNT, 1).assign_shards(rows)
    members = [np.flatnonzero(shards == shard) for shard in range(SHARD_COUNT)]
    return [
        ExactIndex.build(rows[row_ids], row_ids=row_ids, query_sample=sample[::8])
        for row_ids in members
    ]


def measure_shards(rows, parts, options):
    compare_layouts(
        rows, parts, {"one index": [ExactIndex.build(rows)], "4 shards": build_shards(rows)}
    )


def measure_updates(rows, parts, options):
    """25 updates each replace 1% of the rows."""
    row_ids = np.random.default_rng(options.seed).permutation(len(rows))
    measure_update_chain(rows, parts, *np.split(row_ids, [len(rows) // 4]))


def measure_drift(rows, parts, options):
    """A quarter of the rows and of the patches come from a mixture that the base has not seen."""
    count = len(rows) // 4
    rows[:count], new_parts = create_workload(options.workload, count, len(parts), options.seed + 1)
    for part, new_part in zip(parts, new_parts, strict=True):
        part[-len(part) // 4 :] = new_part[-len(part) // 4 :]
    measure_update_chain(rows, parts, np.arange(count), np.arange(count, len(rows)))


def measure_update_chain(rows, parts, added_ids, kept_ids):
    removed_ids = len(rows) + np.arange(len(added_ids))
    removed_rows = rows[np.random.default_rng(0).choice(kept_ids, len(added_ids), replace=False)]
    index = ExactIndex.build(
        np.concatenate([rows[kept_ids], removed_rows]), row_ids=np.append(kept_ids, removed_ids)
    )
    durations = []
    for steps in np.array_split(np.arange(len(added_ids)), 25):
        ids = added_ids[steps]
        index, duration = measure_call(index.update, rows[ids], ids, removed_ids[steps])
        durations.append(duration)
    print(f"update: mean {np.mean(durations):.0f} ms, max {max(durations):.0f} ms")
    compare_layouts(rows, parts, {"fresh build": [ExactIndex.build(rows)], "updated": [index]})


def measure_rows(rows, parts, options):
    for row_count in 1000, 10_000, 100_000, 500_000:
        sample = rows[:: max(1, len(rows) // row_count)].copy()
        index, duration = measure_call(ExactIndex.build, sample)
        compare_layouts(sample, parts, {f"{len(sample)} rows (build {duration:.0f} ms)": [index]})


def measure_dimensions(rows, parts, options):
    """250,000 rows are mapped to each dimension by a random matrix, plus 5% isotropic noise."""
    rng = np.random.default_rng(options.seed)
    for dimension in 64, 128, 384, 1536:
        matrix = rng.standard_normal((rows.shape[1], dimension), np.float32)
        mapped = [values @ matrix for values in (rows[:: max(1, len(rows) // 250_000)], *parts)]
        for values in mapped:
            values += 0.05 * rng.standard_normal(values.shape, np.float32)
        index = ExactIndex.build(mapped[0])
        ratio = sum(array.nbytes for array in index.get_arrays().values()) / mapped[0].nbytes
        name = f"{dimension} dimensions (memory {ratio:.2f}x)"
        compare_layouts(mapped[0], mapped[1:], {name: [index]})


def measure_requests(rows, parts, options):
    """Requests of 1 patch to 64 parts."""
    indexes = [ExactIndex.build(rows)]
    compare_layouts(rows, parts, {"one part": indexes})
    patches = np.concatenate(parts)
    for patch_count in 1, 16, 8 * len(parts[0]), len(patches):
        requests = [
            patches[start : start + patch_count] for start in range(0, len(patches), patch_count)
        ]
        duration = time_parts(indexes, requests[:200])[1].mean()
        print(
            f"{patch_count} patches: {duration:.3f} ms, {1000 * duration / patch_count:.1f} us each"
        )
    expected = np.concatenate([search_indexes(indexes, part)[0] for part in parts])
    np.testing.assert_array_equal(search_indexes(indexes, patches)[0], expected)


SCENARIOS = {
    "shards": measure_shards,
    "updates": measure_updates,
    "drift": measure_drift,
    "rows": measure_rows,
    "dimensions": measure_dimensions,
    "requests": measure_requests,
}


def run_benchmark():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--workload", default="clustered")
    parser.add_argument("--row-count", type=int, default=2_000_000)
    parser.add_argument("--seed", type=int, default=secrets.randbelow(2**31))
    parser.add_argument("--features-directory", help="holds tile_normal.npy, tile_defective.npy")
    options = parser.parse_args()
    threadpool_limits(1)
    compile_kernels()
    print(f"{options.scenario}, {options.workload}, seed {options.seed}, {INSTRUCTION_SET}")
    part_count = 64 if options.scenario == "requests" else 16
    rows, parts = create_workload(
        options.workload, options.row_count, part_count, options.seed, options.features_directory
    )
    SCENARIOS[options.scenario](rows, parts, options)


if __name__ == "__main__":
    run_benchmark()
