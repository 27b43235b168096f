"""Prints where the time of a run on many machines went.

    python -m benchmarks.fleet.report MACHINE_DIRECTORY... --period fill -400 -50 --period all 0 80

Each machine's directory has `samples.log` from `benchmarks.fleet.sample_machine`, and as applicable
its node's `node.log` and the recording of `refbank simulate` that `--recording` names. Times are
seconds from the start of that recording; the banks were filled before it.
"""

import argparse
import json
from collections import Counter, defaultdict
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

import msgspec
import numpy as np

from refbank.simulation.recordings import Outcome, merge_recordings, read_recording
from refbank.simulation.report import (
    compute_latencies_ms,
    compute_latency_shares,
    compute_percentiles,
)

MIN_PRINTED_CORE_COUNT = 0.02


@dataclass
class Machine:
    name: str
    role: str
    core_count: int
    processor: str
    samples: list[dict]
    log: list[dict]


def read_json_lines(path):
    lines = path.read_text().splitlines() if path.exists() else []
    return [json.loads(line) for line in lines if line.startswith("{") and line.endswith("}")]


def read_machine(directory, recording_name):
    header, *samples = read_json_lines(directory / "samples.log")
    log = read_json_lines(directory / "node.log")
    for entry in log:
        entry["time"] = datetime.fromisoformat(entry["time"]).timestamp()
    is_storage = any(entry["message"] == "the node is admitted" for entry in log)
    roles = ["storage" if is_storage else "scoring"] * bool(log)
    roles += ["load"] * any(directory.glob(f"*{Path(recording_name).suffix}"))
    return Machine(directory.name, "+".join(roles), **header, samples=samples, log=log)


def format_completion(seconds):
    return "half {:.0f}, 90% {:.0f}, last {:.0f} s".format(*np.percentile(seconds, [50, 90, 100]))


def print_versions(machines, prefix, start, end):
    """Print when the part types that got uploads in the period had finished each step."""
    ends, durations, counts = defaultdict(dict), defaultdict(Counter), Counter()
    for entry in sorted((e for m in machines for e in m.log), key=lambda entry: entry["time"]):
        if start <= entry["time"] < end and (name := entry.get("part_type", "")).startswith(prefix):
            ends[entry["message"]][name] = entry["time"] - start
            durations[entry["message"]][name] += entry.get("seconds", 0)
            counts[entry["message"]] += 1
    for message, times in ends.items():
        seconds = list(durations[message].values())
        spent = f"; median {np.median(seconds):.1f} s in it" if any(seconds) else ""
        print(
            f"  {message}: {counts[message]} times, {len(times)} part types, "
            f"{format_completion(list(times.values()))} ({max(times, key=times.get)}){spent}"
        )


def average_samples(machine, start, end):
    samples = [sample for sample in machine.samples if start <= sample["time"] < end]
    sums = Counter()
    for sample in samples:
        sums.update(sample)
    return Counter({name: value / len(samples) for name, value in sums.items()})


def print_machines(machines, start, end):
    """Print the mean machine of each role, in cores, with its threads' waits for a core."""
    for role in sorted({machine.role for machine in machines}):
        selected = [machine for machine in machines if machine.role == role]
        means = [average_samples(machine, start, end) for machine in selected]
        mean = Counter({n: np.mean([m[n] for m in means]) for n in set().union(*means)})
        cores = np.mean([machine.core_count for machine in selected])
        busy = [
            1 - (values["idle"] + values["iowait"] + values["steal"]) / machine.core_count
            for machine, values in zip(selected, means, strict=True)
        ]
        print(
            f"  {len(selected)} {role}: busy {np.mean(busy):.0%} (busiest {max(busy):.0%}), stolen "
            f"{mean['steal'] / cores:.0%}, waiting for the disk {mean['iowait'] / cores:.0%}, idle "
            f"{mean['idle'] / cores:.0%}; disk busy {mean['disk_busy']:.0%}; MB/s: "
            + ", ".join(
                f"{name} {mean[name + '_bytes'] / 1e6:.0f}"
                for name in ("received", "sent", "read", "written")
            )
        )
        groups = [
            f"{group} {value:.2f} (+{mean['waiting:' + group]:.2f})"
            for name, value in mean.most_common()
            if (group := name.removeprefix("running:")) != name and value > MIN_PRINTED_CORE_COUNT
        ]
        print("    cores (+waiting for one):", ", ".join(groups))


def print_parts(recording, start, end):
    times = recording.parts["scheduled_seconds"]
    is_selected = (start <= times) & (times < end)
    if not len(parts := recording.parts[is_selected]):
        return
    exchanges = recording.exchanges[is_selected]
    latencies = compute_percentiles(milliseconds := compute_latencies_ms(parts))
    print(
        f"  {len(parts) / (end - start):.0f} parts/s: p50 {latencies.p50:.0f}, p99 "
        f"{latencies.p99:.0f} ms; {(milliseconds > 100).mean():.2%} late or refused, "
        f"{(parts['outcome'] != Outcome.SERVED).sum()} refused, "
        f"{(exchanges['attempt_count'] > 1).mean():.2%} sent again"
    )
    for name, *quantiles in ("typical", 0.45, 0.55), ("slowest 1%", 0.99, 1.0):
        shares = msgspec.structs.asdict(compute_latency_shares(parts, exchanges, *quantiles))
        print(f"  {name}, ms:", ", ".join(f"{key} {value:.1f}" for key, value in shares.items()))


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("directories", type=Path, nargs="+")
    parser.add_argument("--recording", default="base.recording", help="its name in a directory")
    parser.add_argument("--period", nargs=3, action="append", metavar=("NAME", "START", "END"))
    options = parser.parse_args()
    machines = [read_machine(directory, options.recording) for directory in options.directories]
    paths = [directory / options.recording for directory in options.directories]
    recording = merge_recordings([read_recording(path) for path in paths if path.exists()])
    print("processors:", dict(Counter(machine.processor for machine in machines)))
    print(
        f"{len(recording.machine_indices)} of {recording.machine_count} recordings; "
        f"{len(recording.violations)} violations; {recording.checked_patch_count} patches checked"
    )
    started_at = min(machine.samples[0]["time"] for machine in machines)
    ready = [
        next(e["time"] for e in machine.log if e["message"] == "kernels are compiled") - started_at
        for machine in machines
        if machine.log
    ]
    print(f"start, from {started_at - recording.start_at:.0f} s: {format_completion(ready)}")
    for name, *bounds in options.period or [("all", 0, recording.scenario.duration_seconds)]:
        start, end = map(float, bounds)
        print(f"{name}, {start:g} to {end:g} s")
        print_parts(recording, start, end)
        start, end = start + recording.start_at, end + recording.start_at
        print_versions(machines, recording.scenario.name_prefix, start, end)
        print_machines(machines, start, end)


if __name__ == "__main__":
    main()
