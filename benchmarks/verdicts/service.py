"""Measures what `refbank station serve` and the audit trail add to a verdict.

The service and a Station in this process judge the same parts in turn, on the same bank.
"""

import argparse
import http.client
import io
import itertools
import json
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from refbank import Station
from refbank.simulation.mixture import Mixture
from refbank.station.audit.records import create_record
from refbank.station.audit.trail import AuditTrail
from refbank.testing import LocalCluster

PATCH_COUNT, DIMENSION = 800, 256


def encode_npy(array):
    buffer = io.BytesIO()
    np.save(buffer, array)
    return buffer.getvalue()


def print_times(name, seconds):
    median, p99 = 1000 * np.percentile(seconds, [50, 99])
    print(f"{name:44} median {median:7.3f} ms   p99 {p99:7.3f} ms")


class ServiceCaller:
    def __init__(self, port, token_path):
        self._connection = http.client.HTTPConnection("127.0.0.1", port)
        while True:
            try:
                self._connection.connect()
                break
            except ConnectionRefusedError:
                time.sleep(0.1)
        self._headers = {"Authorization": f"Bearer {token_path.read_text().strip()}"}

    def send_request(self, method, path, body=None):
        self._connection.request(method, path, body, self._headers)
        response = self._connection.getresponse()
        content = response.read()
        assert response.status == 200, content
        return json.loads(content)


def compare_verdicts(station, service, parts, query, options):
    """Return the seconds of each direct call, and of each request."""
    direct, served = [], []
    for index, part in enumerate(parts):
        body = part.tobytes() if "shape" in query else encode_npy(part)
        time.sleep(options.pause_seconds)
        started_at = time.perf_counter()
        verdict = station.inspect_part(part, part_id=str(index))
        direct.append(time.perf_counter() - started_at)
        time.sleep(options.pause_seconds)
        started_at = time.perf_counter()
        answer = service.send_request("POST", f"/v1/inspect?part_id={index}&{query}", body)
        served.append(time.perf_counter() - started_at)
        assert (answer["outcome"], answer["score"]) == (verdict.outcome, verdict.score)
    return np.array(direct), np.array(served)


def measure_audit_trail(directory, verdict, options):
    trail, seconds = AuditTrail(directory, "door", 2**30), []
    started_cpu_seconds = time.process_time()
    for index in range(options.part_count):
        started_at = time.perf_counter()
        trail.add_record(create_record(verdict, f"A-{index:012}", time.time(), "0" * 32))
        seconds.append(time.perf_counter() - started_at)
        time.sleep(options.pause_seconds)
    cpu_seconds = time.process_time() - started_cpu_seconds
    for index in range(20_000):
        trail.add_record(create_record(verdict, f"B-{index:012}", time.time(), "0" * 32))
    trail.close()
    print_times("audit trail, on the verdict's thread", seconds)
    record_bytes = (directory / "audit.sqlite").stat().st_size / (20_000 + options.part_count)
    print(f"audit trail: {1000 * cpu_seconds / len(seconds):.2f} CPU-ms, {record_bytes:.0f} bytes")


def run_benchmark(directory, cluster, options):
    mixture, stream_indices = Mixture("clustered", 0), itertools.count(1)
    client = cluster.create_client()
    client.create_part_type("door", DIMENSION, options.row_count)
    rows = mixture.sample_patches(options.row_count, 0, 0)
    client.wait_until_published(
        client.submit_contribution("door", rows, station_id="s", sequence=1)
    )
    normal_parts = np.stack([mixture.sample_image(0, next(stream_indices)) for _ in range(99)])
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    (directory / "station.toml").write_text(
        f"client_config = '{cluster.client_config_path}'\npart_type = 'door'\nstation_id = 'a'\n"
        f"state_directory = 'a'\nport = {port}\nscoring = 'local'\nthread_count = 1\n"
        "sync_interval_seconds = 600000\n"
    )
    command = [sys.executable, "-m", "refbank", "station", "serve"]
    arguments = {"state_directory": directory / "b", "scoring": "local", "thread_count": 1}
    with (
        subprocess.Popen(command, cwd=directory, stderr=subprocess.DEVNULL) as process,
        Station(client, "door", station_id="b", **arguments) as station,
    ):
        try:
            service = ServiceCaller(port, directory / "a" / "api-token")
            service.send_request("GET", "/v1/ready?timeout_seconds=600")
            station.wait_until_ready(600)
            started_at = time.perf_counter()
            station.calibrate_threshold(normal_parts, allow_young_bank=True)
            direct_seconds, body = time.perf_counter() - started_at, encode_npy(normal_parts)
            started_at = time.perf_counter()
            service.send_request("POST", "/v1/calibrate?allow_young_bank=true", body)
            served_seconds = time.perf_counter() - started_at
            print(f"calibration: {direct_seconds:.2f} s direct, {served_seconds:.2f} s served")
            for query in ("", f"shape={PATCH_COUNT},{DIMENSION}", "include_distances=true"):
                count = options.part_count
                parts = (mixture.sample_image(0, next(stream_indices)) for _ in range(count))
                direct, served = compare_verdicts(station, service, parts, query, options)
                print_times("Station.inspect_part", direct)
                print_times(f"POST /v1/inspect?{query}", served)
                print_times("  added, part by part", served - direct)
            verdict = station.inspect_part(normal_parts[0])
        finally:
            process.terminate()
    measure_audit_trail(directory, verdict, options)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--row-count", type=int, default=100_000)
    parser.add_argument("--part-count", type=int, default=500)
    parser.add_argument("--pause-seconds", type=float, default=0.01)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as path, LocalCluster(Path(path, "cluster"), 1) as cluster:
        run_benchmark(Path(path), cluster, options)


if __name__ == "__main__":
    main()
