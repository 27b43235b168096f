"""Plots a recording over time. Needs the `plot` extra."""

from __future__ import annotations

import math
from pathlib import Path

import numpy as np
from matplotlib.figure import Figure

from refbank.simulation.recordings import Outcome, Recording
from refbank.simulation.report import compute_cumulative_cpu_seconds, compute_window_percentiles


def plot_recording(recording: Recording, path: Path) -> None:
    figure = Figure(figsize=(9, 9), layout="constrained")
    rate_axes, latency_axes, cpu_axes, freshness_axes = figure.subplots(4, sharex=True)
    edges = np.arange(math.ceil(recording.scenario.duration_seconds) + 1)
    for outcome in Outcome:
        times = recording.parts["scheduled_seconds"][recording.parts["outcome"] == outcome]
        rate_axes.stairs(np.histogram(times, edges)[0], edges, label=outcome.name.lower())
    rate_axes.set(ylabel="parts per second")

    windows = compute_window_percentiles(recording, 1)
    latency_axes.plot([window.p50 for window in windows], label="p50")
    latency_axes.plot([window.p99 for window in windows], label="p99 (a gap is a miss)")
    latency_axes.set(ylabel="latency (ms)", ylim=(0, None))

    sample_times = [sample.seconds for sample in recording.usage]
    if len(sample_times) > 1:
        cpu_seconds = compute_cumulative_cpu_seconds(recording.usage)
        cpu_axes.stairs(np.diff(cpu_seconds) / np.diff(sample_times), sample_times)
    cpu_axes.set(ylabel="server cores in use", ylim=(0, None))

    for step, durations in (
        ("acknowledged", [u.acknowledgement_seconds for u in recording.uploads]),
        ("published", [u.freshness_seconds for u in recording.uploads]),
    ):
        starts = np.array([upload.scheduled_seconds for upload in recording.uploads])
        ends = np.sort(starts + np.array(durations, np.float64))
        freshness_axes.step(np.r_[0, ends], np.arange(len(ends) + 1), where="post", label=step)
    freshness_axes.set(ylabel="uploads", xlabel="seconds from the start")
    for axes in (rate_axes, latency_axes, freshness_axes):
        axes.legend(loc="best")
    figure.savefig(path, dpi=100)
