"""The main job on a local cluster: merge 720 contributions, then score while merges go on.

    python -m benchmarks.cluster [--profile overlapping] [--capacity 200000]
    python -m benchmarks.cluster --normal-file normal.npy --defective-file defective.npy \\
        --capacity 500000 --row-count 900

Commits are compared by running this command in each checkout, so its options and defaults must
not change. The last line holds all figures. The exit status is 1 if a check fails.
"""

import argparse
import contextlib
import math
import os
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from refbank.cli.output import print_fields
from refbank.coreset import select_greedy
from refbank.protocol.config_files import ClientConfig, read_config_file
from refbank.search import ExactIndex, search_indexes
from refbank.simulation.mixture import PROFILES
from refbank.simulation.report import create_report, summarize_report
from refbank.simulation.scenario import Scenario, override_scenario
from refbank.simulation.simulation import simulate_fleet
from refbank.simulation.uploading import fill_part_types
from refbank.simulation.workloads import load_workload
from refbank.testing import LocalCluster

CONTRIBUTION_COUNT = 720
LEVEL_COUNT = 5
MAX_RADIUS_RATIO = 1.05
INPUT_PER_CAPACITY = 1.44  # 720 contributions of 4,000 rows for 2M rows
DEFAULT_RATES = {"clustered": 240, "overlapping": 48, "isotropic": 48, "diffuse": 12, "files": 24}
CORE_COUNT = len(os.sched_getaffinity(0))


def add_bank_options(parser):
    parser.add_argument("--profile", choices=PROFILES, default="clustered")
    parser.add_argument("--normal-file", help=".npy features (image, patch, dimension)")
    parser.add_argument("--defective-file", help="likewise; the two files replace the profile")
    parser.add_argument("--capacity", type=int, default=2_000_000)
    parser.add_argument("--row-count", type=int, help="of a contribution; default: capacity / 500")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--metadata", choices=["sqlite", "etcd"], default="sqlite")
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--directory", type=Path, help="keep the cluster here, or reuse it")


def create_scenario(options, **fields):
    row_count = options.row_count or math.ceil(
        INPUT_PER_CAPACITY * options.capacity / CONTRIBUTION_COUNT
    )
    defaults = {
        "profile": options.profile,
        "normal_file": options.normal_file,
        "defective_file": options.defective_file,
        "seed": options.seed,
        "capacity": options.capacity,
        "fill_contribution_count": CONTRIBUTION_COUNT,
        "fill_row_count": row_count,
        "upload_row_count": row_count,
        "part_type_count": 1,
        "dropout_fraction": 0.0,
    }
    return override_scenario(Scenario(), **defaults | fields)


def get_workload_name(options):
    return "files" if options.normal_file else options.profile


@contextlib.contextmanager
def open_cluster(options, node_count=3, **cluster_options):
    """Yield a running cluster and its administrator's client configuration."""
    with (
        tempfile.TemporaryDirectory(prefix="refbank-benchmark-") as temporary_directory,
        LocalCluster(
            options.directory or temporary_directory,
            node_count,
            options.metadata,
            tls=options.tls,
            **cluster_options,
        ) as cluster,
    ):
        yield cluster, read_config_file(cluster.client_config_path, ClientConfig)


def compute_radius(vectors, bank_indices):
    """Return the largest distance from one of `vectors` to the nearest of those in the bank."""
    others = np.delete(np.arange(len(vectors)), bank_indices)
    index = ExactIndex.build(vectors[bank_indices], thread_count=CORE_COUNT)
    radius = 0.0
    for start in range(0, len(others), 65_536):
        batch = vectors[others[start : start + 65_536]]
        radius = max(radius, search_indexes([index], batch, thread_count=CORE_COUNT)[0].max())
    return float(radius)


def measure_radius_ratio(client, scenario, manifest):
    """Compare the published bank with centralized greedy, both over the regenerated input."""
    name, workload = manifest.part_type, load_workload(scenario, 0)
    shape = (CONTRIBUTION_COUNT, scenario.fill_row_count, workload.dimension)
    contributions = np.empty(shape, np.float32)
    for position, record in enumerate(client.list_contributions(name, manifest.version)):
        station_index = int(record.receipt.station_id.rpartition("-")[2])
        contributions[position] = workload.create_fill_contribution(station_index)
    vectors = contributions.reshape(-1, workload.dimension)
    radius = compute_radius(vectors, client.export_vector_ids(name, manifest.version))
    if not math.isclose(radius, manifest.coverage_radius, rel_tol=1e-6):
        sys.exit(f"coverage_radius={manifest.coverage_radius} in the manifest; measured {radius}")
    started_at = time.monotonic()
    greedy_indices = select_greedy(vectors, scenario.capacity, thread_count=CORE_COUNT)
    greedy_seconds = time.monotonic() - started_at
    greedy_radius = compute_radius(vectors, greedy_indices)
    print(f"radius {radius:.6f}; centralized greedy {greedy_radius:.6f} in {greedy_seconds:.0f} s")
    return radius / greedy_radius


def measure_cpu_seconds(client):
    return sum(node.cpu_seconds for node in client.get_status().nodes)


def measure_merge(client, config, scenario, options):
    """Return the figures and whether they pass. A reused cluster has no merge to measure."""
    cpu_seconds = measure_cpu_seconds(client)
    merge_seconds = fill_part_types(scenario, config, [0], min(CORE_COUNT, 8))
    if merge_seconds is None:
        return {}, True
    manifest = client.get_manifest(scenario.format_part_type(0))
    figures = {
        "merge_seconds": f"{merge_seconds:.1f}",
        "merge_core_seconds": f"{measure_cpu_seconds(client) - cpu_seconds:.0f}",
        "tree_levels": len(manifest.level_radii),
    }
    print(
        f"version {manifest.version}: {manifest.row_count} rows from {manifest.vector_count} in "
        f"{manifest.contribution_count} contributions, {merge_seconds:.1f} s after the first "
        f"upload; level radii {np.round(manifest.level_radii, 4)}"
    )
    passed = len(manifest.level_radii) >= LEVEL_COUNT
    if not options.skip_greedy:
        ratio = measure_radius_ratio(client, scenario, manifest)
        figures["radius_ratio"], passed = f"{ratio:.4f}", passed and ratio <= MAX_RADIUS_RATIO
    return figures, passed


def parse_options():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_bank_options(parser)
    parser.add_argument("--node-count", type=int, default=3)
    parser.add_argument("--parts-per-second", type=int, help=f"default: {DEFAULT_RATES}")
    parser.add_argument("--duration-seconds", type=float, default=60, help="0: only merge")
    parser.add_argument("--upload-period-seconds", type=float, default=20, help="one upload each")
    parser.add_argument("--top-count", type=int, help="score in verdict mode")
    parser.add_argument("--skip-greedy", action="store_true", help="omit the radius comparison")
    return parser.parse_args()


def main():
    sys.stdout.reconfigure(line_buffering=True)
    options = parse_options()
    workload_name = get_workload_name(options)
    rate = options.parts_per_second or DEFAULT_RATES[workload_name]
    scenario = create_scenario(
        options,
        station_count=max(rate // 2, 1),
        top_count=options.top_count,
        warmup_seconds=15.0,
        duration_seconds=options.duration_seconds or None,
        first_upload_seconds=0.0,
        upload_period_seconds=options.upload_period_seconds,
        upload_station_count=1,
    )
    with open_cluster(options, options.node_count) as (cluster, config):
        figures, passed = measure_merge(cluster.create_client(), config, scenario, options)
        if options.duration_seconds:
            process_count = max(min(CORE_COUNT // 4, 6), 1)
            report = create_report(simulate_fleet(scenario, config, process_count=process_count))
            print_fields(summarize_report(report))
            is_exact = report.checked_patch_count > 0 and report.violation_count == 0
            passed = passed and is_exact and report.failed_upload_count == 0
            figures |= {
                "parts_per_second": f"{report.served_parts_per_second:.1f}",
                "parts_per_core_second": f"{report.parts_per_core_second:.2f}",
                "p50_ms": f"{report.latency_ms.p50:.1f}",
                "p99_ms": f"{report.latency_ms.p99:.1f}",
                "refused": report.refused_count,
                "exact": is_exact,
            }
    figures = {"workload": workload_name, "rows": options.capacity, **figures, "passed": passed}
    print("RESULT", *(f"{name}={value}" for name, value in figures.items()))
    sys.exit(0 if passed else 1)


if __name__ == "__main__":
    main()
