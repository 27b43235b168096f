"""What the HTTP and the framed scoring endpoints have in common."""

from __future__ import annotations

import time
from typing import Any

from numpy.typing import NDArray

from refbank.errors import AuthenticationError
from refbank.protocol.call_options import CallOptions, Extension, select_priority
from refbank.protocol.limits import MAX_SCORE_PATCH_COUNT
from refbank.protocol.messages import Credential
from refbank.server.api.body_memory import Reservation
from refbank.server.api.requests import convert_received_rows, count_row_bytes
from refbank.vectors import Vectors

_BYTES_PER_PATCH = 256  # the search's state, the result and its encoding


def create_options(extension: Extension, credential: Credential, patch_count: int) -> CallOptions:
    if extension.caller is not None and credential.role not in ("node", "scorer"):
        raise AuthenticationError(f"role={credential.role!r} may not name another caller")
    seconds = extension.timeout_seconds
    return CallOptions(
        select_priority(extension.priority, patch_count),
        None if seconds is None else time.monotonic() + seconds,
        extension.caller or credential,
        extension.offered_count,
        extension.is_optional,
    )


def count_patch_bytes(array: NDArray[Any]) -> int:
    return count_row_bytes(array, "patches", MAX_SCORE_PATCH_COUNT, _BYTES_PER_PATCH)


async def convert_patches(array: NDArray[Any], dimension: int, reservation: Reservation) -> Vectors:
    return await convert_received_rows(
        array,
        dimension,
        reservation,
        name="patches",
        max_row_count=MAX_SCORE_PATCH_COUNT,
        extra_bytes_per_row=_BYTES_PER_PATCH,
    )
