"""Turns the nodes' loads into the demands that the catalog records. No I/O.

A demand is in cores. A link's load is converted to cores, so that the plan, also that of release
0.6.0, has one measure. See journal/busy-banks.md.
"""

from __future__ import annotations

from collections import deque
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from refbank.server.cluster.catalog import LinkLimit
from refbank.server.scoring.node_loads import SATURATED_UTILIZATION
from refbank.server.scoring.offered_load import MAX_WINDOW_SECONDS, OfferedLoad
from refbank.server.scoring.statistics import ScoringLoad

Key = tuple[str, str]  # a part type's name and a pool

DECAY_SECONDS = 600.0  # replicas outlast a break between shifts
_MAX_OFFERED_RATIO = 32  # to the admitted parts, since clients report the parts that they dropped
_MAX_VALUE = 1e6  # A scoring-only node may report anything, and JSON has no infinity.
_MIN_LINK_RATE, _MAX_LINK_RATE = 1e3, 1e12  # bytes per second
_SURGE_RATIO, _SURGE_MARGIN = 1.5, 30.0  # to the recorded parts per second, and in addition
_MIN_SURGE_SECONDS = 1.0  # Cameras that trigger together are no surge.
_SURGE_EXPIRY_SECONDS, _SAMPLE_EXPIRY_SECONDS = 2.0, 10.0
_MAX_SURGE_COUNT = 16  # in one heartbeat


class SurgeDetector:
    """Finds the part types that this node keeps refusing, or that far exceed their demand."""

    def __init__(self) -> None:
        self._intervals: dict[str, tuple[float, float]] = {}  # when each was first and last seen

    def list_surging_names(
        self,
        offered_loads: Mapping[str, OfferedLoad],
        recorded_rates: Mapping[str, Mapping[str, float]],
        now: float,
    ) -> tuple[str, ...]:
        """Call it several times a second, with the loads of less than _MIN_SURGE_SECONDS."""
        intervals = self._intervals = {
            name: interval
            for name, interval in self._intervals.items()
            if now - interval[1] < _SURGE_EXPIRY_SECONDS
        }
        for name, load in offered_loads.items():
            max_rate = _SURGE_RATIO * sum(recorded_rates.get(name, {}).values()) + _SURGE_MARGIN
            if load.refused_parts_per_second or load.offered_parts_per_second > max_rate:
                intervals[name] = (intervals.get(name, (now,))[0], now)
        names = [n for n, (first, last) in intervals.items() if last - first >= _MIN_SURGE_SECONDS]
        return tuple(sorted(names[:_MAX_SURGE_COUNT]))

    def list_recent_names(self, now: float, seconds: float) -> list[str]:
        """Return the part types whose surge has begun in the last `seconds`."""
        return [name for name, (first, _) in self._intervals.items() if now - first < seconds]


class ReplicaLoad(NamedTuple):
    """What one node reports of one part type."""

    served: ScoringLoad | None  # in the last 10 s
    offered: OfferedLoad | None  # in the last 1 to 3 s; a node of release 0.6.0 reports none
    link_bytes_per_second: float | None  # of the node, when its link was last saturated
    node_core_count: int


def update_link_limit(
    limit: LinkLimit | None, loads: Sequence[ReplicaLoad], replica_count: int
) -> LinkLimit | None:
    """Return what one replica's link carries, as far as the refusals of a surge show it.

    Behind a plant's slow link, each further replica would seem to have a slower link, and call for
    yet more. So with more replicas, the limit falls only by the factor that they have gained.
    """
    offered = [load.offered for load in loads if load.offered]
    link_rates = [
        load.link_bytes_per_second
        for load in loads
        if load.link_bytes_per_second and load.offered and load.offered.refused_parts_per_second
    ]
    total = sum(load.admitted_bytes_per_second for load in offered)
    if not link_rates or total >= sum(load.offered_bytes_per_second for load in offered):
        return limit
    # One node's slow link says nothing of the others.
    rate = max(*link_rates, *(load.admitted_bytes_per_second for load in offered))
    if not _MIN_LINK_RATE <= rate <= _MAX_LINK_RATE:
        return limit
    total = max(total, rate, limit.total_bytes_per_second if limit else 0.0)
    if limit is None:
        return LinkLimit(rate, replica_count, total)
    if replica_count > limit.replica_count:
        rate = max(rate, limit.bytes_per_second * limit.total_bytes_per_second / total)
    return LinkLimit(rate, limit.replica_count, total)


def _sum_with_cap(values: Iterable[float], faulty_values: Sequence[float]) -> float:
    """A faulty station has an allowance on each replica, so only those of two count. Otherwise
    each added replica would add demand."""
    return sum(values) - max(sum(faulty_values) - 2 * max(faulty_values, default=0.0), 0.0)


def estimate_demand(
    loads: Sequence[ReplicaLoad], limit: LinkLimit | None, *, is_surging: bool
) -> tuple[float, float]:
    """Return the cores and the parts per second that a part type calls for in one pool."""
    served = [load.served for load in loads if load.served]
    offered = [load.offered for load in loads if load.offered]
    core_count = _sum_with_cap(
        (load.core_count for load in served), [load.faulty_core_count for load in served]
    )
    rate = served_rate = _sum_with_cap(
        (load.parts_per_second - load.excess_parts_per_second for load in served),
        [load.faulty_parts_per_second for load in served],
    )
    offered_rates = [load.offered_parts_per_second for load in offered]
    if is_surging:
        admitted_rate = max(sum(load.admitted_parts_per_second for load in offered), rate, 1.0)
        offered_rate = _sum_with_cap(offered_rates, [x.faulty_parts_per_second for x in offered])
        rate = max(rate, min(offered_rate, _MAX_OFFERED_RATIO * admitted_rate))
    if served_rate > 0:
        live_core_count = max(core_count - sum(x.background_core_count for x in served), 0.0)
        core_count += live_core_count * (rate / served_rate - 1)
    if limit is not None and sum(offered_rates) > 0:
        part_bytes = sum(load.offered_bytes_per_second for load in offered) / sum(offered_rates)
        link_count = rate * part_bytes / limit.bytes_per_second
        node_core_count = min(load.node_core_count for load in loads)
        core_count = max(core_count, link_count * SATURATED_UTILIZATION * node_core_count)
    return min(_MAX_VALUE, core_count), min(_MAX_VALUE, rate)


class SurgeSamples:
    """A client that was stalled reports its dropped parts at once, which looks like a rise. So
    after the onset, a measure counts only as far as an earlier window has reached it too."""

    def __init__(self) -> None:
        self._samples: deque[tuple[float, Mapping[Key, float]]] = deque()  # the newest first

    def confirm_values(self, measured: Mapping[Key, float], now: float) -> dict[Key, float]:
        while self._samples and now - self._samples[-1][0] > _SAMPLE_EXPIRY_SECONDS:
            self._samples.pop()
        earlier = next((v for at, v in self._samples if now - at >= MAX_WINDOW_SECONDS), {})
        self._samples.appendleft((now, measured))
        return {key: min(value, earlier.get(key, value)) for key, value in measured.items()}


class DemandFilter:
    """Records a measure at once when it rises by `factor` and `margin`, and late when it falls."""

    def __init__(self, factor: float, margin: float) -> None:
        self._factor, self._margin = factor, margin
        self._confirmations: dict[Key, tuple[float, float]] = {}  # the recorded value, and when

    def list_rises(
        self, recorded: Mapping[str, Mapping[str, float]], measured: Mapping[Key, float]
    ) -> dict[Key, float]:
        return {
            (name, pool): round(value, 2)
            for (name, pool), value in measured.items()
            if value > self._factor * recorded.get(name, {}).get(pool, 0.0) + self._margin
        }

    def list_decays(
        self,
        recorded: Mapping[str, Mapping[str, float]],
        measured: Mapping[Key, float],
        now: float,
        decay_seconds: float,
    ) -> dict[Key, float]:
        """Return the values that have been below half of their records for `decay_seconds`."""
        previous, self._confirmations, decays = self._confirmations, {}, {}
        for name, by_pool in recorded.items():
            for pool, recorded_value in by_pool.items():
                value = measured.get(key := (name, pool), 0.0)
                confirmation = previous.get(key, (recorded_value, now))
                if value >= recorded_value / 2 or confirmation[0] != recorded_value:
                    confirmation = (recorded_value, now)
                self._confirmations[key] = confirmation
                if now - confirmation[1] > decay_seconds:
                    decays[key] = round(value, 2) if value > self._margin else 0.0
        return decays
