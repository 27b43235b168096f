"""When each station sees a part and uploads. Pure functions of the scenario."""

from __future__ import annotations

import math
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from refbank.simulation.scenario import Scenario

# A line's trigger intervals are gamma-distributed with this shape: they vary by 10%.
_INTERVAL_SHAPE = 100.0
_LINE_STREAM, _DROPOUT_STREAM, _UPLOAD_STREAM = range(3)


@dataclass(frozen=True)
class Upload:
    station_index: int
    round_index: int
    scheduled_seconds: float
    is_resent: bool


def assign_part_types(scenario: Scenario) -> NDArray[np.int64]:
    """Return each station's part type index, ascending. Each part type has at least one line."""
    weights = np.arange(1, scenario.part_type_count + 1.0) ** -scenario.zipf_exponent
    line_counts = np.ones(scenario.part_type_count, np.int64)
    for _ in range(scenario.line_count - scenario.part_type_count):
        line_counts[np.argmax(weights / (line_counts + 0.5))] += 1
    station_counts = line_counts * scenario.line_size
    return np.repeat(np.arange(scenario.part_type_count), station_counts)[: scenario.station_count]


def count_replicas(scenario: Scenario) -> list[int]:
    """Return the number of replicas to configure for each part type."""
    rates = np.bincount(assign_part_types(scenario)) * scenario.station_parts_per_second
    counts = np.ceil(rates / (scenario.replica_parts_per_second or math.inf))
    return [max(int(count), scenario.replica_count) for count in counts]


def get_station_slice(scenario: Scenario, machine_index: int, machine_count: int) -> range:
    """Return one load machine's stations. Those of a line must not share a network link."""
    return range(machine_index, scenario.station_count, machine_count)


def _compute_dropout(scenario: Scenario, station_index: int) -> tuple[float, float]:
    """Return the interval in which the station is offline; it is empty for most stations."""
    rng = np.random.default_rng([scenario.seed, _DROPOUT_STREAM, station_index])
    start = rng.uniform(0, scenario.duration_seconds)
    drops_out = rng.random() < scenario.dropout_fraction
    return start, start + scenario.dropout_seconds * drops_out


def schedule_parts(scenario: Scenario, station_index: int) -> NDArray[np.float64]:
    """Return the station's arrival times in seconds. Those of the warm-up are negative."""
    rng = np.random.default_rng([scenario.seed, _LINE_STREAM, station_index // scenario.line_size])
    period = 1 / scenario.station_parts_per_second
    first_time = rng.uniform(0, period) - scenario.warmup_seconds
    count = math.ceil(1.2 * (scenario.warmup_seconds + scenario.duration_seconds) / period) + 2
    intervals = rng.gamma(_INTERVAL_SHAPE, period / _INTERVAL_SHAPE, count)
    times: NDArray[np.float64] = first_time + np.cumsum(intervals) - intervals[0]
    dropout_start, dropout_end = _compute_dropout(scenario, station_index)
    is_offline = (times >= dropout_start) & (times < dropout_end)
    is_paused = (times >= scenario.shift_seconds) & (
        times % scenario.shift_seconds < scenario.shift_pause_seconds
    )
    return times[(times < scenario.duration_seconds) & ~is_offline & ~is_paused]


def schedule_uploads(scenario: Scenario) -> list[Upload]:
    uploads = []
    times = np.arange(
        scenario.first_upload_seconds, scenario.duration_seconds, scenario.upload_period_seconds
    )
    for round_index, round_time in enumerate(times.tolist()):
        rng = np.random.default_rng([scenario.seed, _UPLOAD_STREAM, round_index])
        stations = rng.permutation(scenario.station_count)[: scenario.upload_station_count]
        for station_index in stations.tolist():
            dropout_start, dropout_end = _compute_dropout(scenario, station_index)
            time = dropout_end if dropout_start <= round_time < dropout_end else round_time
            is_resent = rng.random() < scenario.resend_fraction
            uploads.append(Upload(station_index, round_index, time, is_resent))
    return uploads
