"""One process of clients for `overload`. Release 0.6.0 can also run it."""

import asyncio
import json
import time

import numpy as np

from refbank import AsyncClient
from refbank.concurrency import run_coroutine
from refbank.errors import UnavailableError
from refbank.protocol import transport

DIMENSION, MAX_CHECKED_COUNT = 256, 100


def create_bank(row_count):
    return np.random.default_rng(0).normal(size=(row_count, DIMENSION)).astype(np.float32)


def draw_arrivals(job, rng):
    """Return each part's second and client. With `trigger_seconds`, all clients send together."""
    arrivals, seconds, client_count = [], job["seconds"], len(job["tokens"])
    for phase, rate in enumerate(job["rates"]):
        if job["trigger_seconds"]:
            times = np.arange(0, seconds, job["trigger_seconds"]).repeat(client_count * (rate > 0))
        else:
            times = np.sort(rng.uniform(0, seconds, int(rate * seconds)))
        arrivals += list(times + phase * seconds)
    return [(second, index % client_count) for index, second in enumerate(arrivals)]


async def refuse_frames(*_):
    raise transport.NodeUnreachableError("a proxy passes no upgrade")


async def offer_parts(job):
    rng, name = np.random.default_rng(job["seed"]), job["part_type"]
    parts = rng.normal(size=(8, job["patch_count"], DIMENSION)).astype(np.float32)
    if job["uses_http"]:
        transport.Transport.exchange_frames = refuse_frames
    clients = [AsyncClient(job["endpoints"], t, ca_certificate=job["ca"]) for t in job["tokens"]]
    for client in clients if job["is_connected"] else ():
        await client.score_patches(name, parts[0][:8])
        await client.prepare_scoring(name)
    print("ready", flush=True)
    started_at, records, answers = float(await asyncio.to_thread(input)), [], []

    addresses, create_socket = [], transport.create_keepalive_socket
    transport.create_keepalive_socket = lambda a: addresses.append(a) or create_socket(a)
    cpu_seconds = -time.process_time()

    async def score_part(second, client):
        part, index = parts[rng.integers(len(parts))], rng.integers(job["patch_count"])
        try:
            options = {"timeout_seconds": job["timeout_seconds"], "priority": job["priority"]}
            result = await client.score_patches(name, part, **options)
            answers.append((part[index], result.distances[index]))
        except UnavailableError:
            result = None
        records.append((second, time.monotonic() - started_at - second, result is not None))

    async with asyncio.TaskGroup() as tasks:
        for second, index in draw_arrivals(job, rng):
            await asyncio.sleep(started_at + second - time.monotonic())
            tasks.create_task(score_part(second, clients[index]))
    cpu_seconds += time.process_time()
    await asyncio.gather(*(client.close() for client in clients))
    bank = np.float64(create_bank(job["row_count"]))
    for patch, distance in answers[:: len(answers) // MAX_CHECKED_COUNT + 1]:
        assert np.isclose(distance, np.linalg.norm(bank - patch, axis=1).min(), rtol=1e-6, atol=0)
    print(json.dumps([records, cpu_seconds, len(addresses)]))


if __name__ == "__main__":
    run_coroutine(offer_parts(json.loads(input())))
