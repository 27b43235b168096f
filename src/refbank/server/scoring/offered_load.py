"""Counts the live parts that callers offer to this node, whether or not it admits them."""

from __future__ import annotations

import math
import statistics
import threading
from collections import defaultdict
from collections.abc import Collection

import msgspec

from refbank.protocol.messages import Credential

MAX_WINDOW_SECONDS = 3.0
_BUCKET_SECONDS = 0.25
# A station that offers more than both is faulty, and its excess calls for no replica.
_ALLOWED_PARTS_PER_SECOND, _ALLOWED_RATIO_TO_MEDIAN = 10.0, 4.0
_STATION_SECONDS = 600.0  # after its last part, a station still counts as one of the node's

_Key = tuple[str, str | None]  # a part type, and a station's credential ID or None for other roles


class OfferedLoad(msgspec.Struct, frozen=True, kw_only=True):
    """A part is offered once, at the first node that it tries, so the nodes' sum is the demand.

    Each of its attempts is either admitted or refused.
    """

    offered_parts_per_second: float = 0.0
    offered_bytes_per_second: float = 0.0
    admitted_parts_per_second: float = 0.0
    admitted_bytes_per_second: float = 0.0
    refused_parts_per_second: float = 0.0
    refused_bytes_per_second: float = 0.0
    faulty_parts_per_second: float = 0.0  # of the offered ones, from stations beyond the allowance


class StationAllowance:
    """A node's only station credential may be that of a whole plant, and has no limit. A short
    window would often show a faulty station alone, so the others count for longer."""

    def __init__(self) -> None:
        self._last_id: str | None = None
        self._changed_at = -math.inf

    def record_caller(self, caller: Credential, now: float) -> None:
        if caller.role == "station" and caller.credential_id != self._last_id:
            if self._last_id is not None:
                self._changed_at = now
            self._last_id = caller.credential_id

    def compute_allowed_rate(self, station_rates: Collection[float], now: float) -> float:
        """Return the most parts per second that an ordinary station sends to this node."""
        has_idle_peer = len(station_rates) == 1 and now - self._changed_at < _STATION_SECONDS
        median_rate = 0.0 if has_idle_peer else statistics.median_low(station_rates or [0.0])
        return max(_ALLOWED_PARTS_PER_SECOND, _ALLOWED_RATIO_TO_MEDIAN * median_rate)


def _create_sums() -> list[float]:
    return [0.0] * len(OfferedLoad.__struct_fields__)


class OfferedLoads:
    """Thread-safe. `now` is monotonic."""

    def __init__(self) -> None:
        self._buckets: dict[int, defaultdict[_Key, list[float]]] = {}
        self._allowance, self._lock = StationAllowance(), threading.Lock()

    def record_attempt(
        self,
        part_type: str,
        caller: Credential,
        part_count: float,
        byte_count: int,
        now: float,
        *,
        offered_count: int,
        is_admitted: bool,
    ) -> None:
        """`offered_count` is that of the request's extension."""
        index = int(now / _BUCKET_SECONDS)
        key = part_type, caller.credential_id if caller.role == "station" else None
        with self._lock:
            self._allowance.record_caller(caller, now)
            if (bucket := self._buckets.get(index)) is None:
                oldest_index = index - MAX_WINDOW_SECONDS / _BUCKET_SECONDS
                self._buckets = {i: b for i, b in self._buckets.items() if i >= oldest_index}
                bucket = self._buckets[index] = defaultdict(_create_sums)
            sums, offset = bucket[key], 2 if is_admitted else 4
            sums[0] += offered_count * part_count
            sums[1] += offered_count * byte_count
            sums[offset] += part_count
            sums[offset + 1] += byte_count

    def summarize_loads(
        self, now: float, window_seconds: float = MAX_WINDOW_SECONDS
    ) -> dict[str, OfferedLoad]:
        """Return each part type's rates. `window_seconds` is at most MAX_WINDOW_SECONDS."""
        first_index = int((now - window_seconds) / _BUCKET_SECONDS)
        seconds = now - first_index * _BUCKET_SECONDS
        with self._lock:
            buckets = [b.copy() for index, b in self._buckets.items() if index >= first_index]
        rows: defaultdict[_Key, list[list[float]]] = defaultdict(list)
        for bucket in buckets:
            for key, sums in bucket.items():
                rows[key].append(sums)
        rates = {k: [sum(c) / seconds for c in zip(*v, strict=True)] for k, v in rows.items()}
        station_rates = [values[0] for key, values in rates.items() if key[1] is not None]
        allowed_rate = self._allowance.compute_allowed_rate(station_rates, now)
        totals: defaultdict[str, list[float]] = defaultdict(_create_sums)
        for (part_type, station_id), values in rates.items():
            if station_id is not None and values[0] > allowed_rate:
                values[:2] = allowed_rate, values[1] * allowed_rate / values[0]
                values[-1] = allowed_rate
            totals[part_type] = [a + b for a, b in zip(totals[part_type], values, strict=True)]
        return {
            part_type: OfferedLoad(**dict(zip(OfferedLoad.__struct_fields__, values, strict=True)))
            for part_type, values in totals.items()
        }
