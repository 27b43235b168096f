"""Open-loop scoring: a part is sent when it arrives, whatever became of the earlier ones."""

from __future__ import annotations

import asyncio
import functools
import gc
from dataclasses import dataclass

import msgspec
import numpy as np
import uvloop

from refbank.client.async_client import AsyncClient
from refbank.concurrency import log_loop_error
from refbank.errors import OverloadedError, RefbankError
from refbank.protocol.scores import ScoreResult
from refbank.scoring.remote.replicas import TRACED_EXCHANGES, Exchange
from refbank.simulation.exactness import Answer
from refbank.simulation.processes import Run, create_async_client
from refbank.simulation.recordings import (
    EXCHANGE_DTYPE,
    PART_DTYPE,
    Outcome,
    Recording,
    compute_url_checksum,
)
from refbank.simulation.scenario import Scenario, format_station_id
from refbank.simulation.schedule import assign_part_types, schedule_parts
from refbank.simulation.workloads import DEFECT_PATCH_COUNT, format_extractor_id, load_workload
from refbank.vectors import Vectors

_SAMPLED_PATCHES_PER_PART = 8
_MAX_ERROR_COUNT = 5
_NO_EXCHANGE = Exchange("", 0, 0.0, 0.0)
_START_INTERVAL_SECONDS = 0.025  # before the measurement; the stations' handshakes share one core


@functools.cache
def _create_pool(scenario: Scenario, station_index: int, part_type_index: int) -> list[Vectors]:
    """Return the parts that a station cycles through; every second one is defective."""
    workload = load_workload(scenario, part_type_index)
    pair_count = -(-scenario.pool_part_count // (2 * scenario.station_count))
    return [workload.create_part(station_index, index) for index in range(2 * pair_count)]


def prepare_pools(scenario: Scenario, station_indices: range) -> None:
    """Generate the parts in advance: generating one costs more than sending it."""
    part_type_indices = assign_part_types(scenario).tolist()
    for index in station_indices:
        _create_pool(scenario, index, part_type_indices[index])


@dataclass
class _StationState:
    index: int
    part_type_index: int
    clients: list[AsyncClient]  # one for each shift so far; each has its own connections
    latest_result: ScoreResult | None = None


class _ScoringLoad:
    def __init__(self, run: Run) -> None:
        self._run, self._scenario = run, run.scenario
        self._rng = np.random.default_rng()
        self._parts: list[tuple[float, float, float, int, int, Outcome]] = []
        self._exchanges: list[tuple[float, float, int, int]] = []
        self._fingerprints: dict[tuple[int, int, int], int] = {}
        self.recording = run.create_recording()
        self.answers: list[Answer] = []
        scenario = run.scenario
        part_count = (
            scenario.station_count * scenario.station_parts_per_second * scenario.duration_seconds
        )
        self._sample_rate = scenario.checked_patch_count / _SAMPLED_PATCHES_PER_PART / part_count

    async def run_stations(self, station_indices: range) -> None:
        part_type_indices = assign_part_types(self._scenario).tolist()
        stations = [_StationState(index, part_type_indices[index], []) for index in station_indices]
        asyncio.get_running_loop().set_exception_handler(log_loop_error)
        for station in stations:
            await self._start_station(station)
            if self._run.get_seconds() < -1.0:
                await asyncio.sleep(_START_INTERVAL_SECONDS)
        gc.freeze()
        await asyncio.gather(*map(self._run_station, stations))
        self.recording.encoded_parts = np.array(self._parts, PART_DTYPE).tobytes()
        self.recording.encoded_exchanges = np.array(self._exchanges, EXCHANGE_DTYPE).tobytes()

    async def _run_station(self, station: _StationState) -> None:
        shift_index, times = 0, schedule_parts(self._scenario, station.index)
        times = times[times >= min(self._run.get_seconds(), 0)]  # a late start shortens the warm-up
        async with asyncio.TaskGroup() as tasks:
            for number, seconds in enumerate(times.tolist()):
                if seconds // self._scenario.shift_seconds > shift_index:
                    shift_index = seconds // self._scenario.shift_seconds
                    await self._run.sleep_until(shift_index * self._scenario.shift_seconds)
                    await self._start_station(station)
                await self._run.sleep_until(seconds)
                tasks.create_task(self._score_part(station, number + station.index, seconds))
        for client in station.clients:
            await client.close()

    async def _start_station(self, station: _StationState) -> None:
        """Open a new client as `Station` does. Only the version floor survives a restart."""
        config = self._run.config
        token = self._run.station_tokens.get(format_station_id(station.index), config.token)
        client = create_async_client(msgspec.structs.replace(config, token=token))
        name = self._scenario.format_part_type(station.part_type_index)
        if (result := station.latest_result) is not None:
            await client.raise_floor(name, result.version, result.digest)
        await client.prepare_scoring(name)
        station.clients.append(client)

    async def _score_part(self, station: _StationState, number: int, seconds: float) -> None:
        scenario, result = self._scenario, None
        send_delay = self._run.get_seconds() - seconds
        pool = _create_pool(scenario, station.index, station.part_type_index)
        pool_index, previous = number % len(pool), station.latest_result
        exchanges = [_NO_EXCHANGE]
        TRACED_EXCHANGES.set(exchanges)
        try:
            result = await station.clients[-1].score_patches(
                scenario.format_part_type(station.part_type_index),
                pool[pool_index],
                top_count=scenario.top_count,
                extractor_id=format_extractor_id(scenario),
                timeout_seconds=scenario.timeout_seconds,
            )
            outcome = Outcome.SERVED
        except RefbankError as error:
            outcome = Outcome.OVERLOADED if isinstance(error, OverloadedError) else Outcome.REFUSED
            if seconds >= 0 and len(self.recording.errors) < _MAX_ERROR_COUNT:
                self.recording.errors.append(f"at {seconds:.1f} s: {error!r}")
        latency = self._run.get_seconds() - seconds
        if result is not None:
            self._check_result(station, pool_index, previous, result)
        if seconds >= 0:
            version = result.version % 2**32 if result else 0
            self._parts.append(
                (seconds, latency, send_delay, version, station.part_type_index, outcome)
            )
            last = exchanges[-1]
            checksum, attempt_count = compute_url_checksum(last.url), min(last.attempt_count, 255)
            self._exchanges.append((last.seconds, last.node_seconds, checksum, attempt_count))
            if result is not None and self._rng.random() < self._sample_rate:
                self._sample_answer(station, pool[pool_index], result)

    def _check_result(
        self,
        station: _StationState,
        pool_index: int,
        previous: ScoreResult | None,
        result: ScoreResult,
    ) -> None:
        """Run the checks that are cheap enough for every answer."""
        station_id = format_station_id(station.index)
        if previous is not None and result.version < previous.version:
            self.recording.violations.append(
                f"{station_id} scored on version {result.version} after {previous.version}"
            )
        if station.latest_result is None or result.version > station.latest_result.version:
            station.latest_result = result
        key, fingerprint = (
            (station.index, pool_index, result.version),
            hash(result.distances.tobytes()),
        )
        if self._fingerprints.setdefault(key, fingerprint) != fingerprint:
            self.recording.violations.append(
                f"{station_id} got two answers for one part on version {result.version}"
            )

    def _sample_answer(self, station: _StationState, patches: Vectors, result: ScoreResult) -> None:
        """Keep two patches from where the mixture's defects are, and others from anywhere."""
        candidates = np.arange(len(patches))
        if self._scenario.top_count is not None:
            candidates = np.argsort(-result.distances)[: self._scenario.top_count]
        rows = np.union1d(
            self._rng.choice(candidates[:DEFECT_PATCH_COUNT], 2),
            self._rng.choice(candidates, _SAMPLED_PATCHES_PER_PART - 2),
        )
        self.answers.append(
            Answer(
                self._scenario.format_part_type(station.part_type_index),
                result.version,
                patches[rows],
                result.distances[rows],
                result.vector_ids[rows],
            )
        )


def run_scoring(run: Run, station_indices: range) -> tuple[Recording, list[Answer]]:
    load = _ScoringLoad(run)
    uvloop.run(load.run_stations(station_indices))
    return load.recording, load.answers
