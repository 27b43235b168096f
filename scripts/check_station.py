"""Check that this PC can be a station, against a trial cluster.

    python scripts/check_station.py CLIENT.toml

CLIENT.toml holds an administrator's token. The check leaves a part type of 6,000 rows behind.
"""

import argparse
import multiprocessing
import platform
import secrets
import socket
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

from refbank import Client, Station
from refbank.compute.compiler import INSTRUCTION_SET
from refbank.errors import ConflictError
from refbank.protocol.config_files import ClientConfig, read_config_file

DIMENSION = 96
TIMEOUT_SECONDS = 600


def sample_patches(count, seed):
    basis = np.random.default_rng(0).standard_normal((6, DIMENSION))
    return (np.random.default_rng(seed).standard_normal((count, 6)) @ basis).astype(np.float32)


def open_station(client, part_type, directory, scoring, **options):
    station_id = directory.name.partition(" ")[0]
    return Station(
        client,
        part_type,
        station_id=station_id,
        state_directory=directory,
        scoring=scoring,
        **options,
    )


def wait_until_loaded(station, version):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while (state := station.get_state()).replica_version != version:
        assert time.monotonic() < deadline, state
        time.sleep(0.05)


def calibrate_station(station, seed):
    station.calibrate_threshold([sample_patches(50, seed + index) for index in range(19)], 0.05)


def check_verdicts(client, station, scoring):
    """Compare the station's verdicts with the cluster's bits and with brute force."""
    rows = client.export_vectors(station.part_type).astype(np.float64)
    normal = rows[:50] + 0.001
    for outcome, part in ("pass", normal), ("fail", np.vstack([normal[1:], normal[:1] + 30])):
        part = part.astype(np.float32)
        verdict = station.inspect_part(part, timeout_seconds=TIMEOUT_SECONDS)
        assert (verdict.outcome, verdict.scoring) == (outcome, scoring), verdict
        expected = client.score_patches(station.part_type, part)
        assert verdict.distances.tobytes() == expected.distances.tobytes()
        assert verdict.vector_ids.tolist() == expected.vector_ids.tolist()
        nearest = [np.linalg.norm(rows - patch, axis=1).min() for patch in part]
        np.testing.assert_allclose(verdict.distances, nearest, rtol=1e-6)


def run_second_process(config, part_type, locked_directory, own_directory):
    with Client.from_config(config) as client:
        try:
            open_station(client, part_type, locked_directory, "cluster")
        except ConflictError as error:
            assert "another Station" in str(error), error
        else:
            raise AssertionError(f"two processes opened {locked_directory}")
        with open_station(client, part_type, own_directory, "local") as station:
            station.wait_until_ready(TIMEOUT_SECONDS)
            calibrate_station(station, 300)
            check_verdicts(client, station, "local")
            return [path.stat().st_nlink for path in own_directory.glob("replica/blobs/*")]


def run_checks(config, client, root):
    """Yield the name of each check that has passed."""
    part_type, directory = f"check-{secrets.token_hex(4)}", root / "first Prüfstand 一"
    client.create_part_type(part_type, dimension=DIMENSION, capacity=6000)
    with open_station(client, part_type, directory, "cluster") as station:
        station.add_approved_patches(sample_patches(6000, 1))
        (receipt,) = station.sync_contributions(timeout_seconds=TIMEOUT_SECONDS)
        client.wait_until_published(receipt, TIMEOUT_SECONDS)
        yield "summary and upload"
        for seed in 100, 200:
            calibrate_station(station, seed)
        assert len(list(directory.glob("*.parts"))) == 1
        check_verdicts(client, station, "cluster")
        yield "calibration and verdicts through the cluster"
    with open_station(client, part_type, directory, "local") as station:
        station.wait_until_ready(TIMEOUT_SECONDS)
        check_verdicts(client, station, "local")
        yield "restart and verdicts on the replica"
        with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as processes:
            arguments = config, part_type, directory, root / "second"
            assert max(processes.submit(run_second_process, *arguments).result()) > 1
        yield "a second process, which is locked out of the state and shares the replica"
        for sequence, count in enumerate((20, 8000), 1):  # a delta, then a new base
            rows = sample_patches(count, 1 + sequence)
            receipt = client.submit_contribution(
                part_type, rows, station_id="other", sequence=sequence, skip_review=True
            )
            wait_until_loaded(station, client.wait_until_published(receipt, TIMEOUT_SECONDS))
            check_verdicts(client, station, "local")
        yield "updates of the replica"
        part = sample_patches(50, 400)
        expected = station.inspect_part(part)
    token = read_config_file(config, ClientConfig).token
    with (
        socket.create_server(("127.0.0.1", 0)) as silent_server,
        Client([f"https://127.0.0.1:{silent_server.getsockname()[1]}"], token) as offline_client,
        open_station(
            offline_client, part_type, directory, "local", trust_stored_version=True
        ) as station,
    ):
        station.wait_until_ready(TIMEOUT_SECONDS)
        verdict = station.inspect_part(part, timeout_seconds=TIMEOUT_SECONDS)
        assert (verdict.outcome, verdict.score) == (expected.outcome, expected.score), verdict
        yield "restart without a cluster"


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("config", type=Path)
    config = parser.parse_args().config
    print(f"{platform.platform()}, Python {platform.python_version()}, {INSTRUCTION_SET}")
    with tempfile.TemporaryDirectory() as name, Client.from_config(config) as client:
        for check in run_checks(config, client, Path(name)):
            print(f"PASS  {check}", flush=True)


if __name__ == "__main__":
    main()
