"""Measures the link pacer's rate and queue, and live parts beside it. Needs root and `tc`.

Senders and one receiver are processes in two network namespaces. The receiver's link is a
token bucket. With --round-trip-ms or --stall-ms, a process on TUN devices delays the packets.

    python -m benchmarks.link_pacing --megabits 100 --parts-per-second 4
"""

from __future__ import annotations

import argparse
import asyncio
import contextlib
import ctypes
import fcntl
import functools
import multiprocessing
import os
import random
import select
import socket
import struct
import subprocess
import threading
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from refbank.protocol.link_pacing import LinkPacer

SENDER_HOST, RECEIVER_HOST, BULK_PORT, PART_PORT = "10.9.1.2", "10.9.0.2", 9000, 9001
PART_BYTES = 800 * 256 * 4
CLONE_NEWNET, TUNSETIFF, IFF_TUN_NO_PI = 0x40000000, 0x400454CA, 0x1001
libc = ctypes.CDLL(None)


def run_commands(*commands: str) -> None:
    for command in commands:
        subprocess.run(command.split(), check=True)


def create_namespace() -> int:
    """Move this process into a new network namespace, and return that one's descriptor."""
    assert libc.unshare(CLONE_NEWNET) == 0, "creating a network namespace needs root"
    return os.open("/proc/self/ns/net", os.O_RDONLY)


def enter_namespace(descriptor: int) -> None:
    assert libc.setns(descriptor, CLONE_NEWNET) == 0


def open_tun_device() -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", b"wan", IFF_TUN_NO_PI))
    return descriptor


def delay_packets(source: int, target: int, arguments: argparse.Namespace) -> None:
    """Stalls of up to --stall-ms, five a second, stand for a tunnel whose core is taken away."""
    queue: deque[tuple[float, bytes]] = deque()
    stall_at = stalled_until = time.monotonic()
    while True:
        timeout = max(max(queue[0][0], stalled_until) - time.monotonic(), 0) if queue else None
        select.select([source], [], [], timeout)
        with contextlib.suppress(BlockingIOError):
            for _ in range(16):
                queue.append(
                    (time.monotonic() + arguments.round_trip_ms / 2e3, os.read(source, 2**16))
                )
        if (now := time.monotonic()) > stall_at:
            stalled_until = now + random.uniform(0, arguments.stall_ms / 1e3)
            stall_at = now + random.expovariate(2.5)
        while queue and max(queue[0][0], stalled_until) <= now:
            with contextlib.suppress(OSError):  # The device is not up yet.
                os.write(target, queue.popleft()[1])


def start_process(function, *arguments) -> None:
    multiprocessing.get_context("fork").Process(
        target=function, args=arguments, daemon=True
    ).start()


def create_network(arguments: argparse.Namespace) -> tuple[int, int]:
    """Return the namespaces of the senders and of the receiver. A router is between them."""
    senders, receiver, router = create_namespace(), create_namespace(), create_namespace()
    paths = {n: f"/proc/{os.getpid()}/fd/{n}" for n in (senders, receiver)}
    run_commands(f"ip link add name lan type veth peer name lan netns {paths[receiver]}")
    if arguments.round_trip_ms or arguments.stall_ms:
        router_device = open_tun_device()
        enter_namespace(senders)
        sender_device = open_tun_device()
        start_process(delay_packets, sender_device, router_device, arguments)
        start_process(delay_packets, router_device, sender_device, arguments)
    else:
        run_commands(f"ip link add name wan type veth peer name wan netns {paths[senders]}")
    for namespace, device, address, gateway in (
        (senders, "wan", SENDER_HOST, "10.9.1.1"),
        (receiver, "lan", RECEIVER_HOST, "10.9.0.1"),
        (router, "wan", "10.9.1.1", None),
        (router, "lan", "10.9.0.1", None),
    ):
        enter_namespace(namespace)
        run_commands(
            f"ip address add {address}/24 dev {device}",
            f"ip link set dev {device} mtu {arguments.mtu} txqueuelen 10000 up",
        )
        if gateway:
            run_commands(f"ip route add default via {gateway}")
    burst_bytes = max(16_000, 2 * arguments.mtu, int(arguments.megabits * 250))
    bucket = f"tbf rate {arguments.megabits}mbit burst {burst_bytes} latency {arguments.queue_ms}ms"
    run_commands("sysctl -qw net.ipv4.ip_forward=1", f"tc qdisc add dev lan root {bucket}")
    if arguments.reverse_parts:
        run_commands(f"tc qdisc add dev wan root {bucket}")
    return senders, receiver


def connect_socket(port: int, arguments: argparse.Namespace) -> socket.socket:
    connection = socket.socket()
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, arguments.tcp.encode())
    is_reverse = arguments.reverse_parts and port == PART_PORT
    connection.connect((SENDER_HOST if is_reverse else RECEIVER_HOST, port))
    return connection


def serve_connections(listener: socket.socket, handle_connection) -> None:
    while True:
        threading.Thread(target=handle_connection, args=listener.accept()[:1]).start()


def answer_parts(connection: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while header := connection.recv(4, socket.MSG_WAITALL):
            connection.recv(int.from_bytes(header), socket.MSG_WAITALL)
            connection.send(b".")


def send_bulk(arguments: argparse.Namespace, start_at: float) -> None:
    async def send_forever(pacer: LinkPacer, connection: socket.socket) -> None:
        connection.setblocking(False)
        write = functools.partial(asyncio.get_running_loop().sock_sendall, connection)
        with pacer.pace_socket(None if arguments.unpaced else connection) as writer:
            while True:
                await writer.write_content(write, content)
                await asyncio.sleep(0)

    async def send_all() -> None:
        pacer = LinkPacer()
        pacer.receives_live_parts = lambda: arguments.reverse_parts
        async with asyncio.TaskGroup() as group:
            for connection in connections:
                group.create_task(send_forever(pacer, connection))
            while arguments.starved_ms:  # The event loop gets no CPU time for half of the time.
                time.sleep(random.uniform(0, arguments.starved_ms / 1e3))
                await asyncio.sleep(random.uniform(0, arguments.starved_ms / 1e3))

    content = bytes(2**20)
    time.sleep(max(start_at - time.monotonic(), 0))
    connections = [connect_socket(BULK_PORT, arguments) for _ in range(arguments.connection_count)]
    with contextlib.suppress(ExceptionGroup):
        asyncio.run(send_all())


def measure_latencies(
    arguments: argparse.Namespace, size_bytes: int, rate: float, start_at: float
) -> list[float]:
    """Send messages one after another, at most `rate` a second, and return their milliseconds."""
    latencies, message = [], size_bytes.to_bytes(4) + bytes(size_bytes)
    with connect_socket(PART_PORT, arguments) as connection:
        time.sleep(max(start_at - time.monotonic(), 0))
        while (sent_at := time.monotonic()) < start_at + arguments.seconds:
            connection.sendall(message)
            connection.recv(1)
            latencies.append(1e3 * (time.monotonic() - sent_at))
            time.sleep(max(sent_at + random.uniform(0.5, 1.5) / rate - time.monotonic(), 0))
    return latencies


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {
        "megabits": 100.0,
        "queue-ms": 50,
        "round-trip-ms": 0.0,
        "stall-ms": 0.0,
        "starved-ms": 0.0,
        "mtu": 1500,
        "sender-count": 1,
        "connection-count": 1,
        "stagger-seconds": 0.0,
        "parts-per-second": 0.0,
        "part-client-count": 1,
        "seconds": 6.0,
        "tcp": "bbr",
    }.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    parser.add_argument("--unpaced", action="store_true")
    parser.add_argument("--reverse-parts", action="store_true", help="they go to the senders")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    senders, receiver = create_network(arguments)
    enter_namespace(receiver)
    bulk_listener = socket.create_server(("", BULK_PORT))
    enter_namespace(senders if arguments.reverse_parts else receiver)
    start_process(serve_connections, socket.create_server(("", PART_PORT)), answer_parts)
    enter_namespace(senders)
    start_at = time.monotonic() + 0.5
    for index in range(arguments.sender_count):
        start_process(send_bulk, arguments, start_at + index * arguments.stagger_seconds)
    arrivals: list[tuple[float, int, int]] = []

    def record_arrivals(connection: socket.socket) -> None:
        buffer = bytearray(2**22)
        while count := connection.recv_into(buffer, 0, socket.MSG_TRUNC):
            arrivals.append((time.monotonic() - start_at, count, connection.fileno()))

    threading.Thread(
        target=serve_connections, args=(bulk_listener, record_arrivals), daemon=True
    ).start()
    enter_namespace(receiver if arguments.reverse_parts else senders)
    client_count = arguments.part_client_count if arguments.parts_per_second else 0
    with ThreadPoolExecutor(1 + client_count) as pool:
        pings = pool.submit(measure_latencies, arguments, 100, 50, start_at)
        parts = [
            pool.submit(
                measure_latencies, arguments, PART_BYTES, arguments.parts_per_second, start_at
            )
            for _ in range(client_count)
        ]
    times, counts, descriptors = np.array(arrivals or [(0, 0, 0)]).T
    payload_rate = arguments.megabits * 1e6 / 8 * (arguments.mtu - 52) / (arguments.mtu + 14)
    edges = [0, 0.25, 0.5, 1, *range(2, int(arguments.seconds) + 1)]
    shares = np.histogram(times, edges, weights=counts)[0] / np.diff(edges) / payload_rate
    late = (times > arguments.seconds / 2) & (times < arguments.seconds)
    totals = [counts[late & (descriptors == d)].sum() for d in set(descriptors)]
    print(
        f"bulk {np.average(shares, weights=np.diff(edges)):.0%}; until 0.25, 0.5, 1, 2.. s "
        f"{[round(100 * share) for share in shares]}; slowest/fastest connection "
        f"{min(totals) / max(*totals, 1):.2f}; ping p50, p99 "
        f"{np.percentile(pings.result(), [50, 99]).round(1)} ms",
        end="",
    )
    if latencies := [latency for future in parts for latency in future.result()]:
        share = len(latencies) * PART_BYTES / arguments.seconds / payload_rate
        print(
            f"; parts {share:.0%}, p50, p99 {np.percentile(latencies, [50, 99]).round()} ms", end=""
        )
    print()


if __name__ == "__main__":
    main()
