"""The time with which a node dates ledger entries: the median of the storage nodes' clocks.

Reviewers select entries by that time, so one wrong clock must not move them. It orders nothing.
"""

from __future__ import annotations

import time
from collections.abc import Container, Iterable

from refbank.quorum import is_majority

_MAX_ROUND_TRIP_SECONDS = 2.0  # A sample's error is at most half of it.
_TOLERANCE_SECONDS = 2.0  # within which this machine's clock counts as right


def compute_correction(
    peer_offsets: Iterable[float], agreed_offsets: Container[float] = ()
) -> float:
    """Return what to add to the own clock, given by how much each peer's is ahead of it.

    If there are two medians, one of `agreed_offsets` counts, or else the nearer one.
    """
    offsets = sorted([0.0, *peer_offsets])
    median = min(
        offsets[(len(offsets) - 1) // 2],
        offsets[len(offsets) // 2],
        key=lambda offset: (offset not in agreed_offsets, abs(offset)),
    )
    return median if abs(median) > _TOLERANCE_SECONDS else 0.0


class ClusterClock:
    """Thread-safe. A sample follows the monotonic clock, so it outlasts a step of the own clock."""

    def __init__(self) -> None:
        self._origins: dict[str, float] = {}  # by node ID: its time at the monotonic time 0
        self._agreed_ids = frozenset[str]()  # the peers that report `is_agreed`

    def record_sample(
        self, node_id: str, peer_time: float, sent_at: float, is_agreed: bool = False
    ) -> None:
        """`peer_time` is from the reply to a request of the monotonic time `sent_at`."""
        if (now := time.monotonic()) - sent_at <= _MAX_ROUND_TRIP_SECONDS:
            self._origins = self._origins | {node_id: peer_time - (sent_at + now) / 2}
            others = self._agreed_ids - {node_id}
            self._agreed_ids = others | {node_id} if is_agreed else others

    def keep_nodes(self, node_ids: Container[str]) -> None:
        self._origins = {key: value for key, value in self._origins.items() if key in node_ids}

    def list_offsets(self) -> list[float]:
        return list(self._compute_offsets().values())

    def _compute_offsets(self) -> dict[str, float]:
        own_origin = time.time() - time.monotonic()
        return {node_id: origin - own_origin for node_id, origin in self._origins.items()}

    def is_agreed(self) -> bool:
        """Return whether this clock is in a majority. That settles a restarted peer's tie."""
        offsets = self.list_offsets()
        agreeing_count = 1 + sum(abs(offset) <= _TOLERANCE_SECONDS for offset in offsets)
        return agreeing_count > 1 and is_majority(agreeing_count, 1 + len(offsets))

    def get_time(self) -> float:
        offsets = self._compute_offsets()
        agreed = [offsets[node_id] for node_id in self._agreed_ids & offsets.keys()]
        return time.time() + compute_correction(offsets.values(), agreed)


CLUSTER_CLOCK = ClusterClock()  # Outside of a node it has no samples.


def get_cluster_time() -> float:
    return CLUSTER_CLOCK.get_time()
