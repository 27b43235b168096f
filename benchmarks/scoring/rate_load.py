"""The stations of benchmarks/scoring/rate.py, in one process for each core of the load."""

import asyncio
import contextlib
import gc
import math
import multiprocessing
import os
import resource
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
import uvloop
from threadpoolctl import threadpool_limits

from refbank import AsyncClient
from refbank.errors import UnavailableError
from refbank.simulation.exactness import Answer

LINE_SIZE, PARTS_PER_SECOND = 6, 2.0
MAX_LINE_COUNT = 240  # Above their rate, the lines run faster.
MAX_SPEED_DEVIATION = 0.05
POOL_PART_COUNT = 96  # of each part type in each process
TIMEOUT_SECONDS = 5.0
SAMPLED_PATCHES = [0, 39, 300, 783]  # Half of them are defective in every second part.


def count_lines(rate):
    return min(max(round(rate / LINE_SIZE / PARTS_PER_SECOND), 2), MAX_LINE_COUNT)


def schedule_lines(rate, duration_seconds, rng):
    """Return the trigger times of each line: one at a random time in each of its periods.

    The periods differ slightly, so that one trial has every phase between two lines.
    """
    count, lines = count_lines(rate), []
    for speed in np.linspace(1 - MAX_SPEED_DEVIATION, 1 + MAX_SPEED_DEVIATION, count):
        period = count * LINE_SIZE / rate / speed
        starts = np.arange(-2, duration_seconds / period) * period
        lines.append(starts + rng.uniform(0, period) + rng.uniform(0, period / 2, len(starts)))
    return [times[(times >= 0) & (times < duration_seconds)] for times in lines]


def assign_part_type(station_index, part_type_count):
    """Return the part type's index. Its share of the lines follows Zipf's law."""
    shares = np.cumsum(1 / np.arange(1, part_type_count + 1))
    position = station_index // LINE_SIZE * (math.sqrt(5) - 1) / 2 % 1
    return int(np.searchsorted(shares / shares[-1], position))


class Stations:
    """One process's stations. The cameras of a line are in different processes."""

    def __init__(self, config, banks, process_index):
        scenario = banks.scenario
        self.config, self.scenario, self.clients, self.fingerprints = config, scenario, {}, {}
        self.rng = np.random.default_rng([scenario.seed, process_index])
        self.workloads = [banks.load_workload(i) for i in range(scenario.part_type_count)]
        first = POOL_PART_COUNT * process_index
        numbers = range(first, first + POOL_PART_COUNT)
        self.pools = [[w.create_part(n // 2, n) for n in numbers] for w in self.workloads]

    async def score_part(self, station_index, pool_index, timeout_seconds=TIMEOUT_SECONDS):
        client, index = self.clients[station_index]
        return await client.score_patches(
            self.scenario.format_part_type(index),
            self.pools[index][pool_index],
            extractor_id=self.workloads[index].extractor_id,
            timeout_seconds=timeout_seconds,
        )

    async def connect_stations(self, tokens):
        for station_index, token in tokens.items():
            client = AsyncClient(**msgspec.structs.asdict(self.config) | {"token": token})
            index = assign_part_type(station_index, self.scenario.part_type_count)
            self.clients[station_index] = client, index
            await client.prepare_scoring(self.scenario.format_part_type(index))
            with contextlib.suppress(UnavailableError):
                await self.score_part(station_index, 0, 120.0)
        gc.freeze()

    async def send_parts(self, arrivals):
        """`arrivals` are pairs of a monotonic time and a station, in order."""
        latencies, answers, violations, cpu_seconds = [], [], [], time.process_time()

        async def send_part(scheduled_at, station_index, pool_index):
            try:
                result = await self.score_part(station_index, pool_index)
            except UnavailableError:
                return latencies.append((scheduled_at, math.inf))
            latencies.append((scheduled_at, 1000 * (time.monotonic() - scheduled_at)))
            index, fingerprint = self.clients[station_index][1], hash(result.distances.tobytes())
            key = (index, pool_index, result.version)
            if self.fingerprints.setdefault(key, fingerprint) != fingerprint:
                violations.append(f"two answers for part type, part and version {key}")
            if len(latencies) % (len(arrivals) // 2 + 1) == len(arrivals) // 4:
                arrays = self.pools[index][pool_index], result.distances, result.vector_ids
                name = self.scenario.format_part_type(index)
                answers.append(Answer(name, result.version, *(a[SAMPLED_PATCHES] for a in arrays)))
            return None

        pool_indices = self.rng.integers(POOL_PART_COUNT, size=len(arrivals)).tolist()
        async with asyncio.TaskGroup() as group:
            for (scheduled_at, station), pool_index in zip(arrivals, pool_indices, strict=True):
                await asyncio.sleep(max(scheduled_at - time.monotonic(), 0))
                group.create_task(send_part(scheduled_at, station, pool_index))
        return latencies, answers, violations, time.process_time() - cpu_seconds


def serve_commands(pipe, core, *arguments):
    async def run_commands():
        stations = Stations(*arguments)
        while True:
            name, argument = await asyncio.to_thread(pipe.recv)
            pipe.send(await getattr(stations, name)(argument))

    os.sched_setaffinity(0, [core])
    resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
    threadpool_limits(1)
    uvloop.run(run_commands())


class OpenLoad:
    """A part is sent at its time, whatever became of the earlier ones."""

    def __init__(self, admin, config, banks, cores):
        self.admin, self.rng, self.station_count = admin, np.random.default_rng(), 0
        self.answers, self.violations, self.pipes, self.processes = defaultdict(list), [], [], []
        context = multiprocessing.get_context("spawn")
        for index, core in enumerate(cores):
            pipe, child_pipe = context.Pipe()
            arguments = (child_pipe, core, config, banks, index)
            self.processes.append(context.Process(target=serve_commands, args=arguments))
            self.processes[-1].start()
            self.pipes.append(pipe)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in self.processes:
            process.kill()
            process.join()

    def call_processes(self, name, arguments):
        for pipe, argument in zip(self.pipes, arguments, strict=True):
            pipe.send((name, argument))
        return [pipe.recv() for pipe in self.pipes]

    def connect_stations(self, rate):
        def create_token(index):
            return self.admin.create_credential("station", f"station-{index}").token

        indices = range(self.station_count, count_lines(rate) * LINE_SIZE)
        self.station_count += len(indices)
        tokens = [{} for _ in self.pipes]
        with ThreadPoolExecutor(4) as threads:
            for index, token in zip(indices, threads.map(create_token, indices), strict=True):
                tokens[index % len(tokens)][index] = token
        self.call_processes("connect_stations", tokens)

    def send_parts(self, rate, duration_seconds):
        """Return each part's time in s and latency in ms, and the clients' CPU time.

        The latency of a refused part is infinite.
        """
        arrivals, started_at = [[] for _ in self.pipes], time.monotonic() + 0.5
        for line, times in enumerate(schedule_lines(rate, duration_seconds, self.rng)):
            for station in range(line * LINE_SIZE, (line + 1) * LINE_SIZE):
                arrivals[station % len(arrivals)] += [
                    (started_at + t, station) for t in times.tolist()
                ]
        results = self.call_processes("send_parts", list(map(sorted, arrivals)))
        for _, answers, violations, _ in results:
            self.violations += violations
            for answer in answers:
                self.answers[answer.part_type].append(answer)
        times, latencies = np.transpose([pair for result in results for pair in result[0]])
        return times - started_at, latencies, sum(result[3] for result in results)
