"""Plants whose stations score on their own replicas, while updates and a compaction arrive.

Each command runs on its own machine, against a deployed cluster, and appends JSON lines to
--output. The clocks must agree. journal/runs-fleet.md gives the order of the commands.
"""

import argparse
import sys
from pathlib import Path

from benchmarks.replicas.plants_center import fill_bank, publish_updates, watch_machine
from benchmarks.replicas.plants_report import print_report
from benchmarks.replicas.plants_station import run_station
from refbank.simulation.mixture import PROFILES


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)

    def add_command(name, function, *, has_bank=True):
        command = commands.add_parser(name, help=function.__doc__)
        command.set_defaults(function=function)
        if has_bank:
            command.add_argument("--config", type=Path, required=True, help="an administrator's")
            command.add_argument(
                "--profile", choices=PROFILES, required=True, help="names the bank"
            )
            command.add_argument("--station-count", type=int, default=108)
        if function is not print_report:
            command.add_argument("--output", type=Path, required=True)
            command.add_argument("--interface", help="whose bytes are counted; default: all")
        return command

    fill = add_command("fill", fill_bank)
    fill.add_argument("--capacity", type=int, default=2_000_000)
    fill.add_argument("--changed-fraction", type=float, default=0.1, help="in deltas, at least")

    publish = add_command("publish", publish_updates)
    publish.add_argument("--start-at", type=float, required=True, help="Unix time")
    publish.add_argument("--period-seconds", type=float, default=70)
    publish.add_argument("--update-count", type=int, default=7)

    station = add_command("station", run_station)
    station.add_argument("--index", type=int, required=True)
    station.add_argument("--site")
    station.add_argument("--state-directory", type=Path, required=True)
    station.add_argument("--scoring", choices=["local", "cluster"], default="local")
    station.add_argument("--thread-count", type=int, default=4)
    station.add_argument("--start-at", type=float, default=0, help="Unix time")
    station.add_argument(
        "--duration-seconds", type=float, default=0, help="0: load, judge one part"
    )
    station.add_argument("--bare-seconds", type=float, default=0, help="then time the bare search")

    watch = add_command("watch", watch_machine, has_bank=False)
    watch.add_argument("--site", required=True)
    watch.add_argument("--probe-url", required=True, help="a central node, for the round trip")
    watch.add_argument("--process-id", type=int, required=True, help="of this machine's node")

    report = add_command("report", print_report, has_bank=False)
    report.add_argument("paths", type=Path, nargs="+", help="all outputs")
    report.add_argument("--cut-off-site", help="left out of the time from publication to use")
    return parser.parse_args()


if __name__ == "__main__":
    sys.stdout.reconfigure(line_buffering=True)
    options = parse_options()
    options.function(options)
