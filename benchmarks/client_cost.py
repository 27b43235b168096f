"""What a client adds to a part of 800 x 256 patches, against a bank of 80 rows over TLS.

    python benchmarks/client_cost.py
    unshare --map-root-user --net python benchmarks/client_cost.py --link-mbit 100

The first prints the CPU time and latency of each interface, beside the floor: one blocking TLS
write of the same frame. The second limits the loopback device of a private network, and prints the
latency of a station's parts during its own uploads.
"""

import argparse
import asyncio
import itertools
import socket
import ssl
import struct
import subprocess
import tempfile
import threading
import time
from pathlib import Path
from urllib.parse import urlsplit

import msgspec
import numpy as np

from refbank import Station
from refbank.concurrency import create_event_loop
from refbank.protocol.scores import SHARD_SCORES_PATH, ScoreQuery, ShardRequest
from refbank.testing import LocalCluster

RNG = np.random.default_rng(0)
PART = RNG.normal(size=(800, 256)).astype(np.float32)
UPLOAD_ROW_COUNT = 16_384  # a station's hourly limit


def open_raw_connection(cluster):
    """Return a function that scores PART with no logic beyond the frames."""
    address = urlsplit(cluster.endpoints[0])
    connection = ssl.create_default_context(cafile=cluster.ca_certificate).wrap_socket(
        socket.create_connection((address.hostname, address.port)), server_hostname=address.hostname
    )
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.sendall(
        f"GET {SHARD_SCORES_PATH} HTTP/1.1\r\nHost: node\r\nConnection: Upgrade\r\nUpgrade: tcp\r\n"
        f"Authorization: Bearer {cluster.admin_token}\r\n\r\n".encode()
    )
    reader = connection.makefile("rb")
    while reader.readline().strip():
        pass
    request = ShardRequest(part_type="part", shards=(0,), query=ScoreQuery(), patch_count=len(PART))
    header = msgspec.json.encode(request)
    frame = struct.pack("<II", len(header), PART.nbytes) + PART.tobytes() + header

    def score_part():
        connection.sendall(frame)
        assert len(reader.read(sum(struct.unpack("<II", reader.read(8))))) > 16 * len(PART)

    return score_part


def time_calls(call, count, interval_seconds):
    """Return the process's CPU time for each call, and the latencies, in ms."""
    latencies, started_at = [], time.process_time()
    for _ in range(count):
        time.sleep(interval_seconds)
        called_at = time.perf_counter()
        call()
        latencies.append(time.perf_counter() - called_at)
    return 1000 * (time.process_time() - started_at) / count, 1000 * np.array(latencies)


def compare_interfaces(cluster, client, station, interval_seconds):
    async def open_client():
        return cluster.create_async_client()

    def inspect_part():
        assert station.inspect_part(PART).outcome != "not_inspected"

    with asyncio.Runner(loop_factory=create_event_loop) as runner:
        async_client = runner.run(open_client())
        calls = {
            "floor": open_raw_connection(cluster),
            "AsyncClient": lambda: runner.get_loop().run_until_complete(
                async_client.score_patches("part", PART)
            ),
            "Client": lambda: client.score_patches("part", PART),
            "Station": inspect_part,
        }
        runs = {name: [] for name in calls}
        for _ in range(8):
            for name, call in calls.items():
                runs[name].append(time_calls(call, 60, interval_seconds))
        runner.run(async_client.close())
    for name, (_, *measured) in runs.items():
        cpu_times, latencies = zip(*measured, strict=True)
        print(f"{name}: CPU {np.median(cpu_times):.2f} ms, p50 {np.median(latencies):.2f} ms")


def measure_uploads(client, station, link_mbit):
    limit = f"tc qdisc add dev lo root tbf rate {link_mbit}mbit burst 32k latency 100ms"
    subprocess.run(limit.split(), check=True)
    upload_seconds, stopping = [], threading.Event()

    def upload_repeatedly():
        for sequence in itertools.takewhile(lambda _: not stopping.is_set(), itertools.count(2)):
            rows, started_at = RNG.normal(size=(UPLOAD_ROW_COUNT, 256)), time.perf_counter()
            client.submit_contribution(
                "uploads", rows, station_id="s", sequence=sequence, skip_review=True
            )
            upload_seconds.append(time.perf_counter() - started_at)

    client.create_part_type("uploads", 256, 1000)
    uploader = threading.Thread(target=upload_repeatedly)
    for label in ("warm-up", "quiet", "uploading"):
        if label == "uploading":
            uploader.start()
        count = 4 if label == "warm-up" else 40
        _, latencies = time_calls(lambda: station.inspect_part(PART), count, 0.4)
        print(f"{label}: p50 {np.median(latencies):.0f} ms, maximum {latencies.max():.0f} ms")
    stopping.set()
    uploader.join()
    print(f"upload: median {np.median(upload_seconds):.1f} s")


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--interval-seconds", type=float, default=0.0, help="before each part")
    parser.add_argument("--link-mbit", type=int)
    options = parser.parse_args()
    if options.link_mbit:
        if len(socket.if_nameindex()) > 1:
            parser.error("--link-mbit needs a private network; see the usage with --help")
        subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "1500"], check=True)
    with (
        tempfile.TemporaryDirectory() as name,
        LocalCluster(Path(name, "cluster"), 1, tls=True) as cluster,
    ):
        client = cluster.create_client()
        client.create_part_type("part", 256, 1000)
        receipt = client.submit_contribution("part", PART[:80], station_id="loader", sequence=1)
        client.wait_until_published(receipt)
        state = {"station_id": "s", "state_directory": Path(name, "station"), "scoring": "cluster"}
        with Station(client, "part", **state) as station:
            station.calibrate_threshold(RNG.normal(size=(19, *PART.shape)), 0.05)
            if options.link_mbit:
                measure_uploads(client, station, options.link_mbit)
            else:
                compare_interfaces(cluster, client, station, options.interval_seconds)


if __name__ == "__main__":
    main()
