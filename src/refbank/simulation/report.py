"""Summarizes a recording. A refused part or a failed upload counts as an infinite latency."""

from __future__ import annotations

import math
from collections.abc import Sequence

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray

from refbank.simulation.recordings import Outcome, Parts, Recording, UsageSample
from refbank.simulation.scenario import Scenario

REPORT_FORMAT_VERSION = 1
WINDOW_SECONDS = 10
_MAX_EXAMPLE_COUNT = 10


class Percentiles(msgspec.Struct, frozen=True):
    """Observed values, never interpolated. JSON shows a miss (infinity) and NaN as null."""

    p50: float
    p99: float
    max: float


class LatencyShares(msgspec.Struct, frozen=True):
    """Where the time of some parts went, as means in ms."""

    simulator: float  # until the load process called the client
    client: float  # probes, handshakes, and attempts that failed or were overtaken
    network: float  # the answered request outside the node's queue and search, with TLS
    node: float


class Report(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int
    scenario: Scenario
    machine_indices: list[int]
    machine_count: int
    offered_parts_per_second: float
    served_parts_per_second: float
    part_count: int
    refused_count: int  # with the overloaded ones
    overloaded_count: int
    latency_ms: Percentiles
    worst_window_p99_ms: float  # over all windows of WINDOW_SECONDS
    worst_window_start_seconds: int
    refusal_latency_ms: Percentiles
    send_delay_ms: Percentiles  # included in the latency; if large, add load processes
    typical_part_ms: LatencyShares  # from the 45th to the 55th percentile of the served parts
    slow_part_ms: LatencyShares  # their slowest 1%
    part_type_p99_ms: dict[str, float]
    server_core_count: float  # mean, over all server processes
    parts_per_core_second: float
    peak_resident_bytes: int
    upload_count: int
    failed_upload_count: int
    held_upload_count: int
    acknowledgement_seconds: Percentiles
    freshness_seconds: Percentiles
    scored_version_count: int
    checked_patch_count: int
    violation_count: int
    violations: list[str]
    errors: list[str]


def compute_percentiles(values: ArrayLike) -> Percentiles:
    array = np.asarray(values, np.float64)
    if array.size == 0:
        return Percentiles(math.nan, math.nan, math.nan)
    return Percentiles(*np.quantile(array, [0.5, 0.99, 1.0], method="higher").tolist())


def compute_latencies_ms(parts: Parts) -> NDArray[np.float64]:
    is_served = parts["outcome"] == Outcome.SERVED
    return np.where(is_served, 1000 * parts["latency_seconds"].astype(np.float64), np.inf)


def compute_latency_shares(
    parts: Parts, exchanges: NDArray[np.void], first_quantile: float, last_quantile: float
) -> LatencyShares:
    """Average the served `parts` between two quantiles of latency; NaN without `exchanges`."""
    indices = np.flatnonzero(parts["outcome"] == Outcome.SERVED)
    if len(exchanges) != len(parts) or not len(indices):
        return LatencyShares(math.nan, math.nan, math.nan, math.nan)
    first, end = int(first_quantile * len(indices)), math.ceil(last_quantile * len(indices))
    indices = indices[np.argsort(parts["latency_seconds"][indices])[first:end]]
    columns = parts["latency_seconds"], parts["send_delay_seconds"]
    total, delay, exchange, node = (
        1000 * float(column[indices].mean(dtype=np.float64))
        for column in (*columns, exchanges["seconds"], exchanges["node_seconds"])
    )
    return LatencyShares(delay, total - delay - exchange, exchange - node, node)


def compute_window_percentiles(recording: Recording, window_seconds: int) -> list[Percentiles]:
    """Return the latencies in ms of the window that starts at each whole second."""
    parts = recording.parts[np.argsort(recording.parts["scheduled_seconds"])]
    latencies = compute_latencies_ms(parts)
    starts = np.arange(max(math.ceil(recording.scenario.duration_seconds) - window_seconds, 0) + 1)
    bounds = np.searchsorted(parts["scheduled_seconds"], [starts, starts + window_seconds])
    return [compute_percentiles(latencies[first:end]) for first, end in bounds.T]


def compute_cumulative_cpu_seconds(usage: Sequence[UsageSample]) -> list[float]:
    """Return all nodes' CPU seconds since each one's first sample, at each sample."""
    latest: dict[str, float] = {}
    total, totals = 0.0, []
    for sample in usage:
        for node_id, cpu_seconds in sample.cpu_seconds.items():
            previous = latest.get(node_id, cpu_seconds)
            # A restart resets the counter; a worker that is being reaped only lowers it briefly.
            has_restarted = cpu_seconds < previous / 2
            latest[node_id] = cpu_seconds if has_restarted else max(previous, cpu_seconds)
            total += latest[node_id] - (0.0 if has_restarted else previous)
        totals.append(total)
    return totals


def _compute_core_count(usage: Sequence[UsageSample]) -> float:
    if len(usage) < 2:
        return math.nan
    return compute_cumulative_cpu_seconds(usage)[-1] / (usage[-1].seconds - usage[0].seconds)


def _replace_failures(durations: Sequence[float | None]) -> list[float]:
    return [math.inf if duration is None else duration for duration in durations]


def create_report(recording: Recording) -> Report:
    scenario, parts, uploads = recording.scenario, recording.parts, recording.uploads
    latencies, is_served = compute_latencies_ms(parts), parts["outcome"] == Outcome.SERVED
    served_rate = int(is_served.sum()) / scenario.duration_seconds
    window_p99s = [window.p99 for window in compute_window_percentiles(recording, WINDOW_SECONDS)]
    worst_start = int(np.argmax(np.nan_to_num(window_p99s)))
    core_count = _compute_core_count(recording.usage)
    is_complete = len(recording.machine_indices) == recording.machine_count
    return Report(
        format_version=REPORT_FORMAT_VERSION,
        scenario=scenario,
        machine_indices=sorted(recording.machine_indices),
        machine_count=recording.machine_count,
        offered_parts_per_second=len(parts) / scenario.duration_seconds,
        served_parts_per_second=served_rate,
        part_count=len(parts),
        refused_count=int((~is_served).sum()),
        overloaded_count=int((parts["outcome"] == Outcome.OVERLOADED).sum()),
        latency_ms=compute_percentiles(latencies),
        worst_window_p99_ms=window_p99s[worst_start],
        worst_window_start_seconds=worst_start,
        refusal_latency_ms=compute_percentiles(1000 * parts["latency_seconds"][~is_served]),
        send_delay_ms=compute_percentiles(1000 * parts["send_delay_seconds"]),
        typical_part_ms=compute_latency_shares(parts, recording.exchanges, 0.45, 0.55),
        slow_part_ms=compute_latency_shares(parts, recording.exchanges, 0.99, 1.0),
        part_type_p99_ms={
            scenario.format_part_type(index): compute_percentiles(
                latencies[parts["part_type_index"] == index]
            ).p99
            for index in np.unique(parts["part_type_index"]).tolist()
        },
        server_core_count=core_count,
        parts_per_core_second=served_rate / core_count if is_complete and core_count else math.nan,
        peak_resident_bytes=max(
            (sum(sample.resident_bytes.values()) for sample in recording.usage), default=0
        ),
        upload_count=len(uploads),
        failed_upload_count=sum(upload.freshness_seconds is None for upload in uploads),
        held_upload_count=sum(upload.was_held for upload in uploads),
        acknowledgement_seconds=compute_percentiles(
            _replace_failures([upload.acknowledgement_seconds for upload in uploads])
        ),
        freshness_seconds=compute_percentiles(
            _replace_failures([upload.freshness_seconds for upload in uploads])
        ),
        scored_version_count=len(np.unique(parts[is_served][["part_type_index", "version"]])),
        checked_patch_count=recording.checked_patch_count,
        violation_count=len(recording.violations),
        violations=recording.violations[:_MAX_EXAMPLE_COUNT],
        errors=recording.errors[:_MAX_EXAMPLE_COUNT],
    )


def summarize_report(report: Report) -> dict[str, str]:
    """Return the main figures as text, by label."""

    def format_percentiles(values: Percentiles, unit: str) -> str:
        return f"p50 {values.p50:.1f}, p99 {values.p99:.1f}, max {values.max:.1f} {unit}"

    def format_shares(shares: LatencyShares) -> str:
        items = msgspec.structs.asdict(shares).items()
        return ", ".join(f"{name} {value:.1f}" for name, value in items) + " ms"

    return {
        "load machines": f"{len(report.machine_indices)} of {report.machine_count}",
        "parts per second": f"{report.served_parts_per_second:.1f} served of "
        f"{report.offered_parts_per_second:.1f} offered",
        "refused parts": f"{report.refused_count} of {report.part_count}",
        "latency": format_percentiles(report.latency_ms, "ms"),
        f"worst {WINDOW_SECONDS} s": f"p99 {report.worst_window_p99_ms:.1f} ms, from "
        f"{report.worst_window_start_seconds} s",
        "simulator's delay": format_percentiles(report.send_delay_ms, "ms"),
        "a typical part": format_shares(report.typical_part_ms),
        "the slowest 1%": format_shares(report.slow_part_ms),
        "server CPU": f"{report.server_core_count:.2f} cores, "
        f"{report.parts_per_core_second:.1f} parts per core-second",
        "server memory": f"{report.peak_resident_bytes / 1e9:.2f} GB at the peak",
        "uploads": f"{report.upload_count - report.failed_upload_count} of "
        f"{report.upload_count} published; {report.held_upload_count} needed an approval",
        "freshness": format_percentiles(report.freshness_seconds, "s"),
        "checks": f"{report.violation_count} violations; {report.checked_patch_count} patches "
        f"compared with brute force; {report.scored_version_count} versions scored",
        **{f"violation {i + 1}": text for i, text in enumerate(report.violations)},
        **{f"error {i + 1}": text for i, text in enumerate(report.errors[:3])},
    }
