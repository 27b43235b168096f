"""Runs one load machine's share of a scenario."""

from __future__ import annotations

import contextlib
import random
import time
from collections.abc import Callable, Mapping
from concurrent.futures import Future
from typing import Any

import msgspec
import numpy as np
import uvloop

from refbank.client.sync_client import Client
from refbank.errors import InvalidInputError, UnavailableError
from refbank.protocol.config_files import ClientConfig
from refbank.simulation.exactness import Answer, check_answers
from refbank.simulation.processes import Run, create_async_client, create_process_pool
from refbank.simulation.recordings import Recording, UsageSample, merge_recordings
from refbank.simulation.scenario import Scenario
from refbank.simulation.schedule import get_station_slice
from refbank.simulation.scoring import prepare_pools, run_scoring
from refbank.simulation.uploading import run_uploads

_USAGE_INTERVAL_SECONDS = 5.0
_START_DELAY_SECONDS = 1.0
_POLL_INTERVAL_SECONDS = 0.05


async def _sample_usage(run: Run) -> list[UsageSample]:
    duration_seconds, samples = run.scenario.duration_seconds, []
    names = set(map(run.scenario.format_part_type, range(run.scenario.part_type_count)))
    sample_count = 2 + int(duration_seconds / _USAGE_INTERVAL_SECONDS - 0.5)
    async with create_async_client(run.config) as client:
        for scheduled_seconds in np.linspace(0, duration_seconds, sample_count):
            await run.sleep_until(scheduled_seconds)
            seconds = run.get_seconds()
            with contextlib.suppress(UnavailableError):
                status = await client.get_status(timeout_seconds=_USAGE_INTERVAL_SECONDS)
                nodes = {n.member.node_id: n for n in status.nodes if n.cpu_seconds > 0}
                part_types = [p for p in status.part_types if p.part_type.name in names]
                samples.append(
                    UsageSample(
                        seconds=seconds,
                        cpu_seconds={key: node.cpu_seconds for key, node in nodes.items()},
                        resident_bytes={key: node.resident_bytes for key, node in nodes.items()},
                        min_replica_count=min(p.live_replica_count for p in part_types),
                    )
                )
    return samples


def _run_usage_sampling(run: Run) -> list[UsageSample]:
    return uvloop.run(_sample_usage(run))


def _check_sample(
    recording: Recording, answers: list[Answer], config: ClientConfig, process_count: int
) -> None:
    """Add the outcome to `recording`, which must survive a cluster that no longer answers."""
    names = list({answer.part_type for answer in answers})
    random.shuffle(names)
    with Client(**msgspec.structs.asdict(config)) as client:
        for name in names[: recording.scenario.checked_part_type_count]:
            selected = [answer for answer in answers if answer.part_type == name]
            try:
                recording.violations += check_answers(client, name, selected, 2 * process_count)
                recording.checked_patch_count += sum(len(answer.patches) for answer in selected)
            except UnavailableError as error:
                recording.errors.append(f"the answers of {name} were not checked: {error}")


def simulate_fleet(
    scenario: Scenario,
    config: ClientConfig,
    *,
    process_count: int,
    machine_index: int = 0,
    machine_count: int = 1,
    start_at: float | None = None,
    station_tokens: Mapping[str, str] | None = None,
    report_seconds: Callable[[float], object] = lambda _: None,
) -> Recording:
    """Drive filled part types with this machine's stations, and check the sampled answers.

    Args:
        process_count: scoring processes; uploads run in one more, as does the first machine's
            sampling of the servers' usage.
        start_at: Unix time at which the warm-up ends; by default, as soon as possible.
        station_tokens: by station ID; other stations score with the token of `config`.
        report_seconds: called often with the time since the start of the measurement.
    """
    stations = get_station_slice(scenario, machine_index, machine_count)
    slices = [stations[index::process_count] for index in range(min(process_count, len(stations)))]
    with contextlib.ExitStack() as stack:
        # Each pool has one process, which keeps its parts between the two calls.
        shares = [*slices, range(0), *[range(0)] * (machine_index == 0)]
        pools = [stack.enter_context(create_process_pool(1)) for _ in shares]
        preparations = [
            pool.submit(prepare_pools, scenario, indices)
            for pool, indices in zip(pools, shares, strict=True)
        ]
        for preparation in preparations:
            preparation.result()
        if start_at is None:
            start_at = time.time() + _START_DELAY_SECONDS + scenario.warmup_seconds
        elif start_at < time.time() + _START_DELAY_SECONDS:
            raise InvalidInputError(
                f"start_at={start_at:.0f} has passed; the parts were ready at {time.time():.0f}"
            )
        run = Run(scenario, config, start_at, machine_count, station_tokens or {})
        scorings = [pools[i].submit(run_scoring, run, indices) for i, indices in enumerate(slices)]
        uploads = pools[len(slices)].submit(run_uploads, run, stations)
        usages = [pool.submit(_run_usage_sampling, run) for pool in pools[len(slices) + 1 :]]
        futures: list[Future[Any]] = [*scorings, uploads, *usages]
        while not all(future.done() for future in futures):
            report_seconds(run.get_seconds())
            time.sleep(_POLL_INTERVAL_SECONDS)
    recording = merge_recordings([uploads.result(), *(future.result()[0] for future in scorings)])
    recording.machine_indices = [machine_index]
    recording.usage = [sample for usage in usages for sample in usage.result()]
    _check_sample(recording, [a for f in scorings for a in f.result()[1]], config, process_count)
    return recording
