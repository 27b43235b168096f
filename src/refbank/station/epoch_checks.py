"""The epochs in which a station has presented its signed heads. No I/O.

A restore changes the cluster ID, and a recovery the epoch. Either may have lost removals, which
the station repeats once the cluster has checked its heads.
"""

from __future__ import annotations

import time
from collections.abc import Collection, Sequence

from refbank.protocol.heads import HeadStatement
from refbank.protocol.identity import get_cluster_id

Epoch = tuple[str | None, str]  # the cluster ID, and `HeadStatement.epoch`

_VERSIONS_PER_LEGACY_EPOCH = 100_000


def identify_epoch(cluster_id: str | None, epoch: str | None, version: int) -> Epoch:
    """A cluster with a node of release 0.5.0 names no epoch, but its recoveries skip versions."""
    return cluster_id, epoch or str(version // _VERSIONS_PER_LEGACY_EPOCH)


def get_head_epoch(head: HeadStatement) -> Epoch:
    return identify_epoch(get_cluster_id(head.cluster), head.epoch, head.version)


class EpochChecks:
    """The caller holds a lock for each change."""

    def __init__(self, stored_heads: Sequence[HeadStatement]) -> None:
        """A head stays stored until a later one's epoch is checked, so only the first counts."""
        self._checked = {get_head_epoch(head) for head in stored_heads[:1]}
        self.newest = next(
            iter(self._checked), None
        )  # the last new one, or as a quorum has named it
        self.unchecked: dict[Epoch, float] = {}  # with the monotonic time of its first observation
        for head in stored_heads[1:]:
            self.observe_epoch(get_head_epoch(head))

    def is_known(self, epoch: Epoch) -> bool:
        return epoch in self._checked or epoch in self.unchecked

    def observe_epoch(self, epoch: Epoch) -> None:
        if not self.is_known(epoch):
            self.unchecked, self.newest = self.unchecked | {epoch: time.monotonic()}, epoch

    def record_check(self, epochs: Collection[Epoch]) -> None:
        """`epochs` were observed before the check began."""
        self._checked.update(epochs)
        self.unchecked = {key: at for key, at in self.unchecked.items() if key not in epochs}
