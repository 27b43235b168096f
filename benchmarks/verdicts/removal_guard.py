"""The removal guard: what a verdict costs, and how soon a removal stops its defect.

    python -m benchmarks.verdicts.removal_guard [--phases cost guarded delay polls]

`cost` uses a bank with one merged retraction, and also runs on release 0.5.0. The other phases
suspend all merges, so that only the guard can stop a defect. `polls` measures the nodes' CPU time
for stations that only wait for a removal.
"""

import argparse
import asyncio
import itertools
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil

from refbank import Station, failpoints
from refbank.concurrency import run_coroutine
from refbank.deployment.topology import NodeSpec
from refbank.simulation.mixture import Mixture
from refbank.testing import LocalCluster
from refbank.testing.waiting import wait_until

NAME, PLANT, UPLOAD_ROW_COUNT = "part", 3, 10_000
MODES = {"all": {}, "top": {"top_count": 1}, "threshold": {"above_threshold_only": True}}


class Line:
    def __init__(self, cluster, directory, arguments):
        self.cluster, self.directory, self.client = cluster, directory, cluster.create_client()
        self.mixture, self.sequences = Mixture(arguments.profile, 0), itertools.count(1)
        self.part_type = self.client.create_part_type(NAME, 256, 2 * arguments.row_count)
        upload_count = arguments.row_count // UPLOAD_ROW_COUNT
        self.receipts = self.publish_uploads(
            self.mixture.sample_patches(UPLOAD_ROW_COUNT, 0, i) for i in range(upload_count + 1)
        )
        retracted_id = self.receipts.pop().contribution_id
        self.client.retract_contribution(NAME, retracted_id, reason="benchmark")
        self.client.wait_until_retracted(NAME, retracted_id, 900)
        self.parts = [self.mixture.sample_image(0, 10_000 + i) for i in range(100)]

    def publish_uploads(self, uploads):
        receipts = [
            self.client.submit_contribution(
                NAME, rows, station_id="s", sequence=next(self.sequences), skip_review=True
            )
            for rows in uploads
        ]
        self.version = self.client.wait_until_published(receipts[-1], 900)
        return receipts

    def open_station(self, scoring, site=None):
        station = Station(
            self.cluster.create_client(site=site),
            NAME,
            station_id=(station_id := f"{scoring}-{site or 'center'}"),
            state_directory=self.directory / station_id,
            scoring=scoring,
            thread_count=1,
        )
        station.wait_until_ready()
        station.calibrate_threshold(self.parts, 0.01, allow_young_bank=True)
        return station

    def hold_merges(self):
        return failpoints.hold_failpoint(self.directory, f"merge-{NAME}")


def measure_verdicts(line, station, label):
    for mode, options in MODES.items():
        durations, outcomes = [], []
        for part in 3 * line.parts:
            started_at = time.perf_counter()
            outcomes.append(station.inspect_part(part, **options).outcome)
            durations.append(1000 * (time.perf_counter() - started_at))
        print(
            f"{label} {station.station_id} {mode}: median {np.median(durations):.2f} ms, "
            f"p99 {np.quantile(durations, 0.99):.1f}, first {durations[0]:.1f}; "
            f"{outcomes.count('pass')} of {len(outcomes)} pass",
            flush=True,
        )


def measure_guarded_verdicts(line, stations):
    with line.hold_merges():
        contribution_id = line.receipts.pop().contribution_id
        line.client.retract_contribution(NAME, contribution_id, reason="benchmark")
        time.sleep(5)
        for station in stations:
            measure_verdicts(line, station, "guarded")
    line.client.wait_until_retracted(NAME, contribution_id, 900)


def measure_delay(line, stations, label, bulk_count=0, paused_index=None):
    """Print the time from the acknowledgement until the start of each station's first refusal."""
    defect = line.parts[0].copy()
    defect[0, next(line.sequences) % 256] += 3.0
    assert stations[0].inspect_part(defect).outcome == "fail"
    bulk = (line.mixture.sample_patches(2, 1, next(line.sequences)) for _ in range(bulk_count))
    ids = [receipt.contribution_id for receipt in line.publish_uploads([*bulk, defect[:1]])]
    for station in stations:
        wait_until(lambda s=station: s.inspect_part(defect).outcome == "pass", 300)
    delays = {}
    with line.hold_merges():
        if paused_index is not None:
            line.cluster.pause_node(paused_index)
        line.client.retract_contributions(NAME, ids, reason="benchmark")
        acknowledged_at = time.monotonic()
        while pending := [s for s in stations if s.station_id not in delays]:
            for station in pending:
                seconds = time.monotonic() - acknowledged_at
                if station.inspect_part(defect, above_threshold_only=True).outcome != "pass":
                    delays[station.station_id] = round(seconds, 2)
        if paused_index is not None:
            line.cluster.resume_node(paused_index)
    print(f"delay, {label}: {delays} s", flush=True)
    line.client.wait_until_retracted(NAME, ids, 900)


async def measure_polls(line, station_count, seconds=20.0):
    from refbank.protocol.id_ranges import IdRanges  # Release 0.5.0 lacks it.

    async def poll_forever(client, index):
        poller = client.create_removed_row_poller(NAME)
        await asyncio.sleep(2 * index / station_count)
        while True:
            await poller.poll_nodes(line.part_type.part_type_id, IdRanges(), 1.8, lambda _: True)

    async def measure_cores():
        nodes = [psutil.Process(line.cluster.get_process_id(i)) for i in range(PLANT + 1)]
        before = sum(sum(node.cpu_times()[:2]) for node in nodes)
        await asyncio.sleep(seconds)
        return (sum(sum(node.cpu_times()[:2]) for node in nodes) - before) / seconds

    idle_cores = await measure_cores()
    async with line.cluster.create_async_client() as client:
        tasks = [asyncio.create_task(poll_forever(client, i)) for i in range(station_count)]
        await asyncio.sleep(5)
        cores = await measure_cores()
        assert not any(task.done() for task in tasks)
        for task in tasks:
            task.cancel()
    print(f"polls: the nodes use {cores:.2f} cores for {station_count}, {idle_cores:.2f} for none")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--phases", nargs="+", default=["cost", "guarded", "delay", "polls"])
    parser.add_argument("--profile", default="overlapping")
    parser.add_argument("--row-count", type=int, default=200_000)
    parser.add_argument("--bulk-count", type=int, default=2000)
    parser.add_argument("--station-count", type=int, default=2400)
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(
            Path(directory, "cluster"),
            metadata="etcd",
            nodes=[*[NodeSpec()] * 3, NodeSpec(storage=False, site="plant")],
            environment={failpoints.FAILPOINT_DIRECTORY_VARIABLE: directory},
        ) as cluster,
    ):
        line = Line(cluster, Path(directory), arguments)
        stations = [line.open_station(scoring) for scoring in ("local", "cluster")]
        for station in stations if "cost" in arguments.phases else ():
            measure_verdicts(line, station, "clean")
        if "guarded" in arguments.phases:
            measure_guarded_verdicts(line, stations)
        if "delay" in arguments.phases:
            stations.append(line.open_station("local", "plant"))
            for _ in range(3):
                measure_delay(line, stations, "one retraction")
                measure_delay(line, stations, "the plant's node hangs", paused_index=PLANT)
                time.sleep(25)  # until the plant's station has returned to that node
            measure_delay(line, stations, "a bulk retraction", arguments.bulk_count)
        for station in stations:
            station.close()
        if "polls" in arguments.phases:
            run_coroutine(measure_polls(line, arguments.station_count))


if __name__ == "__main__":
    main()
