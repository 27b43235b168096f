"""Validates the options of `Station`, before it touches its state directory."""

from __future__ import annotations

import math

from refbank.errors import InvalidInputError
from refbank.system.cores import count_available_cores

_MAX_DEFAULT_THREAD_COUNT = 4
_MAX_THREAD_COUNT = 1024


def check_limits(**limits: float | None) -> None:
    for name, value in limits.items():
        if value is not None and not 1 <= value < math.inf:
            raise InvalidInputError(f"{name}={value}; expected a finite value of at least 1")


def check_inspection_options(
    scoring: object, max_threshold_increase: float, trust_stored_version: object
) -> None:
    if not 0 <= max_threshold_increase <= 1:
        raise InvalidInputError(
            f"max_threshold_increase={max_threshold_increase}; expected a share from 0 to 1, "
            "such as 0.05 for 5%"
        )
    if not isinstance(trust_stored_version, bool):  # The text "false" would be true.
        raise InvalidInputError(
            f"trust_stored_version={trust_stored_version!r}; expected True or False"
        )
    if scoring not in ("auto", "local", "cluster"):
        raise InvalidInputError(f"scoring={scoring!r}; expected 'auto', 'local' or 'cluster'")


def resolve_thread_count(thread_count: int | None) -> int:
    if thread_count is None:
        return min(count_available_cores(), _MAX_DEFAULT_THREAD_COUNT)
    if thread_count not in range(1, _MAX_THREAD_COUNT + 1):
        raise InvalidInputError(
            f"thread_count={thread_count!r}; expected an integer from 1 to {_MAX_THREAD_COUNT}"
        )
    return int(thread_count)
