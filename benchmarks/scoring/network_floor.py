"""Measures the latency that the network alone gives a scenario: plain TCP, no TLS and no search.

Run `serve` on each scoring machine, then `send` on each load machine with one --start-at.
"""

import argparse
import asyncio
import random
import socket
import threading
import time
from collections import defaultdict
from pathlib import Path

import numpy as np
import uvloop

from refbank.protocol.config_files import read_config_file
from refbank.simulation.report import compute_percentiles
from refbank.simulation.scenario import Scenario, override_scenario
from refbank.simulation.schedule import get_station_slice, schedule_parts

PORT = 7710
REQUEST = random.randbytes(800 * 256 * 4)
REPLY = random.randbytes(800 * 16)


def answer_requests(connection):
    buffer = bytearray(len(REQUEST))
    with connection:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while connection.recv_into(buffer, len(buffer), socket.MSG_WAITALL) == len(buffer):
            connection.sendall(REPLY)


def serve_requests(host):
    with socket.create_server((host, PORT), backlog=1024) as server:
        while True:
            threading.Thread(target=answer_requests, args=server.accept()[:1], daemon=True).start()


async def measure_latencies(scenario, stations, hosts, start_at):
    latencies_ms = []

    async def send_part(host, idle_connections, seconds):
        reader, writer = (
            idle_connections.pop()
            if idle_connections
            else await asyncio.open_connection(host, PORT)
        )
        writer.write(REQUEST)
        await reader.readexactly(len(REPLY))
        idle_connections.append((reader, writer))
        if seconds >= 0:
            latencies_ms.append(1000 * (time.time() - start_at - seconds))

    async def run_station(index):
        first_index = index // scenario.line_size  # each line has two replicas
        replicas = np.take(hosts, [first_index, first_index + 1], mode="wrap").tolist()
        connections = defaultdict(list)
        async with asyncio.TaskGroup() as tasks:
            for seconds in schedule_parts(scenario, index):
                await asyncio.sleep(start_at + seconds - time.time())
                host = random.choice(replicas)
                tasks.create_task(send_part(host, connections[host], seconds))

    await asyncio.gather(*map(run_station, stations))
    return latencies_ms


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("serve").add_argument("host", help="address to listen on")
    send = commands.add_parser("send")
    send.add_argument("hosts", nargs="+")
    send.add_argument("--scenario", type=Path, required=True)
    send.add_argument("--start-at", type=float, required=True)
    send.add_argument("--duration-seconds", type=float, default=30)
    send.add_argument("--machine-index", type=int, default=0)
    send.add_argument("--machine-count", type=int, default=1)
    options = parser.parse_args()
    if options.command == "serve":
        serve_requests(options.host)
    scenario = override_scenario(
        read_config_file(options.scenario, Scenario),
        warmup_seconds=5,
        duration_seconds=options.duration_seconds,
    )
    stations = get_station_slice(scenario, options.machine_index, options.machine_count)
    latencies = uvloop.run(measure_latencies(scenario, stations, options.hosts, options.start_at))
    result = compute_percentiles(latencies)
    print(f"p50 {result.p50:.0f}, p99 {result.p99:.0f}, max {result.max:.0f} ms")


if __name__ == "__main__":
    main()
