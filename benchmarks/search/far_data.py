"""Times normal parts in banks with far rows, and far parts, beside an unprunable part.

Each line has CPU milliseconds per part: the median of three runs that alternate with the baseline.
"""

import argparse

import numpy as np

from benchmarks.search.workloads import create_workload, measure_call, time_parts
from refbank.search import ExactIndex, compile_kernels, compute_distances, search_indexes

ROW_GAINS = [[10], [1000], [1e-3], [1e-20], [0], [1e-3, 10, 255, 1e6]]
PART_GAINS = [3, 10, 30, 1000, 1e6, 1e10, 1e-3, 1e-20]


def check_first_patches(indexes, row_blocks, part):
    """Exit unless the first patches get the distances of a float64 scan."""
    for patch, distance in zip(part[:2], search_indexes(indexes, part)[0], strict=False):
        blocks = [block for rows in row_blocks for block in np.array_split(rows, 64)]
        tiled = np.tile(patch, (max(map(len, blocks)), 1))
        if distance != min(compute_distances(tiled[: len(b)], b).min() for b in blocks):
            raise SystemExit("a distance is wrong")


def compare_indexes(name, baseline, index, parts):
    for warmed in baseline, index:  # Exclusion radii are measured after about 20 parts.
        time_parts([warmed], parts * (1 + 20 * (time_parts([warmed], parts)[1].mean() < 20)))
    runs = [[time_parts([i], parts)[1].mean() for i in (baseline, index)] for _ in range(3)]
    baseline_ms, ms = np.median(runs, axis=0)
    print(f"  {name:58} {ms:8.1f} ms, {ms / baseline_ms:5.2f}x normal", flush=True)


def measure_far_rows(rows, samples, parts, baseline, row_gains):
    for gains in row_gains:
        far_rows = samples * np.resize(np.float32(gains), len(samples))[:, None]
        far_ids = len(rows) + np.arange(len(far_rows))
        index, build_ms = measure_call(ExactIndex.build, np.concatenate([rows, far_rows]))
        index = ExactIndex.from_arrays(index.get_arrays())
        check_first_patches([index], [rows, far_rows], parts[0])
        name = f"rows at gain {gains}"
        compare_indexes(f"{name}, base, built in {build_ms / 1000:.1f} s", baseline, index, parts)
        compare_indexes(f"{name}, removed", baseline, index.update(rows[:0], [], far_ids), parts)
        compare_indexes(f"{name}, delta", baseline, baseline.update(far_rows, far_ids, []), parts)


def measure_far_parts(rows, part, index, unprunable_ms):
    noise = np.random.default_rng(0).standard_normal(part.shape, np.float32) * part.std()
    far_parts = {f"part at gain {gain:g}": part * np.float32(gain) for gain in PART_GAINS}
    far_parts |= {f"noise at gain {gain}": noise * gain for gain in (1, 10, 1000)}
    far_parts |= {f"constant {value}": np.full_like(part, value) for value in (0, 1, 255)}
    for name, far_part in far_parts.items():
        check_first_patches([index], [rows], far_part)
        ms = time_parts([index], [far_part])[1][0] * 800 / len(part)
        print(f"  {name:58} {ms:8.1f} ms, {ms / unprunable_ms:5.2f}x unprunable", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="+", help="profiles, unprunable or tile")
    parser.add_argument("--row-count", type=int, default=2_000_000)
    parser.add_argument("--far-row-count", type=int, default=50_000, help="0: only far parts")
    parser.add_argument("--gains", type=float, nargs="+", help="one mix of gains for the far rows")
    parser.add_argument("--features-directory")
    options = parser.parse_args()
    compile_kernels()
    rows, parts = create_workload("unprunable", 100_000, 3, 0)
    unprunable_ms_per_row = np.median(time_parts([ExactIndex.build(rows)], parts)[1]) / len(rows)
    for name in options.workloads:
        count = options.row_count + options.far_row_count
        rows, parts = create_workload(name, count, 4, 0, options.features_directory)
        np.random.default_rng(0).shuffle(rows)
        samples, rows = np.split(rows, [options.far_row_count])
        index, build_ms = measure_call(ExactIndex.build, rows)
        print(f"{name}: {len(rows)} rows, built in {build_ms / 1000:.1f} s")
        measure_far_parts(rows, parts[0], index, unprunable_ms_per_row * len(rows))
        if len(samples):
            row_gains = [options.gains] if options.gains else ROW_GAINS
            measure_far_rows(rows, samples, parts, index, row_gains)


if __name__ == "__main__":
    main()
