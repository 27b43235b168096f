"""What a running merge needs to know of the polled backlog."""

from __future__ import annotations

from collections import defaultdict

from refbank.protocol.ledger import Receipt
from refbank.protocol.messages import PartType
from refbank.server.admission.backlog import Backlog
from refbank.server.admission.pending_work import PendingWork
from refbank.server.ledger.tail import Tail
from refbank.server.merging.decisions import LEASE_SECONDS, Inflow, compute_batch_end
from refbank.server.merging.drafts import DraftBuilder

POLL_SECONDS = 1.0


def compute_work_batch_end(
    part_type: PartType, work: PendingWork, is_flooded: bool = False
) -> float:
    return compute_batch_end(
        4 * part_type.dimension * work.tail.row_count,
        work.first_seen_at,
        work.changed_at,
        is_flooded,
        is_import=work.is_import,
        is_receiving=work.is_receiving,
    )


class BacklogView:
    def __init__(self, backlog: Backlog, builder: DraftBuilder) -> None:
        self._backlog, self._builder, self._name = backlog, builder, builder.archive.name

    @property
    def work(self) -> PendingWork | None:
        return self._backlog.pending.get(self._name)

    def estimate_seconds(self, tail: Tail) -> list[tuple[Receipt, float]]:
        """Return the estimated merge time of each contribution that `tail` does not retract."""
        estimates = self._backlog.estimate_seconds(self._builder.part_type, tail)
        retracted_ids = tail.retracted_ids
        return [
            (contribution.receipt, seconds)
            for contribution, seconds in zip(tail.contributions, estimates, strict=True)
            if contribution.receipt.contribution_id not in retracted_ids
        ]

    def estimate_largest_station(self, tail: Tail) -> float:
        station_seconds: defaultdict[str, float] = defaultdict(float)
        for receipt, seconds in self.estimate_seconds(tail):
            station_seconds[receipt.station_id] += seconds
        return max(station_seconds.values(), default=0.0)

    def measure_inflow(self, merged: Tail, started_at: float) -> Inflow | None:
        """Return the uploads besides `merged`; None if a removal waits, which is urgent."""
        work, part_type = self.work, self._builder.part_type
        if work is None or work.tail.row_count <= merged.row_count or work.tail.list_removals():
            return None
        return Inflow(
            4 * part_type.dimension * (work.tail.row_count - merged.row_count),
            started_at,
            work.changed_at,
            work.first_seen_at,
            work.is_receiving,
            len(work.tail.contributions) - len(merged.contributions),
        )

    def is_blocking_other_part_type(self, now: float) -> bool:
        """Return whether another part type needs a worker of this node, or its memory."""
        workers = self._builder.services.workers
        others = {name: work for name, work in self._backlog.pending.items() if name != self._name}
        if others and workers.is_full and workers.has_waiting_part_type:
            return True
        return any(
            now - work.lease_changed_at > LEASE_SECONDS
            and (workers.is_full or not workers.has_memory(name))
            for name, work in others.items()
        )
