"""The ways in which one station credential misbehaves in benchmarks/scoring/fairness.py."""

import asyncio
import contextlib
import functools
import os
import resource
import ssl
import struct
from collections import Counter
from dataclasses import dataclass, field
from urllib.parse import urlsplit

import aiohttp
import numpy as np
import uvloop

from refbank import AsyncClient
from refbank.errors import UnavailableError
from refbank.protocol.npy import encode_array

STATION_ID = "faulty"
MIB = 2**20


@dataclass
class FaultyStation:
    endpoints: list
    token: str
    ca_certificate: str
    part_type: str
    part: np.ndarray
    outcomes: Counter = field(default_factory=Counter)

    def create_client(self):
        return AsyncClient(self.endpoints, self.token, ca_certificate=self.ca_certificate)

    def create_ssl_context(self):
        is_tls = self.endpoints[0].startswith("https:")
        return ssl.create_default_context(cafile=self.ca_certificate) if is_tls else None

    async def score_patches(self, client, patches, timeout_seconds):
        try:
            await client.score_patches(self.part_type, patches, timeout_seconds=timeout_seconds)
            self.outcomes["parts scored"] += len(patches) // len(self.part)
        except UnavailableError:
            self.outcomes["calls failed"] += 1

    async def open_connection(self, stack, endpoint, request_line=None, headers=""):
        url = urlsplit(endpoint)
        reader, writer = await asyncio.open_connection(
            url.hostname, url.port, ssl=self.create_ssl_context()
        )
        stack.callback(lambda: writer.transport.abort())  # A collected writer would close.
        self.outcomes["connections"] += 1
        if request_line is not None:
            writer.write(
                f"{request_line} HTTP/1.1\r\nHost: {url.netloc}\r\n"
                f"Authorization: Bearer {self.token}\r\n{headers}\r\n".encode()
            )
        return reader, writer

    async def open_frame_stream(self, stack, endpoint):
        reader, writer = await self.open_connection(
            stack, endpoint, "GET /v1/shard-scores", "Connection: Upgrade\r\nUpgrade: tcp\r\n"
        )
        await reader.readuntil(b"\r\n\r\n")
        return writer


async def inspect_at_high_gain(station):
    async with station.create_client() as client, asyncio.TaskGroup() as group:
        while True:
            group.create_task(station.score_patches(client, 1000 * station.part, 5.0))
            await asyncio.sleep(0.5)


async def flood_client(station, concurrency, part_count=1, gain=1, timeout_seconds=30.0):
    patches = np.tile(gain * station.part, (part_count, 1))

    async def repeat_call():
        while True:
            await station.score_patches(client, patches, timeout_seconds)

    async with station.create_client() as client:
        await asyncio.gather(*(repeat_call() for _ in range(concurrency * len(station.endpoints))))


async def flood_http(station):
    """Ignore Retry-After, and resend the whole part at once."""
    body = b"".join(encode_array(station.part))

    async def repeat_request(endpoint):
        while True:
            url = f"{endpoint}/v1/part-types/{station.part_type}/scores"
            async with session.post(url, data=body) as response:
                await response.read()
                station.outcomes["parts scored" if response.ok else "calls failed"] += 1

    connector = aiohttp.TCPConnector(limit=0, ssl=station.create_ssl_context() or True)
    headers = {"Authorization": f"Bearer {station.token}"}
    async with aiohttp.ClientSession(connector=connector, headers=headers) as session:
        await asyncio.gather(*map(repeat_request, 32 * station.endpoints))


async def stall_bodies(station, count):
    """On each node, start `count` scores, uploads and frames of the largest sizes, and stop."""
    path, data = f"/v1/part-types/{station.part_type}", bytes(MIB)
    requests = {
        f"POST {path}/scores": 64 * MIB,
        f"POST {path}/contributions?station_id={STATION_ID}&sequence=1": 256 * MIB,
    }
    with contextlib.ExitStack() as stack:
        for endpoint in count * station.endpoints:
            for line, size in requests.items():
                headers = f"Content-Length: {size}\r\n"
                (await station.open_connection(stack, endpoint, line, headers))[1].write(data)
            writer = await station.open_frame_stream(stack, endpoint)
            writer.write(struct.pack("<II", 100, 256 * MIB) + data)
        await asyncio.Event().wait()


async def hold_idle_connections(station):
    with contextlib.ExitStack() as stack:
        for endpoint in 1000 * station.endpoints:
            await station.open_connection(stack, endpoint)
            await station.open_frame_stream(stack, endpoint)
        await asyncio.Event().wait()


FAULTS = {
    "gain-1000": inspect_at_high_gain,
    "flood-parts": functools.partial(flood_client, concurrency=64),
    "flood-http": flood_http,
    "flood-bulk": functools.partial(flood_client, concurrency=8, part_count=20),
    "abandon": functools.partial(flood_client, concurrency=4, gain=1000, timeout_seconds=0.1),
    "stall-2": functools.partial(stall_bodies, count=2),
    "stall-100": functools.partial(stall_bodies, count=100),
    "idle": hold_idle_connections,
}


def run_fault(name, station, cores, pipe):
    """Misbehave until `pipe` has a message, then send the outcomes."""

    async def send_faulty_traffic():
        task = asyncio.create_task(FAULTS[name](station))
        pipe.send("started")
        await asyncio.to_thread(pipe.recv)
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task

    os.sched_setaffinity(0, cores)
    file_count = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_count, file_count))
    uvloop.run(send_faulty_traffic())
    pipe.send(station.outcomes)
