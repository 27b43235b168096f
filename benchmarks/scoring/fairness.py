"""Healthy stations' latency and refusals while one credential misbehaves.

    python -m benchmarks.scoring.fairness [--faults gain-1000 flood-parts] [--node-count 1]

Each node is pinned to its own cores; the healthy stations and the faulty one need one more each.
For each fault, undisturbed and disturbed periods alternate. A disturbed period includes the fault's
onset. Half of the healthy stations share the faulty one's part type, and one also resends an
upload every second. The exit status is 1 after a refusal, a wrong distance or a p99 ratio over 1.5.
"""

import argparse
import asyncio
import contextlib
import gc
import multiprocessing
import os
import sys
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np
import uvloop

from benchmarks.scoring.fairness_faults import FAULTS, STATION_ID, FaultyStation, run_fault
from refbank.errors import UnavailableError
from refbank.simulation.mixture import PROFILES, Mixture
from refbank.testing import LocalCluster

PART_TYPES = ("same", "other")
PART_INTERVAL_SECONDS = 0.5
PART_COUNT = 8  # distinct parts of each part type
TIMEOUT_SECONDS = 2.0
MAX_RATIO = 1.5
CONTRIBUTION_ROW_COUNT = 200_000
MAX_RECOVERY_SECONDS = 60.0


def fill_bank(client, name, mixture, row_count):
    if name not in [part_type.name for part_type in client.list_part_types()]:
        client.create_part_type(name, 256, row_count + 1000)
        for sequence, start in enumerate(range(0, row_count, CONTRIBUTION_ROW_COUNT), 1):
            count = min(CONTRIBUTION_ROW_COUNT, row_count - start)
            rows = mixture.sample_patches(count, 0, sequence)
            receipt = client.submit_contribution(
                name, rows, station_id="fill", sequence=sequence, timeout_seconds=900
            )
            client.wait_until_published(receipt)


class HealthyStations:
    """Lines of cameras that trigger together, each with its own credential. The load is open."""

    def __init__(self, cluster, admin, mixtures, options):
        self.line_size, self.rng = options.line_size, np.random.default_rng(0)
        self.upload = mixtures["same"].sample_patches(500, 0, 1000)
        self.parts, self.expected, self.stations, self.wrong_count = {}, {}, [], 0
        for index in range(options.line_count * options.node_count * options.line_size):
            token = admin.create_credential("station", f"s{index}").token
            name = PART_TYPES[index // options.line_size % 2]
            self.stations.append((name, cluster.create_async_client(token)))
        receipt = admin.submit_contribution("same", self.upload, station_id="s0", sequence=1)
        admin.wait_until_published(receipt)
        for name, mixture in mixtures.items():
            self.parts[name] = [mixture.sample_image(0, 2000 + i) for i in range(PART_COUNT)]
            self.expected[name] = [admin.score_patches(name, p).distances for p in self.parts[name]]

    async def run_period(self, seconds, latencies):
        """Append each call's milliseconds, or infinity for a refusal, by part type or "upload".

        Return the share of a core that these stations used. Near 1, they delay each other.
        """

        async def time_call(kind, scheduled_at, call):
            await asyncio.sleep(scheduled_at - time.monotonic())
            try:
                await call()
                latencies[kind].append(1000 * (time.monotonic() - scheduled_at))
            except UnavailableError:
                latencies[kind].append(np.inf)

        def create_inspection(name, client, index):
            async def inspect_part():
                part = self.parts[name][index]
                result = await client.score_patches(name, part, timeout_seconds=TIMEOUT_SECONDS)
                self.wrong_count += not np.array_equal(result.distances, self.expected[name][index])

            return inspect_part

        def resend_upload():
            return self.stations[0][1].submit_contribution(
                "same", self.upload, station_id="s0", sequence=1, timeout_seconds=TIMEOUT_SECONDS
            )

        started_at, calls = time.monotonic() + 0.1, []
        for start in started_at + np.arange(0, seconds, PART_INTERVAL_SECONDS):
            offsets = self.rng.uniform(0, PART_INTERVAL_SECONDS, len(self.stations))
            for index, (name, client) in enumerate(self.stations):
                call = create_inspection(name, client, self.rng.integers(PART_COUNT))
                calls.append(time_call(name, start + offsets[index // self.line_size], call))
        calls += [time_call("upload", started_at + s, resend_upload) for s in range(int(seconds))]
        cpu_seconds = time.process_time()
        await asyncio.gather(*calls)
        return (time.process_time() - cpu_seconds) / seconds

    async def wait_until_recovered(self):
        """Abandoned searches can outlast a fault, and would raise the undisturbed latency."""
        deadline = time.monotonic() + MAX_RECOVERY_SECONDS
        while time.monotonic() < deadline:
            await self.run_period(1.0, latencies := defaultdict(list))
            if max(map(max, latencies.values())) < 1000 * PART_INTERVAL_SECONDS:
                return


@contextlib.contextmanager
def inject_fault(name, station, cores, outcomes):
    context = multiprocessing.get_context("spawn")
    pipe, child_pipe = context.Pipe()
    process = context.Process(target=run_fault, args=(name, station, cores, child_pipe))
    process.start()
    child_pipe.close()
    try:
        pipe.recv()
        yield
        pipe.send("stop")
        outcomes.update(pipe.recv())
    finally:
        process.kill()
        process.join()


def report_fault(name, quiet, disturbed, outcomes):
    """Print one line, and return whether the fault met the target."""
    refused_count = sum(int(np.isinf(values).sum()) for values in disturbed.values())
    fields, ratios = [], []
    for part_type in PART_TYPES:
        before, after = (
            np.quantile(latencies[part_type], [0.5, 0.99], method="higher")
            for latencies in (quiet, disturbed)
        )
        ratios.append(after[1] / before[1])
        fields.append(
            f"{part_type}: p50 {before[0]:.1f} -> {after[0]:.1f}, "
            f"p99 {before[1]:.1f} -> {after[1]:.1f} ms ({ratios[-1]:.2f}x);"
        )
    call_count = sum(map(len, disturbed.values()))
    print(f"{name:12}", *fields, f"{refused_count} of {call_count} refused; faulty", dict(outcomes))
    return refused_count == 0 and max(ratios) <= MAX_RATIO


async def measure_faults(cluster, admin, mixtures, options, faulty_cores):
    healthy, passed = HealthyStations(cluster, admin, mixtures, options), True
    await healthy.run_period(2 * options.period_seconds, defaultdict(list))
    gc.freeze()
    for name in options.faults:
        quiet, disturbed, outcomes = defaultdict(list), defaultdict(list), Counter()
        for _ in range(options.round_count):
            # A new credential, so that no round profits from what the nodes learned in the last.
            token = admin.create_credential("station", STATION_ID).token
            part = healthy.parts["same"][0]
            station = FaultyStation(cluster.endpoints, token, cluster.ca_certificate, "same", part)
            await healthy.wait_until_recovered()
            await healthy.run_period(options.period_seconds, quiet)
            with inject_fault(name, station, faulty_cores, outcomes):
                cpu_share = await healthy.run_period(options.period_seconds, disturbed)
        print(f"{name:12} the healthy stations' process used {cpu_share:.0%} of its core")
        passed &= report_fault(name, quiet, disturbed, outcomes)
    for _, client in healthy.stations:
        await client.close()
    print(f"RESULT wrong={healthy.wrong_count} passed={passed and not healthy.wrong_count}")
    return passed and not healthy.wrong_count


def parse_options():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS))
    parser.add_argument("--profile", choices=PROFILES, default="clustered")
    parser.add_argument("--row-count", type=int, default=200_000, help="of each bank")
    parser.add_argument("--node-count", type=int, default=3)
    parser.add_argument("--cores-per-node", type=int, default=2)
    parser.add_argument("--line-count", type=int, default=6, help="for each node")
    parser.add_argument("--line-size", type=int, default=6, help="cameras that trigger together")
    parser.add_argument("--period-seconds", type=float, default=8)
    parser.add_argument("--round-count", type=int, default=4)
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--directory", type=Path, help="keep the cluster here, or reuse it")
    options = parser.parse_args()
    core_count = options.node_count * options.cores_per_node + 2
    if core_count > len(os.sched_getaffinity(0)):
        parser.error(f"these options need {core_count} cores")
    return options


def main():
    sys.stdout.reconfigure(line_buffering=True)
    options, cores = parse_options(), sorted(os.sched_getaffinity(0))
    size, mixtures = options.cores_per_node, {}

    def pin_node(index):
        return ["taskset", "-c", ",".join(map(str, cores[index * size : (index + 1) * size]))]

    with (
        tempfile.TemporaryDirectory(prefix="refbank-benchmark-") as directory,
        LocalCluster(
            options.directory or directory,
            options.node_count,
            tls=options.tls,
            command_prefix=pin_node,
        ) as cluster,
    ):
        admin = cluster.create_client()
        for index, name in enumerate(PART_TYPES):
            mixtures[name] = Mixture(options.profile, index)
            fill_bank(admin, name, mixtures[name], options.row_count)
        os.sched_setaffinity(0, cores[-1:])
        passed = uvloop.run(measure_faults(cluster, admin, mixtures, options, cores[-2:-1]))
    sys.exit(0 if passed else 1)


if __name__ == "__main__":
    main()
