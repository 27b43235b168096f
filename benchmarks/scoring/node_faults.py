"""How stations' clients fare when a node is paused or killed.

    python -m benchmarks.scoring.node_faults --capacity 200000 --tls --directory DIR

Each node is pinned to its own cores, and the load runs on the remaining ones. To compare clients on
the same nodes, keep `--node-source` and change PYTHONPATH.
"""

import argparse
import os
import sys

from benchmarks.cluster import add_bank_options, create_scenario, open_cluster
from benchmarks.scoring.limits import Phases
from refbank.simulation.uploading import fill_part_types

PHASE_NAMES = ("quiet", "paused", "killed")
DURATION_SECONDS = 24


def main():
    sys.stdout.reconfigure(line_buffering=True)
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_bank_options(parser)
    parser.add_argument("--node-count", type=int, default=3)
    parser.add_argument("--cores-per-node", type=int, default=1)
    parser.add_argument("--node-source", help="the directory of the refbank package that nodes run")
    parser.add_argument("--rate", type=float, default=48, help="parts per second")
    parser.add_argument("--line-size", type=int, default=6)
    parser.add_argument("--phases", nargs="*", choices=PHASE_NAMES, default=PHASE_NAMES)
    options = parser.parse_args()
    cores, size, count = sorted(os.sched_getaffinity(0)), options.cores_per_node, options.node_count
    if not (load_cores := cores[count * size :]):
        parser.error(f"the nodes need {count * size} of the {len(cores)} available cores")
    scenario = create_scenario(
        options,
        replica_count=count,
        line_size=options.line_size,
        warmup_seconds=6.0,
        upload_station_count=0,
        checked_patch_count=0,
        pool_part_count=1,
    )

    def pin_node(index):
        return ["taskset", "-c", ",".join(map(str, cores[index * size : (index + 1) * size]))]

    environment = {"PYTHONPATH": options.node_source} if options.node_source else None
    node_options = {"command_prefix": pin_node, "environment": environment}
    with open_cluster(options, count, **node_options) as (cluster, config):
        if not cluster.create_client().list_part_types():
            fill_part_types(scenario, config, [0], len(cores))
        os.sched_setaffinity(0, load_cores)
        phases = Phases(cluster, config, scenario, len(load_cores))
        phases.run_load("warm-up", options.rate, 5)
        if "quiet" in options.phases:
            phases.run_load("quiet", options.rate, DURATION_SECONDS)
        if "paused" in options.phases:
            phases.run_load("paused", options.rate, DURATION_SECONDS, lambda: cluster.pause_node(1))
            cluster.resume_node(1)
        if "killed" in options.phases:
            phases.run_load("killed", options.rate, DURATION_SECONDS, lambda: cluster.kill_node(1))
    sys.exit(1 if phases.violation_count else 0)


if __name__ == "__main__":
    main()
