"""Validates the options of `Station`, before it touches its state directory."""

from __future__ import annotations

import math
import numbers
from dataclasses import dataclass, fields

import numpy as np

from refbank.errors import InvalidInputError
from refbank.protocol.channels import ChannelName, validate_channel
from refbank.station.replica.status import ScoringMode
from refbank.system.cores import count_available_cores

_MAX_DEFAULT_THREAD_COUNT = 4
_MAX_THREAD_COUNT = 1024
_MAX_TIMEOUT_SECONDS = 1e6  # Larger values overflow the timed waits of some platforms.
_LIMIT_NAMES = (
    "replica_memory_bytes",
    "disk_budget_bytes",
    "upload_vectors_per_hour",
    "retention_seconds",
    "min_patch_count",
    "max_seconds_since_confirmation",
)


@dataclass(frozen=True, kw_only=True)
class StationOptions:
    """`Station` describes them, and has their defaults."""

    part_type: str
    station_id: str
    extractor_id: str | None
    channel: ChannelName
    scoring: ScoringMode
    thread_count: int
    replica_memory_bytes: int | None
    disk_budget_bytes: int | None
    audit_budget_bytes: int
    upload_vectors_per_hour: int | None
    retention_seconds: float
    min_patch_count: int | None
    max_threshold_increase: float
    max_seconds_since_confirmation: float | None
    trust_stored_version: bool
    adopt_cluster_id: str | None

    def __post_init__(self) -> None:
        for field in fields(self):  # NumPy scalars overflow, and cannot be stored.
            if isinstance(value := getattr(self, field.name), np.generic):
                object.__setattr__(self, field.name, value.item())
        for name in _LIMIT_NAMES:
            if (value := getattr(self, name)) is not None and not 1 <= value < math.inf:
                raise InvalidInputError(f"{name}={value}; expected a finite value of at least 1")
        if not 0 <= self.max_threshold_increase <= 1:
            raise InvalidInputError(
                f"max_threshold_increase={self.max_threshold_increase}; expected a share from 0 to "
                "1, such as 0.05 for 5%"
            )
        if not isinstance(self.trust_stored_version, bool):  # The text "false" would be true.
            raise InvalidInputError(
                f"trust_stored_version={self.trust_stored_version!r}; expected True or False"
            )
        validate_channel(self.channel)
        if self.scoring not in ("auto", "local", "cluster"):
            raise InvalidInputError(
                f"scoring={self.scoring!r}; expected 'auto', 'local' or 'cluster'"
            )


def resolve_thread_count(thread_count: int | None) -> int:
    if thread_count is None:
        return min(count_available_cores(), _MAX_DEFAULT_THREAD_COUNT)
    if thread_count not in range(1, _MAX_THREAD_COUNT + 1):
        raise InvalidInputError(
            f"thread_count={thread_count!r}; expected an integer from 1 to {_MAX_THREAD_COUNT}"
        )
    return int(thread_count)


def validate_timeout(timeout_seconds: object) -> float:
    """Return a Python float, since the timers and the protocol accept no NumPy scalar."""
    if not isinstance(timeout_seconds, numbers.Real) or math.isnan(timeout_seconds):
        raise InvalidInputError(f"timeout_seconds={timeout_seconds!r:.80}; expected a number")
    return min(float(timeout_seconds), _MAX_TIMEOUT_SECONDS)
