"""Prometheus metrics: this node's requests, its stations, and its view of the cluster."""

from __future__ import annotations

import functools
import math
import time
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass

from prometheus_client import Counter, Histogram, generate_latest
from prometheus_client.core import GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from refbank.cluster_clock import get_cluster_time
from refbank.protocol.messages import ClusterStatus, OpenStation, StationStatus
from refbank.server.problems import count_tolerated_failures, list_storage_groups
from refbank.server.score_refusals import ScoreRefusals

# 0.1 s, the latency target, is a bucket boundary.
_BUCKET_SECONDS = (0.005, 0.01, 0.025, 0.05, 0.075, 0.1, 0.15, 0.25, 0.5, 1, 2.5, 10, 60)
_REQUESTS = Counter(
    "refbank_requests",
    "Answered API requests. An upload's status can also be held, over_quota or rejected. A probe "
    "that finds the scoring queue full counts as a 429.",
    ["path", "status"],
)
_REQUEST_SECONDS = Histogram(
    "refbank_request_seconds", "Time to answer a request.", ["path"], buckets=_BUCKET_SECONDS
)
SCORE_REFUSALS = ScoreRefusals()  # of the process, like the request counters


@functools.cache
def _get_series(path: str, status: int | str) -> tuple[Counter, Histogram]:
    return _REQUESTS.labels(path, status), _REQUEST_SECONDS.labels(path)


def record_request(path: str, status: int | str, seconds: float) -> None:
    """`path` is the endpoint's template, so the number of label values is bounded."""
    counter, histogram = _get_series(path, status)
    counter.inc()
    histogram.observe(seconds)
    if path.endswith("scores") and isinstance(status, int):
        SCORE_REFUSALS.record_response(status, time.monotonic())


def _create_gauge(
    name: str,
    description: str,
    label_names: Sequence[str],
    samples: Iterable[tuple[Sequence[str], float | None]],
) -> Metric:
    """A sample whose value is None is unknown, and is omitted."""
    gauge = GaugeMetricFamily(name, description, labels=label_names)
    for labels, value in samples:
        if value is not None:
            gauge.add_metric(labels, float(value))
    return gauge


def _compute_age_seconds(count: int | None, oldest_at: float | None) -> float | None:
    return None if count is None else max(get_cluster_time() - (oldest_at or math.inf), 0.0)


# Each metric's description and the field of PartTypeStatus that holds its value.
_PART_TYPE_FIELDS = {
    "refbank_bank_version": ("The head version; 0 before the first.", "version"),
    "refbank_stable_version": ("The version of the stable channel.", "stable_version"),
    "refbank_bank_rows": ("Rows of the head version.", "row_count"),
    "refbank_bank_coverage_radius": ("Coverage radius of the head version.", "coverage_radius"),
    "refbank_bank_published_timestamp_seconds": ("Commit time of the head.", "published_at"),
    "refbank_pending_contributions": (
        "Acknowledged but not yet published; absent without a quorum.",
        "pending_count",
    ),
    "refbank_held_contributions": (
        "Uploads that await a review; absent without a quorum.",
        "held_count",
    ),
    "refbank_deferred_retractions": (
        "Retractions that the head has left to later versions.",
        "deferred_retraction_count",
    ),
    "refbank_live_replicas": ("Replicas of the least replicated shard.", "live_replica_count"),
    "refbank_parts_per_second": (
        "Live parts that nodes have scored in the last 10 s, whatever their patch count.",
        "parts_per_second",
    ),
    "refbank_scoring_p99_seconds": (
        "Of the last 10 s, at the slowest replica; absent when idle.",
        "latency_p99_seconds",
    ),
}


def _collect_cluster(status: ClusterStatus) -> Iterator[Metric]:
    yield GaugeMetricFamily("refbank_quorum", "1 if a quorum answers.", status.has_quorum)
    for name, description, field in (
        ("refbank_node_live", "1 if the node answers heartbeats.", "live"),
        ("refbank_node_admitted", "1 if the node is live and has caught up.", "admitted"),
        ("refbank_node_resident_bytes", "Memory of the node and its children.", "resident_bytes"),
    ):
        samples = [([node.member.node_id], getattr(node, field)) for node in status.nodes]
        yield _create_gauge(name, description, ["node"], samples)
    yield _create_gauge(
        "refbank_problem",
        "1 for each problem that the status lists.",
        ["kind", "subject"],
        [([problem.kind, problem.subject], 1) for problem in status.problems],
    )
    yield _create_gauge(
        "refbank_spare_storage_nodes",
        "Nodes of the storage group that can fail before it loses its majority.",
        ["group"],
        [
            ([group], count_tolerated_failures(nodes))
            for group, nodes in list_storage_groups(status.nodes).items()
        ],
    )
    part_types = [([p.part_type.name], p) for p in status.part_types]
    active = [(labels, item) for labels, item in part_types if not item.part_type.is_retired]
    for name, (description, field) in _PART_TYPE_FIELDS.items():
        samples = [(labels, getattr(item, field)) for labels, item in active]
        yield _create_gauge(name, description, ["part_type"], samples)
    # A retired part type still publishes retractions and holds uploads, so these include it.
    yield _create_gauge(
        "refbank_oldest_pending_seconds",
        "Age of the oldest unpublished contribution or retraction; 0 if there is none.",
        ["part_type"],
        [(k, _compute_age_seconds(v.pending_count, v.oldest_pending_at)) for k, v in part_types],
    )
    yield _create_gauge(
        "refbank_oldest_held_seconds",
        "Age of the oldest upload that awaits a review; 0 if there is none.",
        ["part_type"],
        [(k, _compute_age_seconds(v.held_count, v.oldest_held_at)) for k, v in part_types],
    )


# Each metric's description and the field of OpenStation that holds its value.
_STATION_FIELDS = {
    "refbank_station_loaded_version": ("The version of the station's replica.", "loaded_version"),
    "refbank_station_threshold": ("The station's pass threshold.", "threshold"),
    "refbank_station_reject_ratio": (
        "Failed share of the judged ones among its last 1,000 parts.",
        "reject_rate",
    ),
    "refbank_station_uninspected_ratio": (
        "Share of its last 1,000 parts that were not inspected.",
        "uninspected_share",
    ),
}


def _collect_open_stations(stations: Mapping[str, Sequence[OpenStation]]) -> Iterator[Metric]:
    """Of two sessions with one station ID, the one with the older replica counts."""
    unique = {
        (name, station.station_id): station
        for name, items in stations.items()
        for station in sorted(items, key=lambda station: -(station.loaded_version or 0))
    }
    for name, (description, field) in _STATION_FIELDS.items():
        samples = [(labels, getattr(station, field)) for labels, station in unique.items()]
        yield _create_gauge(name, description, ["part_type", "station"], samples)
    yield _create_gauge(
        "refbank_station_scores_locally",
        "1 if the station scores on its replica, 0 if on the nodes.",
        ["part_type", "station"],
        [(labels, s.scoring and s.scoring == "local") for labels, s in unique.items()],
    )


@dataclass(frozen=True, kw_only=True)
class NodeMetrics(Collector):
    status: ClusterStatus | None
    stations: Mapping[str, Sequence[StationStatus]]  # by part type
    open_stations: Mapping[str, Sequence[OpenStation]]  # likewise
    bank_shares: Mapping[str, Mapping[str, float]]  # by part type and station ID
    certificate_expiry_times: Mapping[str, float]
    can_write: bool
    disk_free_ratio: float
    scoring_utilization: float

    def collect(self) -> Iterator[Metric]:
        yield GaugeMetricFamily(
            "refbank_disk_free_ratio", "Free share of the data disk.", self.disk_free_ratio
        )
        yield GaugeMetricFamily(
            "refbank_disk_writable",
            "0 while writes to the data disk fail or stall.",
            self.can_write,
        )
        yield _create_gauge(
            "refbank_certificate_expiry_timestamp_seconds",
            "Expiry of the certificates that the node loaded when it started.",
            ["certificate"],
            [([name], expires_at) for name, expires_at in self.certificate_expiry_times.items()],
        )
        yield GaugeMetricFamily(
            "refbank_scoring_utilization_ratio",
            "Recent busy share of the scoring threads.",
            self.scoring_utilization,
        )
        yield _create_gauge(
            "refbank_station_last_contribution_timestamp_seconds",
            "Acknowledgement time of the station's newest published contribution.",
            ["part_type", "station"],
            [
                ([name, station.station_id], station.last_acknowledged_at)
                for name, stations in self.stations.items()
                for station in stations
            ],
        )
        yield _create_gauge(
            "refbank_station_bank_share_ratio",
            "Share of the bank's rows that come from the station; it can lag by minutes.",
            ["part_type", "station"],
            [
                ([name, station_id], share)
                for name, shares in self.bank_shares.items()
                for station_id, share in shares.items()
            ],
        )
        yield from _collect_open_stations(self.open_stations)
        if self.status is not None:
            yield from _collect_cluster(self.status)


def encode_metrics(metrics: NodeMetrics) -> bytes:
    """Return the text exposition of `metrics`, the request counters and the process."""
    return generate_latest() + generate_latest(metrics)
