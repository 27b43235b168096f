"""Upgrades a TLS cluster one node at a time, while stations of both releases inspect and upload.

    python benchmarks/rolling_upgrade.py PREVIOUS_CHECKOUT/src [--row-count 300000]

The previous release writes the bundles and the bank. Afterwards its stations restart on this
release, with their state. The exit status is 1 if a part is refused, a version goes back, a
distance differs from a float64 scan, or an acknowledged upload is not listed exactly once.
"""

import argparse
import contextlib
import itertools
import json
import os
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np

# The stations run this file under either release, so it imports only what both have.
import refbank
from refbank import Client, Station
from refbank.errors import HeldForReviewError, UnavailableError
from refbank.protocol.config_files import ClientConfig, read_config_file
from refbank.simulation.brute_force import compute_nearest_distances
from refbank.simulation.mixture import Mixture
from refbank.testing import LocalCluster

PART_TYPE, PATCH_COUNT, CHECKED_PATCH_COUNT = "part", 800, 2
PART_INTERVAL_SECONDS, UPLOAD_INTERVAL_SECONDS = 0.5, 10.0
TIMEOUT_SECONDS = 600.0
MIXTURE = Mixture("clustered", 0)
CURRENT_SOURCE = Path(refbank.__file__).parents[1]


def sample_part(part_index):
    return MIXTURE.sample_patches(PATCH_COUNT, 0, 1000 + part_index)


def create_bank(config_path, row_count):
    with Client.from_config(config_path) as client:
        client.create_part_type(PART_TYPE, capacity=int(row_count))
        for sequence, start in enumerate(range(0, int(row_count), 50_000), 1):
            rows = MIXTURE.sample_patches(min(50_000, int(row_count) - start), 0, sequence)
            receipt = client.submit_contribution(
                PART_TYPE, rows, station_id="seed", sequence=sequence, skip_review=True
            )
        client.wait_until_published(receipt, TIMEOUT_SECONDS)


def run_station(config_path, state_directory, scoring, token):
    """Print one JSON line for each verdict and each receipt, until standard input ends."""
    directory, is_stopped = Path(state_directory), threading.Event()
    config = read_config_file(Path(config_path), ClientConfig)
    client = Client(config.endpoints, token, ca_certificate=config.ca_certificate)
    options = {"station_id": directory.name, "state_directory": directory, "scoring": scoring}
    station, rng = Station(client, PART_TYPE, thread_count=1, **options), np.random.default_rng()

    def print_record(**fields):
        sys.stdout.write(json.dumps(fields) + "\n")
        sys.stdout.flush()

    def upload_parts():
        while not is_stopped.wait(rng.uniform(0, 2 * UPLOAD_INTERVAL_SECONDS)):
            station.add_approved_patches(sample_part(rng.integers(2**30)))
            with contextlib.suppress(UnavailableError, HeldForReviewError):
                for receipt in station.sync_contributions():
                    print_record(contribution_id=receipt.contribution_id)

    def inspect_parts():
        while not is_stopped.wait(PART_INTERVAL_SECONDS):
            part = sample_part(part_index := int(rng.integers(2**30)))
            started_at = time.monotonic()
            verdict = station.inspect_part(part)
            is_refused = verdict.outcome == "not_inspected"
            print_record(
                part_index=part_index,
                started_at=started_at,
                seconds=time.monotonic() - started_at,
                version=verdict.version,
                refusal=verdict.reason if is_refused else None,
                distances=None if is_refused else verdict.distances[:CHECKED_PATCH_COUNT].tolist(),
            )

    if station.get_state().calibration is None:
        parts = list(map(sample_part, range(19)))
        station.calibrate_threshold(parts, 0.05, timeout_seconds=TIMEOUT_SECONDS)
    station.wait_until_ready(TIMEOUT_SECONDS)
    threads = [threading.Thread(target=target) for target in (upload_parts, inspect_parts)]
    for thread in threads:
        thread.start()
    sys.stdin.read()
    has_failed = not all(thread.is_alive() for thread in threads)
    is_stopped.set()
    for thread in threads:
        thread.join()
    station.close()
    client.close()
    sys.exit(has_failed)


def start_python(source, *arguments, **options):
    environment = os.environ | {"PYTHONPATH": str(source), "OPENBLAS_NUM_THREADS": "1"}
    return subprocess.Popen([sys.executable, *map(str, arguments)], env=environment, **options)


def wait_until(is_true, description):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not is_true():
        if time.monotonic() > deadline:
            raise TimeoutError(f"no {description} within {TIMEOUT_SECONDS:g} s")
        time.sleep(0.5)


class StationProcess:
    def __init__(self, cluster, client, directory, scoring):
        self.name, self._log_path = directory.name, directory.with_suffix(".jsonl")
        credential = client.create_credential("station", self.name, may_replicate=True)
        self._arguments = cluster.client_config_path, directory, scoring, credential.token

    def start(self, source):
        with self._log_path.open("a") as log_file:
            self._process = start_python(
                source,
                __file__,
                "station",
                *self._arguments,
                stdin=subprocess.PIPE,
                stdout=log_file,
            )

    def stop(self):
        self._process.stdin.close()
        if self._process.wait():
            raise RuntimeError(f"station_id={self.name} has failed")

    def read_records(self, key):
        lines = self._log_path.read_text().split("\n")[:-1]
        return [record for record in map(json.loads, lines) if key in record]

    def wait_for_verdict(self):
        now = time.monotonic()

        def has_verdict():
            if self._process.poll() is not None:
                raise RuntimeError(f"station_id={self.name} has exited")
            return any(r["started_at"] > now for r in self.read_records("version")[-1:])

        wait_until(has_verdict, f"verdict of station_id={self.name}")


def is_ready_for_restart(client):
    """The condition of docs/deployment.md."""
    status = client.get_status()
    is_replicated = all(part_type.live_replica_count >= 2 for part_type in status.part_types)
    return is_replicated and all(node.live and node.admitted for node in status.nodes)


def list_violations(client, stations):
    options = {"station_id": "last", "sequence": 1, "skip_review": True}
    receipt = client.submit_contribution(PART_TYPE, sample_part(0), **options)
    client.wait_until_published(receipt, TIMEOUT_SECONDS)  # and so is every earlier upload
    verdicts_by_version = defaultdict(list)
    listed = Counter(r.receipt.contribution_id for r in client.list_contributions(PART_TYPE))
    for station in stations:
        verdicts = station.read_records("version")
        yield from (f"{station.name} refused: {v['refusal']}" for v in verdicts if v["refusal"])
        judged = [verdict for verdict in verdicts if not verdict["refusal"]]
        if any(a["version"] > b["version"] for a, b in itertools.pairwise(judged)):
            yield f"{station.name} went back a version"
        for verdict in judged:
            verdicts_by_version[verdict["version"]].append(verdict)
        for receipt in station.read_records("contribution_id"):
            if listed[receipt["contribution_id"]] != 1:
                yield f"{receipt} of {station.name} is not listed exactly once"
    for version, verdicts in verdicts_by_version.items():
        patches = [sample_part(v["part_index"])[:CHECKED_PATCH_COUNT] for v in verdicts]
        rows = client.export_vectors(PART_TYPE, version, timeout_seconds=TIMEOUT_SECONDS)
        expected = compute_nearest_distances(np.concatenate(patches), rows)
        distances = np.concatenate([verdict["distances"] for verdict in verdicts])
        if not np.allclose(distances, expected, rtol=1e-6, atol=0):
            yield f"version={version} has wrong distances"


def upgrade_cluster(options, directory):
    sources = dict.fromkeys(range(options.node_count), options.previous_source)
    create_bundles = (
        "import sys; from refbank.testing import LocalCluster; "
        "LocalCluster(sys.argv[1], int(sys.argv[2]), sys.argv[3], tls=True).close()"
    )
    arguments = directory / "cluster", options.node_count, options.metadata
    assert start_python(options.previous_source, "-c", create_bundles, *arguments).wait() == 0
    with LocalCluster(
        directory / "cluster", environment=lambda index: {"PYTHONPATH": str(sources[index])}
    ) as cluster:
        arguments = __file__, "bank", cluster.client_config_path, options.row_count
        assert start_python(options.previous_source, *arguments).wait() == 0
        client, stations = cluster.create_client(), {}
        releases = {"previous": options.previous_source, "current": CURRENT_SOURCE}
        for (release, source), scoring in itertools.product(releases.items(), ["cluster", "auto"]):
            station = StationProcess(cluster, client, directory / f"{release}-{scoring}", scoring)
            stations[station] = source
            station.start(source)

        def run_phase(description):
            wait_until(lambda: is_ready_for_restart(client), "recovery")
            for station in stations:
                station.wait_for_verdict()
            time.sleep(options.phase_seconds)
            print(f"{description}: version={client.get_manifest(PART_TYPE).version}", flush=True)

        run_phase("previous release")
        for index in sources:
            cluster.stop_node(index)
            sources[index] = CURRENT_SOURCE
            cluster.start_node(index)
            cluster.wait_until_ready([index])
            run_phase(f"node {index} upgraded")
        for station in [s for s, source in stations.items() if source != CURRENT_SOURCE]:
            station.stop()
            station.start(CURRENT_SOURCE)
        run_phase("stations upgraded")
        for station in stations:
            station.stop()
            seconds = [verdict["seconds"] for verdict in station.read_records("version")]
            print(
                f"{station.name}: {len(seconds)} parts, the slowest in {max(seconds):.2f} s; "
                f"{len(station.read_records('contribution_id'))} uploads"
            )
        return Counter(list_violations(client, stations))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("previous_source", type=lambda text: Path(text).resolve(strict=True))
    parser.add_argument("--node-count", type=int, default=3)
    parser.add_argument("--metadata", choices=["sqlite", "etcd"], default="etcd")
    parser.add_argument("--row-count", type=int, default=300_000)
    parser.add_argument("--phase-seconds", type=float, default=15.0)
    parser.add_argument("--directory", type=Path, help="keep the logs in this new directory")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = (options.directory or Path(temporary_directory)).resolve()
        os.environ["REFBANK_SHARING_DIRECTORY"] = str(directory / "sharing")
        violations = upgrade_cluster(options, directory)
    print(*(f"{count} x {text}" for text, count in violations.items()), sep="\n")
    print(f"{violations.total()} violations")
    sys.exit(bool(violations))


if __name__ == "__main__":
    roles = {"bank": create_bank, "station": run_station}
    if len(sys.argv) > 1 and sys.argv[1] in roles:
        roles[sys.argv[1]](*sys.argv[2:])
    else:
        main()
