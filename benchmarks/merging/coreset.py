"""Merge quality and cost, in one process without storage. docs/benchmarks.md shows the results.

    python -m benchmarks.merging.coreset --size reduced|full [--features FILE.npy] [--sections ...]

Radii and held-out distances are ratios to those of centralized greedy on the same input.
"""

import argparse
import json
import os
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.merging import coreset_sections as sections
from benchmarks.merging.coreset_workloads import LOW_DIMENSIONAL_NAMES, get_display_name
from refbank.coreset import select_greedy
from refbank.simulation.mixture import PROFILES

FEATURES = "features"  # stands for the file of --features
HIGH_DIMENSIONAL = [*PROFILES, FEATURES]
ALL_WORKLOADS = [*HIGH_DIMENSIONAL, *LOW_DIMENSIONAL_NAMES]
FULL_CAPACITY = 2_000_000

# Section -> (function, workloads, arguments at reduced size, arguments at full size).
SECTIONS = {
    "tree": (sections.measure_tree, ALL_WORKLOADS, (2000, 80), (20_000, 900)),
    "depth": (sections.measure_depth, ALL_WORKLOADS, (200,), (900,)),
    "versions": (sections.measure_versions, ALL_WORKLOADS, (500, 2), (4000, 10)),
    "variants": (sections.measure_variants, HIGH_DIMENSIONAL, (1000, 30), (4000, 160)),
    "greedy": (sections.measure_greedy, HIGH_DIMENSIONAL, (50_000, 200), (200_000, 500)),
    "capacity": (
        sections.measure_tree,
        ["clustered", "overlapping"],
        (50_000, 210),
        (FULL_CAPACITY, 8400),
    ),
}
# These run one process per workload. The others run one workload at a time on all cores.
CONCURRENT_SECTIONS = {"tree", "depth", "versions", "variants"}


def run_workload(function, name, seed, thread_count, arguments):
    select_greedy(np.random.default_rng(0).random((40_000, 32)), 20_000)  # loads the kernels
    with threadpool_limits(thread_count):
        rows = function(name, seed, thread_count, *arguments)
        return [{"workload": get_display_name(name), **row} for row in rows]


def run_section(section, options):
    function, names, reduced_arguments, full_arguments = SECTIONS[section]
    arguments = full_arguments if options.size == "full" else reduced_arguments
    names = [name for name in names if name in options.workloads]
    names = [options.features if name == FEATURES else name for name in names]
    worker_count = options.threads if section in CONCURRENT_SECTIONS else 1
    thread_count = options.threads // worker_count
    print(f"\n## {section}: {function.__name__}{arguments}\n", flush=True)
    rows = []
    with ProcessPoolExecutor(worker_count, max_tasks_per_child=1) as pool:
        futures = [
            pool.submit(run_workload, function, name, options.seed, thread_count, arguments)
            for name in filter(None, names)
        ]
        for future in futures:
            for row in future.result():
                if not rows:
                    print_row(row.keys())
                    print_row(["---"] * len(row))
                print_row(row.values())
                rows.append(row)
    return rows


def print_row(values):
    cells = [f"{value:.3f}" if isinstance(value, float) else str(value) for value in values]
    print(f"| {' | '.join(cells)} |", flush=True)


def plot_radii(rows, axis_name, path):
    from matplotlib.figure import Figure

    workloads = list(dict.fromkeys(row["workload"] for row in rows))
    column_count = min(4, len(workloads))
    row_count = -(-len(workloads) // column_count)
    figure = Figure(figsize=(3 * column_count, 2.6 * row_count), layout="constrained")
    for position, workload in enumerate(workloads, 1):
        axes = figure.add_subplot(row_count, column_count, position, title=workload)
        for policy in dict.fromkeys(row["policy"] for row in rows):
            points = [
                (row[axis_name], row["radius"])
                for row in rows
                if (row["workload"], row["policy"]) == (workload, policy)
            ]
            axes.plot(*zip(*points, strict=True), marker="o", markersize=3, label=policy)
        axes.axhline(1, color="gray", linewidth=0.7)
        axes.set_ylim(0.8, min(3.5, axes.get_ylim()[1]))
    figure.axes[0].legend()
    figure.supxlabel(axis_name)
    figure.supylabel("radius / centralized greedy radius")
    figure.savefig(path, dpi=80)


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--size", choices=["reduced", "full"], default="reduced")
    parser.add_argument("--sections", nargs="+", choices=SECTIONS, default=list(SECTIONS))
    parser.add_argument("--workloads", nargs="+", choices=ALL_WORKLOADS, default=ALL_WORKLOADS)
    parser.add_argument("--features", help=".npy file of shape (image, patch, feature)")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--threads", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--output-directory", type=Path, help="for JSON results and the plots")
    options = parser.parse_args()
    for section in options.sections:
        rows = run_section(section, options)
        if options.output_directory and rows:
            options.output_directory.mkdir(parents=True, exist_ok=True)
            (options.output_directory / f"{section}.json").write_text(json.dumps(rows, indent=1))
            if axis_name := {"depth": "levels", "versions": "version"}.get(section):
                plot_radii(rows, axis_name, options.output_directory / f"radius-by-{axis_name}.png")


if __name__ == "__main__":
    main()
