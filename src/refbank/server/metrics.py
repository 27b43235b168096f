"""Prometheus metrics of this process."""

from __future__ import annotations

from prometheus_client import Counter, Histogram

_REQUESTS = Counter("refbank_requests", "Answered API requests.", ["path", "status"])
_REQUEST_SECONDS = Histogram("refbank_request_seconds", "Time to answer a request.", ["path"])


def record_request(path: str, status: int, seconds: float) -> None:
    """`path` is the endpoint's template, so the number of label values is bounded."""
    _REQUESTS.labels(path, status).inc()
    _REQUEST_SECONDS.labels(path).observe(seconds)
