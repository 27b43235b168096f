"""Worker processes of the simulator, and what each one is told."""

from __future__ import annotations

import asyncio
import multiprocessing
import time
from collections.abc import Mapping
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field

import msgspec
from threadpoolctl import threadpool_limits

from refbank.client.async_client import AsyncClient
from refbank.protocol.config_files import ClientConfig
from refbank.simulation.recordings import RECORDING_FORMAT_VERSION, Recording
from refbank.simulation.scenario import Scenario


def create_process_pool(process_count: int) -> ProcessPoolExecutor:
    """Spawn instead of forking, because the caller may own threads and event loops."""
    return ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn"), _limit_threads)


def _limit_threads() -> None:
    threadpool_limits(1)


def create_async_client(config: ClientConfig) -> AsyncClient:
    return AsyncClient(**msgspec.structs.asdict(config))


@dataclass(frozen=True)
class Run:
    scenario: Scenario
    config: ClientConfig
    start_at: float  # Unix time of the start of the measurement
    machine_count: int
    station_tokens: Mapping[str, str] = field(default_factory=dict, repr=False)  # by station ID

    def get_seconds(self) -> float:
        """Return the time since the start of the measurement."""
        return time.time() - self.start_at

    async def sleep_until(self, seconds: float) -> None:
        while (remaining_seconds := seconds - self.get_seconds()) > 0:
            await asyncio.sleep(max(remaining_seconds, 0.001))  # the resolution of uvloop's timers

    def create_recording(self) -> Recording:
        return Recording(
            format_version=RECORDING_FORMAT_VERSION,
            scenario=self.scenario,
            start_at=self.start_at,
            machine_count=self.machine_count,
        )
