"""Runs every merge benchmark: quality, freshness, fairness, growth and the stations' filter.

    python -m benchmarks.merging.suite --size reduced|full [--features FILE.npy]

docs/benchmarks.md shows the results at full size.
"""

import argparse
import shlex
import subprocess
import sys
from pathlib import Path

from refbank.simulation.mixture import PROFILES


def list_commands(size, features, output_directory):
    def select_for_size(reduced, full):
        return (reduced if size == "reduced" else full).split()

    coreset = ["benchmarks.merging.coreset", "--size", size]
    coreset += ["--features", features] if features else []
    coreset += ["--output-directory", output_directory] if output_directory else []
    cluster = ["benchmarks.merging.publication", "--skip-greedy"]
    cluster += select_for_size("--capacity 50000", "")
    growth = ["benchmarks.history.storage", "growth"]
    return [
        coreset,
        [*cluster, *select_for_size("", "--increment-count 24")],
        [
            "benchmarks.merging.flood",
            *select_for_size("--capacity 50000 --window-seconds 30", ""),
        ],
        *([*cluster, "--profile", profile] for profile in PROFILES if profile != "clustered"),
        [*growth, *select_for_size("--capacity 20000 --row-count 100", "")],
        [
            *growth,
            *("--profile", "gaussian", "--history-factors", "10,100,1000"),
            *select_for_size("--capacity 500 --row-count 100", "--capacity 50000"),
        ],
        [
            "benchmarks.uploads.coverage",
            *PROFILES,
            *([features] if features else []),
            *select_for_size("--round-count 15", ""),
        ],
    ]


def resolve_path(path):
    return str(Path(path).resolve())


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--size", choices=["reduced", "full"], default="reduced")
    parser.add_argument("--features", type=resolve_path, help=".npy file (image, patch, feature)")
    parser.add_argument("--output-directory", type=resolve_path, help="for the radius plots")
    options, failure_count = parser.parse_args(), 0
    for command in list_commands(options.size, options.features, options.output_directory):
        print(f"\n# python -m {shlex.join(command)}", flush=True)
        process = subprocess.run([sys.executable, "-m", *command], cwd=Path(__file__).parents[2])
        failure_count += process.returncode != 0
    sys.exit(f"{failure_count} benchmarks failed" if failure_count else 0)


if __name__ == "__main__":
    main()
