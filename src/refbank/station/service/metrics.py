"""The service's Prometheus metrics."""

from __future__ import annotations

import dataclasses
import typing

from prometheus_client import CollectorRegistry, Counter, Gauge, Histogram, generate_latest

from refbank.station.results import StationState, Verdict

_PREFIX = "refbank_line"  # The nodes already export "refbank_station_*".
_BUCKETS_SECONDS = (0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1, 2, 5, 10)


def _list_state_values(state: StationState) -> dict[str, float]:
    """Return each number and flag of `state`, and the length of each list."""
    values = {field.name: getattr(state, field.name) for field in dataclasses.fields(state)}
    values["threshold"] = state.calibration and state.calibration.threshold
    values["has_sync_error"] = state.last_sync_error is not None
    return {
        name: len(value) if isinstance(value, list) else value
        for name, value in values.items()
        if isinstance(value, int | float | list)
    }


class ServiceMetrics:
    """Thread-safe."""

    def __init__(self) -> None:
        self._registry = registry = CollectorRegistry()
        self._verdicts = Counter(
            f"{_PREFIX}_verdicts", "Verdicts since the start.", ["outcome"], registry=registry
        )
        for outcome in typing.get_args(typing.get_type_hints(Verdict)["outcome"]):
            self._verdicts.labels(outcome)
        self._durations = Histogram(
            f"{_PREFIX}_inspection_seconds",
            "From the request's header to its verdict.",
            buckets=_BUCKETS_SECONDS,
            registry=registry,
        )
        self.last_sync_time = Gauge(
            f"{_PREFIX}_last_sync_timestamp_seconds",
            "End of the last complete sync; 0 if there was none since the start.",
            registry=registry,
        )

    def record_verdict(self, verdict: Verdict, duration_seconds: float) -> None:
        self._verdicts.labels(verdict.outcome).inc()
        self._durations.observe(duration_seconds)

    def encode_metrics(self, state: StationState) -> bytes:
        registry = CollectorRegistry()
        for name, value in _list_state_values(state).items():
            description = f"The state's {name}; of a list, its length."
            Gauge(f"{_PREFIX}_{name}", description, registry=registry).set(value)
        return generate_latest(self._registry) + generate_latest(registry)
