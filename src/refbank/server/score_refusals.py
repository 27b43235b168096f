"""Counts the score requests that this node has recently refused, for the cluster's status."""

from __future__ import annotations

import threading
from collections import Counter
from collections.abc import Iterator
from http import HTTPStatus

from refbank.protocol.messages import Problem

WINDOW_SECONDS = 30  # A page's refreshes and the usual scrapes are closer together.
_MAX_REFUSED_SHARE = 0.01  # as in deploy/alerts.yml
_MIN_REFUSAL_COUNT = 10  # A stale route causes a few, and the client then asks another node.


class ScoreRefusals:
    """Thread-safe. `now` is monotonic."""

    def __init__(self) -> None:
        self._counts: dict[int, Counter[int]] = {}  # by second and HTTP status
        self._lock = threading.Lock()

    def record_response(self, status: int, now: float) -> None:
        with self._lock:
            if (second := int(now)) not in self._counts:
                self._counts = self._select_recent(now) | {second: Counter()}
            self._counts[second][status] += 1

    def _select_recent(self, now: float) -> dict[int, Counter[int]]:
        return {key: value for key, value in self._counts.items() if key > now - WINDOW_SECONDS}

    def list_problems(self, node_id: str, now: float) -> Iterator[Problem]:
        with self._lock:
            counts = sum(self._select_recent(now).values(), Counter[int]())
        overload_count = counts[HTTPStatus.TOO_MANY_REQUESTS]
        failure_count = sum(count for status, count in counts.items() if status >= 500)
        count = overload_count + failure_count
        if count >= _MIN_REFUSAL_COUNT and count > _MAX_REFUSED_SHARE * counts.total():
            cause = (
                "it is overloaded, so add scoring nodes or give the stations replicas"
                if overload_count >= failure_count
                else "it cannot answer them in time or on a current version, so read its log"
            )
            message = (
                f"it has refused {count} of {counts.total()} score requests in the last "
                f"{WINDOW_SECONDS} s, so parts may not be inspected; {cause}"
            )
            yield Problem("scores_refused", node_id, message)
