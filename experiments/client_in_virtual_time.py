"""The real client's replica choice, hedge and failover on simulated nodes, free of a host's noise.

    python experiments/client_in_virtual_time.py [--no-probes]

Each node is one queue that searches one part at a time on all of its cores. Each station has its
own client, and lines of 6 trigger together. One of five nodes fails after 20 s. It also runs with
release 0.3.0 as PYTHONPATH.
"""

import argparse
import asyncio
import importlib.util
import random
import time
from types import SimpleNamespace

import msgspec
import numpy as np

from refbank.errors import RefbankError
from refbank.protocol.frames import Frame
from refbank.protocol.messages import Replica
from refbank.protocol.scores import ProbeReply, ScoreQuery, ShardReply
from refbank.protocol.transport import NodeUnreachableError, Transport
from refbank.scoring.remote import fan_out, replicas

URLS, LINE_SIZE = "abcde", 6
ROUND_TRIP_SECONDS, TRANSFER_SECONDS = 0.0005, 0.007
FAULT_SECONDS, WINDOW_SECONDS = 20.0, 10.0
HAS_HEALTH_TABLE = importlib.util.find_spec("refbank.protocol.node_health") is not None


class VirtualTimeLoop(asyncio.SelectorEventLoop):
    def __init__(self):
        super().__init__()
        self.now, self._selector.select = 0.0, self._skip_timeout

    def _skip_timeout(self, timeout):
        self.now += timeout + 1e-8
        return []

    def time(self):
        return self.now


class Nodes(Transport):
    """Also a RouteSource."""

    def __init__(self, search_seconds, fault):
        super().__init__("token")
        self._search_seconds, self._fault = search_seconds, fault
        self._queues = {url: asyncio.Lock() for url in URLS}
        self._counts = dict.fromkeys(URLS, 0)
        self._route = SimpleNamespace(
            part_type=SimpleNamespace(name="part", shard_count=1),
            replicas=[Replica(url=url, site="main", version=1, shards=(0,)) for url in URLS],
            version=0,
        )

    def get_route(self):
        return self._route

    def request_refresh(self):
        """The route keeps the failed node, as it does until the other nodes notice."""

    async def _apply_fault(self, url):
        if url == URLS[0] and time.monotonic() > FAULT_SECONDS:
            if self._fault == "killed":
                raise NodeUnreachableError("connection refused")
            await asyncio.Event().wait()

    async def exchange_frames(self, url, path, header, body, is_paced=False):
        await asyncio.sleep(ROUND_TRIP_SECONDS + TRANSFER_SECONDS * bool(body))
        await self._apply_fault(url)
        if not body:
            seconds = self._counts[url] * self._search_seconds
            return Frame(
                msgspec.json.encode(ProbeReply(backlog_seconds=seconds, is_full=False)), b""
            )
        started_at = time.monotonic()
        self._counts[url] += 1
        try:
            async with self._queues[url]:
                await asyncio.sleep(self._search_seconds * random.gammavariate(16, 1 / 16))
        finally:
            self._counts[url] -= 1
        await self._apply_fault(url)
        reply = ShardReply(utilization=0.5, seconds=time.monotonic() - started_at)
        return Frame(msgspec.json.encode(reply), bytes(16))


async def measure_latencies(search_seconds, load, fault, seed):
    """Return the p99 in ms before the fault, and after it."""
    nodes, rng, parts = Nodes(search_seconds, fault), np.random.default_rng(seed), []
    patches, end_seconds = np.zeros((1, 4), np.float32), FAULT_SECONDS + WINDOW_SECONDS

    async def score_part(scorer):
        started_at = time.monotonic()
        try:
            await scorer.score_patches(patches, ScoreQuery())
            parts.append((started_at, time.monotonic() - started_at))
        except RefbankError:
            parts.append((started_at, 1e6))

    async def run_line(tasks):
        scorers = []
        for _ in range(LINE_SIZE):
            health = fan_out.NodeHealth(*[nodes] * HAS_HEALTH_TABLE)
            scorers.append(fan_out.FanOut(nodes, health, nodes, None))
            for url in random.sample(URLS, 3):
                if HAS_HEALTH_TABLE:
                    await health.start_probe(url, "frames")
                else:
                    health.record_connection(url)
        await asyncio.sleep(rng.uniform(0, 0.5))
        while time.monotonic() < end_seconds:
            for scorer in scorers:
                tasks.create_task(score_part(scorer))
            await asyncio.sleep(rng.gamma(100, 0.005))

    async with asyncio.TaskGroup() as tasks:
        for _ in range(round(load * len(URLS) / search_seconds / 2 / LINE_SIZE)):
            tasks.create_task(run_line(tasks))
    times, latencies = np.array(parts).T
    windows = [(times >= s) & (times < s + WINDOW_SECONDS) for s in (10.0, FAULT_SECONDS)]
    return [1000 * np.quantile(latencies[window], 0.99) for window in windows]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--no-probes", action="store_true")
    if parser.parse_args().no_probes:
        replicas._MIN_PROBED_SECONDS = 1e9
    for search_seconds, load in [(0.005, 0.6), (0.012, 0.5), (0.025, 0.3), (0.025, 0.5)]:
        for fault in ("paused", "killed"):
            results = []
            for seed in range(5):
                random.seed(seed)
                with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
                    time.monotonic = runner.get_loop().time
                    results.append(runner.run(measure_latencies(search_seconds, load, fault, seed)))
            before, after = np.mean(results, axis=0)
            print(
                f"search {1000 * search_seconds:.0f} ms, load {load:.0%}, {fault}: "
                f"p99 {before:.0f} ms before, {after:.0f} ms after"
            )


if __name__ == "__main__":
    main()
